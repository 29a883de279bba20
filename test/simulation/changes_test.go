package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// A change is made once through a front-end, under the round's faults, and is never
// undone. It may be refused, or cut short with its session.
type change struct {
	text string
	make func(context.Context, *stack.Frontend) error
}

// planChanges widens directories in half of the rounds. It adds an enclosure in one
// of six, and drains a drive in as many.
func (r *run) planChanges(p *plan) {
	var changes []change
	for range oneOf(r.operator, 0, 0, 0, 1, 3, 8) {
		changes = append(changes, r.widening())
	}
	if r.operator.IntN(6) == 0 {
		changes = append(changes, r.growth())
	}
	if r.operator.IntN(6) == 0 {
		changes = append(changes, r.draining())
	}
	if r.deceivesLookups {
		changes = append(changes, upgrade())
	}
	for _, c := range changes {
		due := oneOf(r.operator, p.due...)
		through := oneOf(r.operator, r.posts...)
		delay := time.Duration(r.operator.Int64N(int64(2 * time.Millisecond)))
		r.attempts.Go(func() {
			select {
			case <-due:
			case <-p.over:
				return
			}
			time.Sleep(delay)
			if f := through.current(); f != nil {
				r.story.tell("CHANGE through %s: %s", through.name, c.text)
				err := c.make(f.Session.Context(), f)
				r.story.tell("CHANGED through %s: %s: %v", through.name, c.text, err)
			}
		})
	}
}

// widening walks down from the root at random, and widens the directory where it stops.
func (r *run) widening() change {
	random := rand.New(rand.NewPCG(r.operator.Uint64(), 5))
	return change{"widen a directory", func(ctx context.Context, f *stack.Frontend) error {
		dir := fs.Root
		for stopOneIn := 10; random.IntN(stopOneIn) > 0; stopOneIn = 3 {
			page, err := f.ReadDir(ctx, fs.Caller{}, dir, 0, maxLinks)
			if err != nil {
				return err
			}
			below := slices.DeleteFunc(page.Entries, func(e fs.DirEntry) bool { return e.Kind != fs.Directory })
			if len(below) == 0 {
				break
			}
			dir = oneOf(random, below...).Ino
		}
		r.story.tell("widening %x", uint64(dir))
		return f.Widen(ctx, dir)
	}}
}

// growth adds drives of the same size as the first, or larger, or smaller if there
// is room for that beside the cells and the buffer.
func (r *run) growth() change {
	size := oneOf(r.operator, r.driveSize, 4*r.driveSize, max(r.driveSize*3/8, min(r.driveSize, 32*mib)))
	return change{fmt.Sprintf("add an enclosure with drives of %d MiB", size/mib), func(ctx context.Context, f *stack.Frontend) error {
		_, err := f.Session.Apply(ctx, cluster.AddEnclosure(r.AddEnclosureOf(size).Addresses()))
		return err
	}}
}

func (r *run) draining() change {
	const fewestDrives = 9
	drive := cluster.DriveID(r.operator.IntN(fewestDrives))
	return change{fmt.Sprint("drain drive ", drive), func(ctx context.Context, f *stack.Frontend) error {
		_, err := f.Session.Apply(ctx, cluster.Drain(drive))
		return err
	}}
}

// drained returns nil if no data is left on any drive that is draining.
func (r *run) drained() error {
	f := r.posts[0].current()
	if f == nil {
		return errors.New("the front-end is out of service")
	}
	m := f.Session.Map()
	health, err := f.Data.Health(f.Session.Context())
	for d, drive := range m.Drives {
		if err == nil && drive.Draining && health.DriveBytes[d] > 0 {
			err = fmt.Errorf("drive %d is draining, and still holds %d bytes", d, health.DriveBytes[d])
		}
	}
	return err
}
