package mount

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// writeWithFlags makes the call again after EINTR, as the libraries of most languages do.
func (s scene) writeWithFlags(file *os.File, data string, offset int64, flags int) {
	s.Helper()
	for {
		if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(data)}, offset, flags); err != unix.EINTR {
			s.check(err)
			return
		}
	}
}

// Both writes reach the mount as the same request. A stat may have raised the kernel's size just before.
func TestAnUntracedWriteAtAnOldEndGoesWhereItsFlagsSay(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, option := range []string{"--cache=1h", "--write-behind", "--as-on-old-linux"} {
		here := s.mountUntracing(option)
		for flags, want := range map[int]string{unix.RWF_APPEND: "\x00\x00\x00\x00\x00\x00here", 0: "here\x00\x00"} {
			for _, hasLooked := range []bool{false, true} {
				name := fmt.Sprint("/", option, flags, hasLooked)
				file := s.open(here+name, os.O_RDWR|os.O_CREATE)
				s.check(os.Truncate(s.there+name, 6))
				if hasLooked {
					must(file.Stat())
				}
				s.writeWithFlags(file, "here", 0, flags)
				s.check(file.Close())
				s.wantContent(s.there+name, []byte(want))
			}
		}
	}
}

func TestAnUntracedSaveReplacesOneThatCameAfterItsOpen(t *testing.T) {
	s, _ := newDistantScene(t)
	file := s.open(s.mountUntracing()+"/config", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	s.write(s.there+"/config", []byte("rank 0"))
	_, err := file.WriteString("RANK 1")
	s.check(errors.Join(err, file.Close()))
	s.wantContent(s.there+"/config", []byte("RANK 1"))
}

// C's stdio does not make a call again.
func TestAnUntracedProgramThatHasAFileToItselfIsNeverInterrupted(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, option := range []string{"--write-behind=false", "--write-behind", "--as-on-old-linux"} {
		file := s.open(s.mountUntracing(option)+"/"+option, os.O_RDWR|os.O_CREATE)
		fd := int(file.Fd())
		write := func(offsets ...int64) {
			for _, offset := range offsets {
				must(file.Stat())
				if _, err := unix.Pwrite(fd, []byte("0123456789"), offset); err != nil {
					t.Fatalf("with %s, the write at %d: %v", option, offset, err)
				}
			}
		}
		write(0, 10, 40, 20, 0)
		s.check(file.Truncate(100))
		write(50, 100)
		s.check(unix.Fallocate(fd, 0, 0, 200))
		write(110, 200)
		s.check(file.Truncate(0))
		write(0, 10)
	}
}

// Each rank's first write comes at the end that its kernel knows.
func TestARankThatWritesDirectlyAtAnOffsetIsNeverInterrupted(t *testing.T) {
	s, _ := newDistantScene(t)
	if os.Geteuid() != 0 {
		t.Skip("the mount must be allowed to trace its caller")
	}
	file := s.open(s.here+"/shared", os.O_WRONLY|os.O_CREATE|unix.O_DIRECT)
	s.check(os.Truncate(s.there+"/shared", 3*4096))
	must(unix.Pwrite(int(file.Fd()), randomBytes(4096), 0))
	if result := s.asynchronously(aioWrite, file, randomBytes(4096), 4096, 0); result != 4096 {
		t.Errorf("an asynchronous write gives %d", result)
	}
}
