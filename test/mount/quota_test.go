package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests are of writes that write-behind accepts, and that the cluster then refuses.

func TestRefusedWritesShowAsErrors(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	s.enterProject("--quota", "1MiB")
	s.write(s.here+"/read", []byte("kept"))
	read, stretched := s.open(s.here+"/read", os.O_RDWR), s.open(s.here+"/stretched", readWrite)
	os.WriteFile(s.here+"/large", make([]byte, 2<<20), 0o644) // Its end may be refused.
	s.eventually("the quota holds", func() bool {
		unix.Rmdir(s.here + "/probe")
		return unix.Mkdir(s.here+"/probe", 0o755) == unix.EDQUOT
	})

	must(read.WriteAt([]byte("lost"), 4))
	_, err := read.ReadAt(make([]byte, 4), 4)
	s.wantError(err, unix.EDQUOT)
	must(read.ReadAt(make([]byte, 4), 0))

	// SQLite maps that page next.
	_, err = stretched.WriteAt([]byte{0}, 4095)
	s.wantError(err, unix.EDQUOT)
}
