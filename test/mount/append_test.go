package mount

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

const appending = os.O_WRONLY | os.O_CREATE | os.O_APPEND

func appendsThatOverlapAreAllKept(s scene) {
	const count = 200
	lines := make([][]string, 2)
	var writers sync.WaitGroup
	for machine, dir := range []string{s.here, s.there} {
		log := s.open(dir+"/log", appending)
		writers.Go(func() {
			for i := range count {
				line := fmt.Sprintln(machine, i, strings.Repeat("x", i*37))
				must(log.WriteString(line))
				lines[machine] = append(lines[machine], line)
			}
		})
	}
	writers.Wait()
	for line := range strings.Lines(string(must(os.ReadFile(s.here + "/log")))) {
		machine := slices.IndexFunc(lines, func(left []string) bool { return len(left) > 0 && left[0] == line })
		if machine < 0 {
			s.Fatalf("the line %.20q is not the next of either machine", line)
		}
		lines[machine] = lines[machine][1:]
	}
	if lost := len(lines[0]) + len(lines[1]); lost > 0 {
		s.Errorf("%d of %d appends were lost", lost, 2*count)
	}
}

// The append takes effect, its reply is lost, and another machine appends before it is sent again.
func TestAnAppendWhoseReplyIsLostIsMadeOnce(t *testing.T) {
	s, network := newLoneDistantScene(t)
	log, other := s.open(s.here+"/log", appending), s.open(s.there+"/log", appending)
	network.keepsWrite.Store(true)
	written := make(chan error, 1)
	go func() {
		_, err := log.WriteString("first ")
		written <- err
	}()
	s.deliver(<-network.keptWrite)
	must(other.WriteString("second"))
	network.hangUp()
	s.check(<-written)
	s.wantContent(s.there+"/log", []byte("first second"))
}

func TestAWriteWithRWFAppendOverwritesNothing(t *testing.T) {
	s, _ := newDistantScene(t)
	if os.Geteuid() != 0 {
		t.Skip("the mount must be allowed to trace its caller")
	}
	file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE)
	s.write(s.there+"/file", []byte("there"))
	must(unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("here")}, 0, unix.RWF_APPEND))
	s.check(file.Close())
	s.wantContent(s.there+"/file", []byte("therehere"))
}
