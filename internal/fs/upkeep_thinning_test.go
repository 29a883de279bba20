package fs_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Metadata is full. A third of all the files are deleted, and the tombstones are given time to go.
func TestWritingResumesAfterAThirdOfTheFilesAreDeleted(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for name, isDoomed := range map[string]func(i, files int) bool{
		"control: the oldest third": func(i, files int) bool { return i < files/3 },
		"every third":               func(i, _ int) bool { return i%3 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1, MetadataShare: 0.01}, func(w *stack.World) {
				f := w.Start().WithUpkeep()
				create := func(name string) error {
					attr, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, name, fs.Spec{Kind: fs.Regular})
					if err != nil {
						return err
					}
					_, err = f.Write(w.Context(), fs.Caller{}, attr.Ino, 0, fmt.Appendf(nil, "%400s", name))
					return err
				}
				files := 0
				for ; ; files++ {
					if err := create(fmt.Sprint("file", files)); errors.Is(err, fs.ErrNoSpace) {
						break
					} else {
						w.Must(err)
					}
				}
				for i := range files {
					if isDoomed(i, files) {
						_, err := f.Remove(w.Context(), fs.Caller{}, fs.Root, fmt.Sprint("file", i))
						w.Must(err)
					}
				}
				time.Sleep(10 * time.Minute)

				for i := range files / 20 {
					if err := create(fmt.Sprint("new", i)); err != nil {
						w.Fatalf("ten minutes after %d of %d files were deleted, only %d more can be made: %v", files/3, files, i, err)
					}
				}
			})
		})
	}
}
