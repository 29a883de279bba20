// Package fullsize runs a front-end on simulated drives of the planned size, 14 TiB. A zone
// then has 256 MiB and a segment 5.9 GB, where other tests have a few megabytes.
package fullsize

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/pace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const (
	dataStrips   = 22
	width        = dataStrips + 2
	segmentBytes = dataStrips * zoneBlocks * (fabric.BulkBlock - checksumSize)
	fileBytes    = 64 << 20
	// slowOp makes one pass over a segment take over two minutes.
	slowOp = 80 * time.Millisecond
)

// A site is a cluster with just enough drives for a stripe of full width, and one front-end.
type site struct {
	*stack.World
	flash *flash
	f     *stack.Frontend
	keys  []string
}

// run fills so many segments before the test.
func run(t *testing.T, segments int, test func(*site)) {
	if testtier.Quick() {
		t.Skip("it writes gigabytes, which takes too long under the race detector")
	}
	t.Parallel()
	// There is little room for metadata, so that the sweep costs little.
	o := clustertest.Options{Seed: 1, Enclosures: 13, Drives: 2, DriveSize: 14 << 40, MetadataShare: 1e-5}
	stack.Run(t, o, func(w *stack.World) {
		s := &site{World: w, flash: newFlash()}
		s.start()
		for i := range segments*segmentBytes/fileBytes + 1 {
			s.put(fmt.Sprint("shard-", i))
		}
		time.Sleep(5 * time.Second)
		test(s)
	})
}

func (s *site) start() {
	ctx, host := s.Context(), s.NewHost()
	options := cluster.Options{Name: "fe", Seeds: s.Seeds(), Seed: 1, Logger: slog.New(slog.DiscardHandler)}
	session, err := cluster.Join(ctx, flashFabric{host, s.flash}, options)
	s.Must(err)
	context.AfterFunc(host.Context(), func() { session.Abandon(clustertest.ErrKilled) })
	s.Cleanup(func() {
		session.Abandon(cluster.ErrClosed)
		session.Close()
	})
	if size := session.Map().Layout.BulkZoneSize; size != zoneSize {
		s.Fatalf("zones have %d bytes", size)
	}
	f := &stack.Frontend{Host: host, Session: session}
	f.DB, err = txn.Open(ctx, session, 64<<20)
	s.Must(err)
	f.Data = stripe.Open(session, f.DB)
	f.FS, err = fs.Open(ctx, session, f.DB, f.Data)
	s.Must(err)
	_, _, err = f.Create(ctx, fs.Caller{}, fs.Root, "b", fs.Spec{Kind: fs.Directory})
	s.Must(err)
	s.f = f.WithUpkeep()
}

// keepLooking is a client that looks up a file every second, which makes upkeep yield.
func (s *site) keepLooking() {
	for ctx := s.f.Session.Context(); pace.Sleep(ctx, time.Second) == nil; {
		_, _ = s.f.Head(ctx, fs.Caller{}, "b", s.keys[0])
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

func (s *site) put(key string) {
	draft, err := s.f.Stage(s.Context(), io.LimitReader(zeros{}, fileBytes), fileBytes, nil)
	s.Must(err)
	defer draft.Discard()
	_, err = s.f.Put(s.Context(), fs.Caller{}, "b", key, draft, fs.Label{}, nil)
	s.Must(err)
	s.keys = append(s.keys, key)
}

// drivesInUse returns those that have a strip of a full segment.
func (s *site) drivesInUse() (ids []cluster.DriveID) {
	s.flash.mu.Lock()
	defer s.flash.mu.Unlock()
	m := s.f.Session.Map()
	for id := range cluster.DriveID(len(m.Drives)) {
		if s.flash.fullZone(driveOf(m, id)) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *site) slowDown(id cluster.DriveID) { s.flash.slowDown(driveOf(s.f.Session.Map(), id), slowOp) }

func (s *site) health() stripe.Health {
	h, err := s.f.Data.Health(s.Context())
	s.Must(err)
	return h
}

func (s *site) whole() error {
	if h := s.health(); h.Margin() < 2 || h.ToRebuild+h.ToVerify > 0 {
		return fmt.Errorf("%d MiB are still to be rebuilt, and %d MiB to be verified", h.ToRebuild>>20, h.ToVerify>>20)
	}
	return nil
}

// taken returns the space that is in use, without its parity.
func (s *site) taken() (bytes int64) {
	for _, onDrive := range s.health().DriveBytes {
		bytes += onDrive
	}
	return bytes * dataStrips / width
}

func TestARebuildEndsThoughAnotherDriveIsSlow(t *testing.T) {
	run(t, 1, func(s *site) {
		drives := s.drivesInUse()
		s.slowDown(drives[0])
		go s.keepLooking()
		s.Drive(s.f.Session.Map(), drives[len(drives)-1]).Lose()
		time.Sleep(10 * time.Second)
		s.Within(6*time.Minute, s.whole)
	})
}

func TestTheDrainOfASlowDriveEnds(t *testing.T) {
	run(t, 1, func(s *site) {
		slow := s.drivesInUse()[0]
		s.slowDown(slow)
		go s.keepLooking()
		_, err := s.f.Session.Apply(s.Context(), cluster.Drain(slow))
		s.Must(err)
		time.Sleep(10 * time.Second)
		s.Within(6*time.Minute, s.whole)
	})
}

func TestTheScrubReachesTheLastRowsThoughADriveIsSlow(t *testing.T) {
	run(t, 1, func(s *site) {
		drives := s.drivesInUse()
		s.slowDown(drives[0])
		s.flash.mu.Lock()
		rotten := &s.flash.fullZone(driveOf(s.f.Session.Map(), drives[1]))[zoneBlocks*995/1000]
		sound := *rotten
		rotten[0] ^= 1
		s.flash.mu.Unlock()
		// Beside a client, the scrub may rest for a quarter of an hour before it begins a segment.
		s.Within(10*time.Minute, func() error {
			if s.flash.read.Load() < 4*fileBytes {
				return errors.New("the scrub has not begun")
			}
			return nil
		})
		go s.keepLooking()
		s.Within(3*time.Minute, func() error {
			s.flash.mu.Lock()
			defer s.flash.mu.Unlock()
			if *rotten != sound {
				return errors.New("the block has not been mended")
			}
			return nil
		})
	})
}

// Three files in five are deleted from two segments. What is left fits in one.
func TestCleaningGivesSpaceBackThoughADriveIsSlow(t *testing.T) {
	run(t, 2, func(s *site) {
		s.slowDown(s.drivesInUse()[0])
		go s.keepLooking()
		takenBefore, writtenBefore := s.taken(), s.flash.written.Load()
		var live int64
		for i, key := range s.keys {
			if i%5 >= 2 {
				s.Must(s.f.Delete(s.Context(), fs.Caller{}, "b", key, nil))
			} else {
				live += fileBytes
			}
		}
		s.Within(15*time.Minute, func() error {
			if takenBefore-s.taken() >= segmentBytes*9/10 {
				return nil
			}
			copied := (s.flash.written.Load() - writtenBefore) * dataStrips / width
			if copied > 2*live {
				s.Fatalf("cleaning has copied %d MB, although only %d MB are live, and has freed nothing", copied/1e6, live/1e6)
			}
			return errors.New("no space has come back")
		})
	})
}
