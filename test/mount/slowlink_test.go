package mount

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"shoal/internal/mount/mounttest"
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

// A machine whose link has a long queue changes the mode of a file that another keeps writing, and those very bytes.
func TestAMountBehindASlowLinkGetsItsTurn(t *testing.T) {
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
	for start := time.Now(); len(done) == 0 && time.Since(start) < patience/2; {
		must(busy.WriteAt([]byte("x"), 0))
		s.check(busy.Sync())
		time.Sleep(10 * time.Millisecond)
	}
	if len(done) == 0 {
		t.Error("the write and the chmod have not ended while the other machine was busy")
	}
	s.check(<-done)
}
