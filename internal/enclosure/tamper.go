package enclosure

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A controller is the only way to its flash, but anybody may write to a file. A
// drive that went on serving after that would vouch for bytes that it does not
// know. So the kernel tells it, and it stops, to come back as a new incarnation,
// which the cluster verifies.
//
// inotify does not say who wrote, and times of change cannot be told from those
// of the drive's own writes. But it can leave out what is done through a name
// that has since been removed, and the drive opens its files by such a name. Its
// own writes then raise no event, and any event is somebody else's.
//
// The thread that waits for events may be slow to wake. So a connection looks for them too, whenever it
// has received requests. No request is then served that was sent after another program's write had returned.

// intrusions include closing a file that was open for writing, which is the only
// trace that writes through a mapping leave. One event is enough, so the queue
// cannot overflow.
const intrusions = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_EXCL_UNLINK | unix.IN_ONESHOT

var errUnwatchable = errors.New("the file system cannot tell the drive's own writes from others")

// A tamperWatch is an inotify instance. A user may have few, so a process has one.
type tamperWatch struct {
	fd       int
	addWatch func(fd int, path string, mask uint32) (int, error) // which a test makes hang

	// mu is held from the reading of an event until its alarm. Every connection
	// needs it, so it is never held while a path is looked up on a disk that may hang.
	mu     sync.Mutex
	alarms map[int32]func() // by watch
	// early has the watches whose events came before their alarms.
	early map[int32]bool
}

var processTamperWatch = sync.OnceValues(newTamperWatch)

func newTamperWatch() (*tamperWatch, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init", err)
	}
	events, err := os.NewFile(uintptr(fd), "inotify").SyscallConn()
	if err != nil {
		return nil, err
	}
	w := &tamperWatch{fd: fd, addWatch: unix.InotifyAddWatch, alarms: make(map[int32]func()), early: make(map[int32]bool)}
	go events.Read(func(uintptr) (done bool) {
		w.drain()
		return false
	})
	return w, nil
}

// watch calls alarm, which must not wait, at the first intrusion before stop.
func (w *tamperWatch) watch(path string, alarm func()) (stop func(), err error) {
	added, err := w.addWatch(w.fd, path, intrusions)
	if err != nil {
		return nil, &os.PathError{Op: "watch", Path: path, Err: err}
	}
	watch := int32(added)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.alarms[watch] = alarm
	if w.early[watch] {
		delete(w.early, watch)
		alarm()
	}
	return func() {
		unix.InotifyRmWatch(w.fd, uint32(watch))
		w.drain() // or its last event would be kept as an early one
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.alarms, watch)
	}, nil
}

// drain raises the alarms for all that has happened so far.
func (w *tamperWatch) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	var raw [unix.SizeofInotifyEvent]byte
	for uninterrupted(func() error { _, err := unix.Read(w.fd, raw[:]); return err }) == nil {
		var event unix.InotifyEvent // which for a file has no name after it
		binary.Decode(raw[:], binary.NativeEndian, &event)
		if event.Mask&intrusions != 0 {
			w.raise(event.Wd)
		}
	}
}

// raise needs w.mu.
func (w *tamperWatch) raise(watch int32) {
	if alarm := w.alarms[watch]; alarm != nil {
		alarm()
	} else {
		w.early[watch] = true
	}
}

// noticeIntrusions raises the alarms for all that other programs have written so far.
func noticeIntrusions() {
	if w, err := processTamperWatch(); err == nil {
		w.drain()
	}
}

// rehearse tries the trick in dir. Where it does not work, a drive would take
// each of its own writes for an intrusion, and never serve.
func (w *tamperWatch) rehearse(dir string) error {
	path := filepath.Join(dir, aliasName)
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	var alarmed atomic.Bool
	stop, err := w.watch(path, func() { alarmed.Store(true) })
	if err == nil {
		defer stop()
	}
	err = errors.Join(err, os.Remove(path))
	f.Write([]byte{0}) // on a full host, closing is trial enough
	f.Close()
	if w.drain(); err == nil && alarmed.Load() {
		return errUnwatchable
	}
	return err
}

// makeAlias gives the file at path a second name, by which to open it unnoticed.
// The caller must remove it.
func makeAlias(path string) (alias string, err error) {
	s, err := processTamperWatch()
	if err != nil {
		return "", err
	}
	alias = filepath.Join(filepath.Dir(path), aliasName)
	os.Remove(alias) // a crash may have left it
	if err := s.rehearse(filepath.Dir(path)); err != nil {
		return "", err
	}
	return alias, os.Link(path, alias)
}

func (f *hostFile) Watch(alarm func()) error {
	if f.unwatchable != nil {
		return f.unwatchable
	}
	s, err := processTamperWatch()
	if err == nil {
		f.stopWatching, err = s.watch(f.path, alarm)
	}
	return err
}
