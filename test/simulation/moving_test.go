package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// firstMovingSeed is the first whose clients rename directories of keys.
const firstMovingSeed = 2 * firstImpatientSeed

func TestClientsThatGiveUpRenamesOfDirectories(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstMovingSeed+*firstSeed, max(1, *seeds/4))
}

// movingKeys is two directories, each of which may hold one key some way down. Clients
// put and get those keys by their paths, and rename either directory to the other.
//
// They take turns, and give up only renames. So nothing overlaps a put but its own
// copies and the renames that were given up before it was sent.
type movingKeys struct {
	*history
	bucket fs.Ino
	// below is the rest of each key.
	below string
	turn  chan struct{}
}

// maxUnread is how long a rename may wait in its socket. The round's own faults seldom
// hold one, since a put or a delete meets them first.
const maxUnread = 2 * time.Second

// leftUnread delays the first copy of a request after it has arrived.
func leftUnread(q request, delay time.Duration) request {
	send := q.send
	var copies atomic.Int64
	q.send = func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
		if copies.Add(1) == 1 {
			time.Sleep(delay)
		}
		return send(ctx, f, c)
	}
	return q
}

// keyPair is the reference model: the stamp of each directory's key, or 0.
type keyPair [2]stamp

var movingDirs = [2]string{"left", "right"}

func newMovingKeys(c *client) *movingKeys {
	attr := c.ask(nil, lookup(place{fs.Root, bucket})).result.(target)
	return &movingKeys{
		history: &history{initial: keyPair{}},
		bucket:  attr.ino,
		below:   oneOf(c.random, "/k", "/e/k", "/e/k"),
		turn:    make(chan struct{}, 1),
	}
}

func (s *movingKeys) act(c *client) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	side := c.random.IntN(len(movingDirs))
	if c.random.IntN(4) == 0 {
		c.ask(s.history, oneOf(c.random, s.rename(side), s.delete(side), s.get(side)))
		return
	}
	// A job publishes a directory. If it gives that up, it goes on using the old name.
	c.ask(s.history, s.put(side, c.newStamp()))
	c.ask(s.history, s.delete(1-side))
	publish := s.rename(side)
	if c.random.IntN(4) == 0 {
		publish = leftUnread(publish, time.Duration(c.random.Int64N(int64(maxUnread))))
	}
	if !errors.Is(c.ask(s.history, publish).err, errGivenUp) {
		return
	}
	c.ask(s.history, s.put(side, c.newStamp()))
	time.Sleep(time.Duration(c.random.Int64N(int64(maxUnread))))
	c.ask(s.history, s.get(side))
}

func (s *movingKeys) readBack(c *client) {
	for side := range movingDirs {
		c.ask(s.history, s.get(side))
	}
}

func (s *movingKeys) object(side int) *object { return &object{key: movingDirs[side] + s.below} }

// setting makes a request that gives one side's key a value, and is never given up.
func setting(side int, with stamp, text string, send func(context.Context, *stack.Frontend, fs.Caller) error) request {
	q := blindly(text, send, func(before state) state {
		after := before.(keyPair)
		after[side] = with
		return after
	})
	q.sets = []any{side}
	q.needsAnswer = true
	return q
}

func (s *movingKeys) put(side int, with stamp) request {
	const size = 64
	o := s.object(side)
	return setting(side, with, fmt.Sprintf("put %d under %s", with, o.key), o.store(with, size, nil))
}

func (s *movingKeys) delete(side int) request {
	key := s.object(side).key
	return setting(side, 0, "delete "+key, func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
		return f.Delete(ctx, c, bucket, key, nil)
	})
}

func (s *movingKeys) get(side int) request {
	q := s.object(side).get()
	stepOfKey := q.step
	q.step = func(before state, a answer) (state, bool) {
		_, allowed := stepOfKey(before.(keyPair)[side], a)
		return before, allowed
	}
	return q
}

// rename's model knows only keys. A directory that holds none may exist or not, and
// may hold an empty one, since making and pruning those are steps of their own.
func (s *movingKeys) rename(from int) request {
	to := 1 - from
	q := rename(place{s.bucket, movingDirs[from]}, place{s.bucket, movingDirs[to]})
	q.sets = []any{from, to}
	q.step = func(before state, a answer) (state, bool) {
		keys := before.(keyPair)
		if a.err != nil {
			isMissing := errors.Is(a.err, fs.ErrNotFound) && keys[from] == 0
			return before, isMissing || errors.Is(a.err, fs.ErrNotEmpty)
		}
		var after keyPair
		after[to] = keys[from]
		return after, keys[to] == 0
	}
	return q
}
