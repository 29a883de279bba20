package projects

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"shoal/internal/fs"
)

// A referee checks the two refusals that a storm's clients can bring on each other's restores. They may
// take a tree's name while a part of it is put back, or remove a directory that is being restored into.
// It holds the storm, does what the refusal advises, and requires that to work.
type referee struct {
	*lab
	steps *semaphore.Weighted

	mu       sync.Mutex
	restored []string // the path of each restore that has ended
}

const everyStep = math.MaxInt64

func newReferee(l *lab) *referee { return &referee{lab: l, steps: semaphore.NewWeighted(everyStep)} }

// step runs one of the storm's steps, once no refusal is being checked.
func (r *referee) step(run func()) {
	r.Must(r.steps.Acquire(r.Context(), 1))
	defer r.steps.Release(1)
	run()
}

// restore is to be called within a step.
func (r *referee) restore(u user, p string) error {
	r.mu.Lock()
	earlier := len(r.restored)
	r.mu.Unlock()
	err := u.restore(p)
	r.mu.Lock()
	own := len(r.restored)
	r.restored = append(r.restored, p)
	r.mu.Unlock()
	if !errors.Is(err, fs.ErrPutBackAside) && !errors.Is(err, fs.ErrDirectoryRemoved) {
		return err
	}

	r.steps.Release(1)
	r.Must(r.steps.Acquire(r.Context(), everyStep))
	defer r.steps.Release(everyStep - 1)
	rivals := slices.Concat(r.restored[earlier:own], r.restored[own+1:])
	r.restored = append(r.restored, p)
	if failure := r.followAdvice(p, err, rivals); failure != nil {
		r.Errorf("restore %s: %v: %v", p, err, failure)
	}
	return nil
}

// followAdvice is given the paths of the other restores that may have done the work meanwhile.
func (r *referee) followAdvice(p string, refusal error, rivals []string) error {
	if errors.Is(refusal, fs.ErrPutBackAside) {
		return r.restoreAside(refusal, rivals)
	}
	resume := fs.RestoreOptions{Resume: true}
	done, err := r.b.Restore(r.Context(), p, resume)
	switch {
	case errors.Is(err, fs.ErrNothingToResume) && slices.Contains(rivals, p):
		return nil
	case errors.Is(err, fs.ErrPutBackAside):
		return r.restoreAside(err, nil)
	case err != nil:
		return fmt.Errorf("it cannot be resumed: %w", err)
	}
	isIdle := done.Files+done.Directories == 0 && done.Skipped == nil && done.Unlinkable == nil
	if done.MayBeIncomplete || (isIdle && len(rivals) == 0) {
		return fmt.Errorf("when resumed, it gives %+v", done)
	}
	if _, err := r.b.Restore(r.Context(), p, resume); !errors.Is(err, fs.ErrNothingToResume) {
		return fmt.Errorf("it is unfinished after it was resumed: %v", err)
	}
	return nil
}

var asideName = regexp.MustCompile(`\w+\.not-removed-\w+`)

// restoreAside requires the tree that a refusal names to exist, and to be whole once it has been restored where it is.
func (r *referee) restoreAside(refusal error, rivals []string) error {
	r.Must(r.b.finishRemovals())
	top := r.whereIs(asideName.FindString(refusal.Error()))
	if top == "" && len(rivals) > 0 {
		return nil
	}
	if top == "" {
		return errors.New("that tree is neither live nor in the trash")
	}
	before, err := r.b.Trash(r.Context(), top)
	r.Must(err)
	if len(before) == 0 && len(rivals) > 0 {
		return nil
	}
	done, err := r.b.Restore(r.Context(), top, fs.RestoreOptions{})
	if err != nil || done.MayBeIncomplete {
		return fmt.Errorf("the restore of %s gives %+v, %v", top, done, err)
	}
	after, err := r.b.Trash(r.Context(), top)
	r.Must(err)
	removedAt := slices.MaxFunc(before, func(a, b fs.TrashItem) int { return cmp.Compare(a.Deleted, b.Deleted) }).Deleted
	for _, item := range before {
		isReported := slices.ContainsFunc(slices.Concat(done.Skipped, done.Unlinkable), func(p string) bool {
			return strings.HasPrefix(item.Path+"/", p+"/")
		})
		if item.Deleted != removedAt || isReported {
			continue
		}
		isLeft := slices.ContainsFunc(after, func(left fs.TrashItem) bool { return left.Ino == item.Ino })
		if found, err := r.b.find(item.Path); err != nil || found.Kind != item.Kind || isLeft {
			return fmt.Errorf("%s has not come back with its tree (%v)", item.Path, err)
		}
	}
	return nil
}

// whereIs returns the path of a unique name in /p or its trash, or "". A directory above it may just have been renamed.
func (r *referee) whereIs(name string) string {
	var paths []string
	r.walk(r.attr("/p").Ino, "/p/", func(p string, _ fs.Attr) { paths = append(paths, p) })
	items, err := r.b.Trash(r.Context(), "/p")
	r.Must(err)
	for _, item := range items {
		paths = append(paths, item.Path)
	}
	for _, p := range paths {
		if path.Base(p) == name {
			return p
		}
	}
	return ""
}
