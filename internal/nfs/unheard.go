package nfs

import (
	"context"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/fs"
)

// A hard mount of Linux sends a call again after an outage of any length, and nothing in the call says how
// old it is. But receipts last only two minutes. So when a connection of Linux ends, its last answers are kept
// for a day, and the first changes on each new connection are looked for among those.
//
// A front-end that dies keeps none, so its eviction makes the receipts of its last seconds last a day.
// A native mount needs neither, since it dates its calls.

const (
	// A client that goes on calling for heardWithin after an answer has had it, or its connection would have broken.
	heardWithin = 10 * time.Second
	// maxUnheard bounds the answers that are kept for one connection.
	maxUnheard = 1024
	// Linux sends its unanswered calls first. So they are among the first maxResent of a connection.
	maxResent = 4 * maxUnheard
	// keepTimeout bounds the work for a connection that has ended.
	keepTimeout = time.Minute
)

// unheardAnswers are the answers on one connection that may not have reached the client, the oldest first.
type unheardAnswers struct {
	mu   sync.Mutex
	list []dated[fs.Answer]
	// earlier has some of those that were kept for its client's earlier connections.
	earlier fs.AnswerCache
}

type unheardKey struct{}

func (u *unheardAnswers) add(a fs.Answer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.list) == maxUnheard {
		u.list = u.list[1:]
	}
	u.list = append(u.list, dated[fs.Answer]{a, time.Now()})
}

// noteCall forgets the answers that the client must have had before a call that arrived then.
func (u *unheardAnswers) noteCall(arrived time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(u.list) > 0 && arrived.Sub(u.list[0].asOf) > heardWithin {
		u.list = u.list[1:]
	}
}

// keepUnheard is for a connection whose calls have all ended.
func (s *Server) keepUnheard(ctx context.Context, u *unheardAnswers) {
	if len(u.list) == 0 {
		return
	}
	answers := make([]fs.Answer, len(u.list))
	for i, a := range u.list {
		answers[i] = a.value
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keepTimeout)
	defer cancel()
	s.unkept.add(answers)
	s.keep(ctx, answers)
}

// serveOnce serves a call that has been admitted, unless its answer has been kept.
func (r *request) serveOnce(p *procedure, ino fs.Ino, args []byte) error {
	if !r.resendsForEver() {
		return r.serveInRealm(p, ino, args)
	}
	unheard := r.unheard()
	unheard.noteCall(r.Arrived)
	if r.caller.OpID == 0 {
		return r.serveInRealm(p, ino, args)
	}
	made, isDone, err := r.keptAnswer(ino)
	if err != nil {
		return err
	}
	afterHandle := r.Args
	if isDone {
		err = r.putRecalled(ino, uint64(made))
	} else {
		err = r.serveInRealm(p, ino, args)
		made, isDone = r.givenHandle, err == nil
	}
	if !isDone && r.ctx.Err() != nil {
		r.Args = afterHandle
		made, isDone = r.tookEffectUnanswered(ino)
	}
	if isDone {
		unheard.add(fs.Answer{Call: r.callAbout(ino), Made: made})
	}
	return err
}

func (r *request) unheard() *unheardAnswers { return r.ctx.Value(unheardKey{}).(*unheardAnswers) }

func (r *request) callAbout(ino fs.Ino) fs.Call {
	addr := r.sender().As16()
	client := xxhash.Sum64(append(addr[:], r.Credential.Machine...))
	return fs.Call{Ino: ino, OpID: r.caller.OpID, Client: client, Number: r.XID}
}

func (r *request) resendsForEver() bool { return r.seemsToBeLinux() && !r.IsDated }

func (r *request) keptAnswer(ino fs.Ino) (made fs.Ino, isKept bool, _ error) {
	if !r.resendsForEver() || r.Position >= maxResent {
		return 0, false, nil
	}
	call := r.callAbout(ino)
	if a, isUnkept := r.unkept.find(call); isUnkept {
		return a.Made, true, nil
	}
	return r.fs.KeptAnswer(r.ctx, call, &r.unheard().earlier)
}

// tookEffectUnanswered is for a change whose connection has broken while it was being served.
func (r *request) tookEffectUnanswered(ino fs.Ino) (made fs.Ino, isDone bool) {
	ended := r.ctx
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ended), keepTimeout)
	defer cancel()
	r.ctx = ctx
	result, isDone, _ := r.findReceipt(ino) // Nobody is left to hear of an error.
	r.ctx = ended
	return fs.Ino(result), isDone
}
