package mount

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// A job's machine loses its network, the job is killed, and another machine runs it again.
func TestAProgramThatHasDiedOverwritesNothingNewer(t *testing.T) {
	s, network := newLoneDistantScene(t)
	job := exec.Command("dd", "of="+s.here+"/checkpoint", "bs=64k", "status=none")
	input := must(job.StdinPipe())
	s.check(job.Start())
	must(input.Write([]byte("old")))
	s.eventually("the job has started", func() bool {
		info, err := os.Stat(s.there + "/checkpoint")
		return err == nil && info.Size() > 0
	})
	network.isCut.Store(true)
	must(input.Write(bytes.Repeat([]byte("old"), mib))) // The pipe holds far less.
	s.check(job.Process.Kill())
	s.awaitEnd("the job", job.Wait)

	newer := bytes.Repeat([]byte("NEW"), mib/2)
	s.write(s.there+"/checkpoint", newer)
	network.heal()
	must(os.Stat(s.here + "/checkpoint")) // which waits for whatever the mount still holds
	s.wantContent(s.there+"/checkpoint", newer)
}

// This job has closed its file, and writes through a mapping. It is run again before it has ended.
func TestAMappingThatAProgramHasLeftOverwritesNothingNewer(t *testing.T) {
	const script = `
import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR)
page = libc.mmap(None, ctypes.c_size_t(4096), 3, 1, file, ctypes.c_long(0))
os.close(file)
ctypes.memmove(page, b"old", 3)
print(flush=True)
input()
`
	s, network := newLoneDistantScene(t)
	s.requireProgram("python3")
	s.write(s.there+"/file", []byte("---"))
	job := exec.Command("python3", "-c", script, s.here+"/file")
	input, output := must(job.StdinPipe()), must(job.StdoutPipe())
	s.check(job.Start())
	must(output.Read(make([]byte, 1)))
	network.isCut.Store(true)
	must(fmt.Fprintln(input))
	s.awaitExiting(job.Process.Pid)
	s.rerunBefore(job.Wait, network, []byte("NEW"), "file")
}

// The network delivers a WRITE long after the mount has sent it again, and has gone on. If
// the copy is given another xid, only its date stands against it.
func TestAWriteThatTheNetworkHeldOverwritesNothing(t *testing.T) {
	s, network := newLoneDistantScene(t)
	file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE|os.O_SYNC)
	network.keepsWrite.Store(true)
	held := make(chan []byte, 1)
	go func() {
		held <- <-network.keptWrite
		network.hangUp()
	}()
	must(file.WriteAt([]byte("1"), 0))
	must(file.WriteAt([]byte("2"), 0))

	write := <-held
	for range 2 {
		s.deliver(write)
		s.wantContent(s.there+"/file", []byte("2"))
		write[0]++
	}
}

// A child that has inherited its parent's log, and has written nothing, is killed in an outage.
// Bytes that were disowned would be dropped, for the truncation here as for their age in a long one.
func TestAKilledChildLosesNoneOfItsParentsBytes(t *testing.T) {
	s, network := newLoneDistantScene(t)
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_CREATE)
	child := exec.Command("sleep", "600")
	child.Stdout = log
	s.check(child.Start())
	network.isCut.Store(true)
	must(log.WriteString("before\n"))
	s.check(child.Process.Kill())
	s.awaitEnd("the child", child.Wait)
	time.Sleep(time.Second)
	s.write(s.there+"/log", []byte("other"))
	network.heal()

	s.check(log.Sync())
	must(log.WriteString("after\n"))
	s.check(log.Close())
	s.wantContent(s.there+"/log", []byte("before\nafter\n"))
}

// The parent has written through the same open file, and lives on.
func TestAKilledChildOfALivingWriterOverwritesNothingNewer(t *testing.T) {
	s, network := newLoneDistantScene(t)
	output := s.open(s.here+"/checkpoint", os.O_WRONLY|os.O_CREATE)
	child := exec.Command("dd", "bs=64k", "status=none")
	child.Stdout = output
	input := must(child.StdinPipe())
	s.check(child.Start())
	must(output.WriteString("header"))
	s.check(output.Sync())
	network.isCut.Store(true)
	must(input.Write(bytes.Repeat([]byte("old"), mib))) // The pipe holds far less.
	s.check(child.Process.Kill())
	s.awaitEnd("the child", child.Wait)

	time.Sleep(time.Second)
	newer := bytes.Repeat([]byte("NEW"), mib/2)
	s.write(s.there+"/checkpoint", newer)
	network.heal()
	must(os.Stat(s.here + "/checkpoint")) // which waits for whatever the mount still holds
	s.wantContent(s.there+"/checkpoint", newer)
	s.wantError(output.Close(), syscall.EIO)
}

// A worker has written and is exiting, so it waits in its last close, where no signal reaches it.
func TestAnExitingChildOfAKilledJobOverwritesNothingNewer(t *testing.T) {
	const script = `
import os, sys, time
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
print(flush=True)
input()
if os.fork() == 0:
    os.write(file, b"old" * 100)
    os._exit(0)
time.sleep(1)
print(flush=True)
time.sleep(600)
`
	s, network := newLoneDistantScene(t)
	s.requireProgram("python3")
	job := exec.Command("python3", "-c", script, s.here+"/file")
	job.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, output := must(job.StdinPipe()), must(job.StdoutPipe())
	s.check(job.Start())
	must(output.Read(make([]byte, 1)))
	network.isCut.Store(true)
	must(input.Write([]byte("\n")))
	must(output.Read(make([]byte, 1)))
	s.check(syscall.Kill(-job.Process.Pid, syscall.SIGKILL))
	s.awaitEnd("the job", job.Wait)

	time.Sleep(time.Second)
	newer := bytes.Repeat([]byte("NEW"), 2000)
	s.write(s.there+"/file", newer)
	network.heal()
	must(os.Stat(s.here + "/file")) // which waits for whatever the mount still holds
	s.wantContent(s.there+"/file", newer)
}

var longOutage = flag.Bool("long-outage", false, "run the test that outlasts the cluster's memory of a write")

// Package writebehind has quick tests of the same.
func TestAWriteTakesEffectOnceAfterALongOutage(t *testing.T) {
	if !*longOutage {
		t.Skip("takes over two minutes: give -long-outage")
	}
	s, network := newLoneDistantScene(t)
	file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE|os.O_SYNC)
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_CREATE)
	time.Sleep(time.Second)
	network.keepsWrite.Store(true)
	written := make(chan error, 1)
	go func() {
		_, err := file.WriteString("old")
		written <- err
	}()
	write := <-network.keptWrite
	network.isCut.Store(true)
	must(log.WriteString("kept"))
	s.deliver(write)
	s.wantContent(s.there+"/file", []byte("old"))
	must(s.open(s.there+"/file", os.O_WRONLY|os.O_SYNC).WriteString("NEW"))

	time.Sleep(2*time.Minute + 5*time.Second)
	must(s.open(s.there+"/file", os.O_WRONLY|os.O_SYNC).WriteString("NEW"))
	network.heal()
	s.wantError(<-written, syscall.EIO)
	if string(must(os.ReadFile(s.there+"/file"))) != "NEW" {
		t.Error("the write that was read and replaced has come back")
	}
	s.check(log.Close())
	s.wantContent(s.there+"/log", []byte("kept"))
}

// One write follows another at once, and the network is cut while it is on its way.
func TestAStreamOutlivesALongOutageUnlessItsFileIsTruncated(t *testing.T) {
	if !*longOutage {
		t.Skip("takes over two minutes: give -long-outage")
	}
	for fate, want := range map[string]string{"lost": "one two", "unanswered": "one two", "truncated": "one "} {
		t.Run(fate, func(t *testing.T) {
			s, network := newLoneDistantScene(t)
			file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE|os.O_SYNC)
			must(file.WriteString("one "))
			network.keepsWrite.Store(true)
			written := make(chan error, 1)
			go func() {
				_, err := file.WriteString("two")
				written <- err
			}()
			write := <-network.keptWrite
			network.isCut.Store(true)
			if fate != "lost" {
				s.deliver(write)
			}
			if fate == "truncated" {
				s.check(os.Truncate(s.there+"/file", int64(len(want))))
			}
			time.Sleep(2*time.Minute + 5*time.Second)
			network.heal()
			if err := <-written; (err != nil) != (fate == "truncated") {
				t.Errorf("the write gives %v", err)
			}
			s.wantContent(s.there+"/file", []byte(want))
		})
	}
}

func TestAProgramThatIsKilledInAnUnlockEndsOnceItsPagesAreStored(t *testing.T) {
	const script = scatter + `
file = os.open(sys.argv[1], os.O_RDWR)
pages = mapped(file, 4 << 20)
os.lockf(file, os.F_LOCK, 0)
scatter(pages, b"o")
step()
os.lockf(file, os.F_ULOCK, 0)
time.sleep(600)
`
	s, network := newLoneDistantScene(t)
	s.write(s.there+"/file", make([]byte, 4*mib))
	job := s.startJob(script, s.here+"/file")
	job.awaitStep()
	network.beforeWrite.Store(new(func() { network.isCut.Store(true) }))
	job.goOn()
	s.eventually("the unlock has sent a page", network.isCut.Load)
	job.kill()
	s.awaitExiting(job.Process.Pid)
	network.heal()
	s.awaitEnd("the program", job.Wait)
	if saved := bytes.Count(must(os.ReadFile(s.here+"/file")), []byte("o")); saved != 300 {
		t.Errorf("%d pages of 300 were saved", saved)
	}
}
