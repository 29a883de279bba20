package fs_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

const (
	batchKeys  = 250
	laneLeaves = 512
)

// fillWide makes d a wide directory with a batch of keys, and the key "last".
func (s *scene) fillWide() {
	s.build("d/last=")
	s.do(s.widen("d"))
	for lane := 0; lane < 1024; lane += 1024 / laneLeaves {
		s.Must(s.b.DB.Cut(s.Context(), binary.BigEndian.AppendUint16([]byte{keyspace.Lanes}, uint16(lane))))
	}
	for i := range batchKeys {
		s.do(s.put(fmt.Sprint("d/", i), ""))
	}
}

// deleteBatch deletes those keys through a, as DeleteObjects does, and returns how many Ops that took.
func (s *scene) deleteBatch() int64 {
	before, c := s.a.Host.Stats().Ops, fs.Caller{Arrived: time.Now()}
	var deletes errgroup.Group
	deletes.SetLimit(64)
	for i := range batchKeys {
		deletes.Go(func() error { return s.delete(fmt.Sprint("d/", i))(s.a, c) })
	}
	s.Must(deletes.Wait())
	return s.a.Host.Stats().Ops - before
}

// The batch's client has lost patience with a front-end that was pruning. If the repetition
// went through the whole directory for each key, it would lose patience with every other too.
func TestARepeatedBatchOfDeletesDoesNotReadItsDirectoryForEachKey(t *testing.T) {
	play(t, func(s *scene) {
		s.fillWide()
		s.deleteBatch()
		s.deleteWithoutPruning("d/last")
		time.Sleep(10 * time.Second)
		if ops := s.deleteBatch(); ops > batchKeys*laneLeaves {
			s.Errorf("%d keys in %d leaves took %d Ops", batchKeys, laneLeaves, ops)
		}
		s.expect("")
	})
}

func TestADirectoryWithTooManyTombstonesIsLeftEmpty(t *testing.T) {
	play(t, func(s *scene) {
		s.b.LimitTombstonesPruned(2)
		s.build("few/a= few/b= many/a= many/b= many/c=")
		s.do(s.delete("few/a"), s.delete("few/b"), s.delete("many/a"), s.delete("many/b"), s.delete("many/c"), s.delete("many/c"))
		s.expect("many/")
		if keys := s.listKeys(fs.Query{Delimiter: "/", Limit: 10}); keys != nil {
			s.Errorf("the listing is %q", keys)
		}

		s.do(s.put("many", "x"), s.delete("many"))
		s.build("left/a= left/b= left/c=")
		s.do(s.delete("left/a"), s.delete("left/b"), s.delete("left/c"))
		s.expect("left/")
		s.Must(s.removeBucket(s.b, s.caller()))
	})
}

// deleteWithoutPruning deletes a key through a front-end that dies as soon as it is gone.
func (s *scene) deleteWithoutPruning(key string) {
	for _, pause := range stack.EveryPause() {
		dying := s.Start()
		sleeper := pause(dying.Host, func() error { return s.delete(key)(dying, s.caller()) })
		dying.Host.Kill()
		sleeper.Wake()
		if _, err := s.b.Head(s.Context(), root, bucket, key); err != nil {
			break
		}
	}
	s.expect("d/")
}
