package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Its write comes at the end that its kernel knows, as an append would. C's stdio makes no call again after EINTR.
func TestTheFirstRankOfASharedFileNeedsOneCallOnAnUntracingMount(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, option := range []string{"--write-behind=false", "--write-behind"} {
		file := s.open(s.mountUntracing(option)+"/"+option, os.O_WRONLY|os.O_CREATE)
		other := s.open(s.there+"/"+option, os.O_WRONLY)
		must(other.WriteAt([]byte("rank1"), 5))
		s.check(other.Close())
		if _, err := unix.Pwrite(int(file.Fd()), []byte("rank0"), 0); err != nil {
			t.Fatalf("with %s: %v", option, err)
		}
		s.check(file.Close())
		s.wantContent(s.there+"/"+option, []byte("rank0rank1"))
	}
}

// A checkpoint that is written in a container is such a stream.
func TestAStreamThroughAnUntracingMountMakesNoCallForEachWrite(t *testing.T) {
	const writes = 500
	s, network := newLoneDistantScene(t)
	s.binary = s.binaryUnder("setpriv", "--bounding-set -sys_ptrace")
	s.remount(network, "--write-behind")
	file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE)
	calls := network.callsOf(func() {
		for range writes {
			must(file.Write(make([]byte, 4096)))
		}
	})
	if calls >= writes {
		t.Errorf("%d writes have made %d calls", writes, calls)
	}
}
