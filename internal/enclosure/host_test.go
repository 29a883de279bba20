package enclosure

// The syncs that lie beneath the fake disk of the crash tests.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/test/fsyncs"
)

func realTempDir(t *testing.T) string {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// The second time, the directories are there, as if an operator had made them.
func TestEveryNameOnTheWayToADriveIsSynced(t *testing.T) {
	top := realTempDir(t)
	path := filepath.Join(top, "enclosure", "drive")
	for range 2 {
		var synced []string
		fsyncs.Intercept(t, func(dir string) unix.Errno {
			if _, err := os.Stat(path); err == nil {
				synced = append(synced, dir)
			}
			return 0
		}, func() {
			if dir, err := (Options{Create: true}).openHostDirectory(path); err != nil {
				t.Error(err)
			} else {
				dir.Close()
			}
		})
		if !slices.Contains(synced, top) || !slices.Contains(synced, filepath.Dir(path)) {
			t.Errorf("once %s was made, only %q were synced", path, synced)
		}
	}
}

func TestTheHostsSyncsReachTheKernelAndReportItsErrors(t *testing.T) {
	path := realTempDir(t)
	dir, err := Options{Create: true}.openHostDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	f, err := dir.Open(logName, true)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	fsyncs.Intercept(t, func(string) unix.Errno { return unix.EIO }, func() {
		_, opening := Options{Create: true}.openHostDirectory(filepath.Join(path, "new"))
		for what, err := range map[string]error{"a file": f.Sync(), "a directory": dir.Sync(), "a parent": opening} {
			if !errors.Is(err, unix.EIO) {
				t.Errorf("the failed sync of %s gave %v", what, err)
			}
		}
	})
}

func TestAFileKnowsWhatIsCachedInEitherWay(t *testing.T) {
	dir, err := Options{Create: true}.openHostDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	opened, err := dir.Open(bulkName, true)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	const written, size = 1 << 20, 16 << 20
	f := opened.(*hostFile)
	f.Truncate(size)
	f.WriteAt(make([]byte, written), 0)
	for _, f.isOverlaid = range []bool{f.isOverlaid, true} {
		if !f.Cached(1, written-1) || f.Cached(1, size-1) || f.Cached(size/2, 1) {
			t.Errorf("it is mistaken, with isOverlaid %v", f.isOverlaid)
		}
	}
}
