package bench

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestEveryWorkloadRunsThroughADirectory(t *testing.T) {
	for _, workload := range []func() Workload{tinyTrain, oneStorm, tinyRead, tinyMetadata, tinyOverwrite, tinyReplace} {
		t.Run(workload().name(), func(t *testing.T) {
			t.Parallel()
			o := DefaultOptions()
			o.Protocol, o.Mounts = POSIX, []string{t.TempDir()}
			result, err := Run(t.Context(), o, workload())
			if err != nil || len(result.Summary) == 0 {
				t.Fatalf("the run gives %+v, %v", result, err)
			}
			if left, err := os.ReadDir(o.Mounts[0]); len(left) > 0 || err != nil {
				t.Errorf("it has left %v, %v", left, err)
			}
		})
	}
}

func TestMountsThatShowDifferentFilesGiveAWrongAnswer(t *testing.T) {
	o := DefaultOptions()
	o.Protocol, o.Mounts = POSIX, []string{t.TempDir(), t.TempDir()}
	if _, err := Run(t.Context(), o, oneStorm()); !errors.Is(err, ErrWrongAnswer) {
		t.Errorf("the run gives %v", err)
	}
}

func TestMountsMustBeDirectories(t *testing.T) {
	for _, mounts := range [][]string{nil, {filepath.Join(t.TempDir(), "absent")}} {
		o := DefaultOptions()
		o.Protocol, o.Mounts = POSIX, mounts
		if _, err := Run(t.Context(), o, oneStorm()); err == nil || errors.Is(err, ErrWrongAnswer) {
			t.Errorf("with the mounts %q, the run gives %v", mounts, err)
		}
	}
}
