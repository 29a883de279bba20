package mount

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A child shares its parent's open files. When one of them is killed, only the bytes that it
// wrote may be disowned. So each write is noted with its process, where FUSE tells only the thread.

// unknownProcess stands for the writer of a mapped page, or one that this process cannot see.
// It is taken to have gone with any that is killed, since its bytes must not undo newer ones.
const unknownProcess = 0

// A writerCache saves most writes a look at /proc. It is safe for concurrent use.
type writerCache [64]atomic.Pointer[writingThread]

type writingThread struct{ thread, process uint32 }

func (c *writerCache) processOf(in *fuse.WriteIn) uint32 {
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		return unknownProcess
	}
	slot := &c[int(in.Pid)%len(c)]
	known := slot.Load()
	if known == nil || known.thread != in.Pid {
		known = &writingThread{in.Pid, processOfThread(in.Pid)}
		slot.Store(known)
	}
	return known.process
}

func processOfThread(thread uint32) uint32 {
	process, err := strconv.ParseUint(string(statusField(threadStatus(thread), "Tgid")), 10, 32)
	if err != nil {
		return unknownProcess
	}
	return uint32(process)
}

// goneWith returns a test of whether a writer has gone, now that the given thread is being killed.
func goneWith(thread uint32) func(process uint32) bool {
	killed := processOfThread(thread)
	return func(process uint32) bool {
		if process == unknownProcess || killed == unknownProcess {
			return true
		}
		return process == killed || hasEnded(process) || isExiting(process)
	}
}

// isExiting is true of a process that waits in its last close. No signal reaches it there,
// so it outlasts the killing of its job.
func isExiting(process uint32) bool {
	const flagsField = 6 // of those that follow the program's name: see proc_pid_stat(5)
	const exiting = 0x4  // PF_EXITING
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= flagsField {
		return true
	}
	flags, _ := strconv.ParseUint(string(fields[flagsField]), 10, 64)
	return flags&exiting != 0
}
