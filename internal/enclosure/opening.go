package enclosure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/fabric"
)

var errSlowToOpen = errors.New("the disk hangs, or is much slower to open than the others")

// An opening is a slot's part in the start of its enclosure.
type opening struct {
	*driveSlot
	failure   error         // of the last step; errSlowToOpen if that has not ended
	stepEnded chan struct{} // closed when the last step that was begun has ended
}

// startDrives looks at every directory before it writes to any. Then it has the slots tended until ctx ends.
func (e *Enclosure) startDrives(ctx context.Context, patience time.Duration) error {
	openings := make([]*opening, len(e.slots))
	for i, s := range e.slots {
		openings[i] = &opening{driveSlot: s}
	}
	err := openAll(openings, patience)
	for _, o := range openings {
		if failure := o.failure; failure != nil && err == nil {
			o.driveSlot.failure.Store(&failure)
			o.log.Error("drive is lost, and will be reopened if it can be", "err", failure)
		}
		e.tending.Go(func() {
			<-o.stepEnded
			o.tend(ctx)
		})
	}
	return err
}

func openAll(openings []*opening, patience time.Duration) error {
	for _, step := range []func(*opening) error{(*opening).claim, (*opening).start} {
		takeStep(openings, step, patience)
		if err := findRefusal(openings); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(openings, (*opening).willOpen) {
		return fmt.Errorf("no drive can be opened: %w", openings[0].failure)
	}
	return nil
}

func (o *opening) claim() error {
	if err := o.lock(); err != nil {
		return err
	}
	return checkNames(o.dir)
}

func (o *opening) willOpen() bool {
	return o.failure == nil || errors.Is(o.failure, errUnreadableRecord) || errors.Is(o.failure, fabric.ErrCopied)
}

// takeStep runs step for all the openings that have not failed. Once one has succeeded, it waits
// only so long for the others. Their steps go on, and their slots take over when those end.
func takeStep(openings []*opening, step func(*opening) error, patience time.Duration) {
	type outcome struct {
		of  *opening
		err error
	}
	outcomes := make(chan outcome, len(openings))
	running := 0
	for _, o := range openings {
		if o.failure != nil {
			continue
		}
		running++
		ended := make(chan struct{})
		o.failure, o.stepEnded = errSlowToOpen, ended
		go func() {
			defer close(ended)
			outcomes <- outcome{o, step(o)}
		}()
	}
	var tooLate <-chan time.Time
	for ; running > 0; running-- {
		select {
		case got := <-outcomes:
			got.of.failure = got.err
			if got.err == nil && tooLate == nil {
				tooLate = time.After(patience)
			}
		case <-tooLate:
			return
		}
	}
}

// findRefusal returns the first failure that only the operator can mend.
func findRefusal(openings []*opening) error {
	for _, o := range openings {
		if errors.As(o.failure, new(refusal)) {
			return fmt.Errorf("drive %s %w", o.path, o.failure)
		}
	}
	return nil
}
