package s3

import (
	"context"
	"hash/maphash"
	"net/http"
	"strings"

	"shoal/internal/fair"
	"shoal/internal/project"
)

// turnBytes is how much of a body may move in one turn.
const turnBytes = 1 << 20

var clueSeed = maphash.MakeSeed()

// queue returns a ticket for some work on a key or a prefix of the request's bucket.
func (r *request) queue(key string, work fair.Work) *fair.Ticket {
	directory := key[:strings.LastIndexByte(key, '/')+1]
	place := [...]string{r.bucket, directory, ""}
	if directory == "" { // The keys of many projects pass by a bucket's top.
		place[2] = r.credential.ID
	}
	ticket := r.scheduler.Queue(fair.Request{
		Owner: fair.Owner{Key: r.credential.ID},
		Clues: fair.Clues{
			Object: maphash.Comparable(clueSeed, place),
			Habit:  maphash.Comparable(clueSeed, [...]string{r.bucket, r.credential.ID, r.operation.name}),
		},
		Work: work,
	})
	if ticket.IsHeldOnAGuess() {
		ticket.CheckGuess(func(ctx context.Context) (project.ID, error) {
			in, err := r.fs.ProjectAlong(ctx, r.bucket+"/"+directory)
			return project.ID(in), err
		})
	}
	return ticket
}

// takeFirstTurn waits until the request's job may have it served.
func (r *request) takeFirstTurn() error {
	work := fair.Work{Operations: 1}
	if r.http.Method != http.MethodGet && r.http.Method != http.MethodHead {
		work.Changes = 1
	}
	if r.http.Method == http.MethodGet || r.http.ContentLength < 0 {
		work.Bytes = turnBytes
	} else {
		work.Bytes = min(r.http.ContentLength, turnBytes)
	}
	r.turns = turns{ctx: r.ctx, ticket: r.queue(r.scope(), work)}
	r.timer.Pause() // The cluster is not slow.
	defer r.timer.Start()
	return r.turns.ticket.Wait(r.ctx)
}

// turns are those of one exchange.
type turns struct {
	ctx    context.Context
	ticket *fair.Ticket // nil until the request has shown its rights
	// settled is how many bytes were moved in the turns before this one.
	settled int64
}

// keepTurn comes before more bytes are moved. It waits for another turn, if the last has been used up.
func (w *wire) keepTurn() error {
	for w.received+w.sent-w.turns.settled >= turnBytes {
		w.turns.settled += turnBytes
		if err := w.turns.ticket.Continue(w.turns.ctx, w.projectID(), turnBytes); err != nil {
			return errClientGone
		}
	}
	return nil
}

func (w *wire) endTurn() {
	w.counted.Held = w.turns.ticket.End(w.projectID(), w.received+w.sent-w.turns.settled)
}

func (w *wire) projectID() project.ID { return project.ID(w.project.Get()) }
