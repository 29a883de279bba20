package mount

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"shoal/internal/mount/mounttest"

	"golang.org/x/sys/unix"
)

// One machine clears a directory whose log is still open there. Another has the directory cached.
func TestAFileMadeAfterItsDirectoryWasRecreatedIsInTheNewOne(t *testing.T) {
	s, _ := newDistantScene(t)
	worker := mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1m").Dir
	s.check(os.Mkdir(s.there+"/out", 0o755))
	s.write(worker+"/out/log", []byte("first run"))
	log := s.open(s.there+"/out/log", os.O_RDONLY)
	s.check(os.RemoveAll(s.there + "/out"))
	s.check(os.Mkdir(s.there+"/out", 0o755))

	s.write(worker+"/out/result", []byte("second run"))
	s.check(log.Close())
	s.wantContent(s.there+"/out/result", []byte("second run"))
}

func TestADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/old", "/new")
	s.write(s.here+"/old/file", []byte("still open"))
	s.write(s.here+"/old/other", nil)
	file := s.open(s.here+"/old/file", os.O_RDONLY)
	s.check(os.Remove(s.here + "/old/file"))
	s.wantError(unix.Rename(s.here+"/new", s.here+"/old"), unix.ENOTEMPTY)
	s.check(os.Remove(s.here + "/old/other"))
	s.check(unix.Rename(s.here+"/new", s.here+"/old"))
	if got := string(must(io.ReadAll(file))); got != "still open" {
		t.Errorf("the open file holds %q", got)
	}
	if names := s.names(s.here); !slices.Equal(names, []string{"old"}) {
		t.Errorf("the parent lists %q", names)
	}
	s.check(file.Close())
	s.eventually("nothing is left of the file", func() bool { return len(s.names(s.there)) == 1 })
}

func TestADirectoryWhoseUnlinkedFileIsClosedMeanwhileCanBeReplaced(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.mkdirs(s.here, "/old", "/new")
	file := s.open(s.here+"/old/file", os.O_RDONLY|os.O_CREATE)
	s.check(os.Remove(s.here + "/old/file"))
	network.afterRename.Store(new(func() {
		file.Close()
		time.Sleep(300 * time.Millisecond) // If the hidden name has not gone by then, the test shows nothing.
	}))
	s.check(unix.Rename(s.here+"/new", s.here+"/old"))
}

// The file is closed after the cluster has listed its hidden name, and before that answer arrives.
func TestAListingShowsNoHiddenNameThatGoesMeanwhile(t *testing.T) {
	const foreign = ".shoal-unlinked-0123456789abcdef" // as another machine's, which is to be listed
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/"+foreign, nil)
	file := s.open(s.here+"/file", os.O_RDONLY|os.O_CREATE)
	s.check(os.Remove(s.here + "/file"))
	network.afterListing.Store(new(func() {
		file.Close()
		s.eventually("the hidden name has gone", func() bool { return len(s.names(s.there)) == 1 })
		time.Sleep(100 * time.Millisecond) // for the mount to hear of that
	}))
	if names := s.names(s.here); !slices.Equal(names, []string{foreign}) {
		t.Errorf("the listing shows %v", names)
	}
}
