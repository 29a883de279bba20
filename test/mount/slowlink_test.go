package mount

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
	"shoal/test/openbug"
)

// delayed returns an address that leads to another, and holds all bytes for a time on the way there.
func (s scene) delayed(address string, delay time.Duration) string {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			pieces := make(chan piece, 1024)
			go func() { io.Copy(near, far); near.Close() }()
			go func() {
				defer far.Close()
				for p := range pieces {
					time.Sleep(time.Until(p.due))
					far.Write(p.bytes)
				}
			}()
			go func() {
				defer close(pieces)
				for {
					buffer := make([]byte, 64<<10)
					n, err := near.Read(buffer)
					if err != nil {
						return
					}
					pieces <- piece{buffer[:n], time.Now().Add(delay)}
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (s scene) checkUnlessTimedOut(err error) {
	s.Helper()
	if !errors.Is(err, unix.ETIMEDOUT) {
		s.check(err)
	}
}

// A machine whose link has a long queue changes the mode of a file that another keeps writing, and those very bytes.
func TestAWriteBehindASlowLinkEnds(t *testing.T) {
	s, network := newDistantScene(t)
	address := s.delayed(network.listener.Addr().String(), 700*time.Millisecond)
	far := mounttest.Start(t, s.binary, "nfs://"+address+"/", "--dir-cache", "1h", "--wait", "1m").Dir
	s.write(s.there+"/shared", make([]byte, 4*mib))
	busy := s.open(s.there+"/shared", os.O_WRONLY)

	done := make(chan error, 1)
	go func() {
		file, err := os.OpenFile(far+"/shared", os.O_WRONLY|os.O_SYNC, 0)
		if err == nil {
			_, err = file.WriteString("y")
			err = errors.Join(err, file.Chmod(0o664), file.Close())
		}
		done <- err
	}()
	for start := time.Now(); len(done) == 0 && time.Since(start) < patience; {
		must(busy.WriteAt([]byte("x"), 0))
		s.check(busy.Sync())
		time.Sleep(10 * time.Millisecond)
	}
	if len(done) == 0 {
		t.Error("the write and the chmod have not ended while the other machine was busy")
	}
	s.checkUnlessTimedOut(<-done)
}

// A machine whose link has a long queue changes the mode of a file that another keeps writing.
func TestAChmodBehindASlowLinkEnds(t *testing.T) {
	s, network := newDistantScene(t)
	address := s.delayed(network.listener.Addr().String(), 700*time.Millisecond)
	far := mounttest.Start(t, s.binary, "nfs://"+address+"/", "--dir-cache", "1h", "--wait", "1m").Dir
	s.write(s.there+"/shared", make([]byte, 4*mib))
	busy := s.open(s.there+"/shared", os.O_WRONLY)

	done := make(chan error, 1)
	go func() { done <- os.Chmod(far+"/shared", 0o664) }()
	for start := time.Now(); len(done) == 0 && time.Since(start) < patience; {
		must(busy.WriteAt([]byte("x"), 0))
		s.check(busy.Sync())
		time.Sleep(10 * time.Millisecond)
	}
	if len(done) == 0 {
		t.Error("chmod has not ended while the other machine was busy")
	}
	err := <-done
	s.checkUnlessTimedOut(err)
	if mode := must(busy.Stat()).Mode(); (mode == 0o664) != (err == nil) {
		t.Errorf("chmod gives %v, and the mode is %v", err, mode)
	}
}

// No other machine takes part. The move must claim its tree while it is young, which no copy is.
func TestAMoveIntoTheTrashBehindASlowLinkIsMade(t *testing.T) {
	openbug.OnRequest(t, "FUSE4", `connection timed out`)
	s, network := newDistantScene(t)
	s.mkdirs(s.there, "/project", "/project/tree")
	s.operate("project", "add", "/project", "--trash", "1h")
	address := s.delayed(network.listener.Addr().String(), 700*time.Millisecond)
	far := mounttest.Start(t, s.binary, "nfs://"+address+"/project", "--dir-cache", "1h", "--wait", "1m").Dir
	s.check(unix.Rename(far+"/tree", far+"/.trash/tree"))
}

// The first copy is slow, and is refused for another machine's write. The mount is killed while the second is on its way.
func TestTheSecondCopyOfAKilledMountsWriteOverwritesNothingNewer(t *testing.T) {
	s, network := newLoneDistantScene(t)
	far := mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/")
	s.write(s.there+"/file", []byte("---"))
	other := s.open(s.there+"/file", os.O_WRONLY|os.O_SYNC)
	writer := s.open(far.Dir+"/file", os.O_WRONLY|os.O_SYNC)
	network.beforeWrite.Store(new(func() {
		time.Sleep(3 * time.Second)
		must(other.WriteAt([]byte("one"), 0))
		network.keepsWrite.Store(true)
	}))
	go writer.WriteString("old")
	second := <-network.keptWrite
	far.Kill()

	time.Sleep(time.Second) // Changes that are closer together may go in either order.
	must(other.WriteAt([]byte("NEW"), 0))
	s.deliver(second)
	s.wantContent(s.there+"/file", []byte("NEW"))
}
