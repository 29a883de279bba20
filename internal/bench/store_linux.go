package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

// accessLifetime is Linux's acdirmax: the longest that it trusts what ACCESS has said of a directory.
const accessLifetime = time.Minute

// What Linux asks of a directory, and of a file.
const (
	dirAccess  = nfsclient.AccessRead | nfsclient.AccessLookup | nfsclient.AccessModify | nfsclient.AccessExtend | nfsclient.AccessDelete
	fileAccess = nfsclient.AccessRead | nfsclient.AccessModify | nfsclient.AccessExtend | nfsclient.AccessExecute
)

// A linuxStore makes the calls of a machine on which Linux has mounted the export with lookupcache=none,
// as docs/nfs.md advises, and whose programs use whole paths. Each file is taken to be new to the machine.
// Directories are made, listed and removed as by any other nfsStore.
type linuxStore struct {
	nfsStore

	mu sync.Mutex
	// ctimes has the directories whose ACCESS is cached. Another machine's change to one voids that.
	ctimes map[string]nfsclient.Time
	since  time.Time
}

// newLinuxStore gives a store the credentials by which a server knows Linux.
func newLinuxStore(s nfsStore) *linuxStore {
	s.Cred.IsLinux, s.Cred.Machine = true, fmt.Sprintf("bench-%016x", rand.Uint64())
	return &linuxStore{nfsStore: s}
}

// remember notes a directory's ctime, and says whether it was known.
func (s *linuxStore) remember(dir string, ctime nfsclient.Time) (wasKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) > accessLifetime {
		s.ctimes, s.since = make(map[string]nfsclient.Time), time.Now()
	}
	last, wasSeen := s.ctimes[dir]
	s.ctimes[dir] = ctime
	return wasSeen && last == ctime
}

// walk looks up each directory above a path, and asks whether it may search those that have changed.
func (s *linuxStore) walk(ctx context.Context, path string) (parent nfsclient.Handle, name string, err error) {
	dir := nfsclient.Object{Handle: s.root}
	names := strings.Split(path, "/")
	for depth := 0; ; depth++ {
		if !s.remember(strings.Join(names[:depth], "/"), dir.Attr.Ctime) {
			if _, err := s.Access(ctx, dir.Handle, dirAccess); err != nil {
				return nil, "", err
			}
		}
		if depth == len(names)-1 {
			return dir.Handle, names[depth], nil
		}
		if dir, err = s.lookupIn(ctx, dir.Handle, names[depth]); err != nil {
			return nil, "", err
		}
	}
}

// find walks to a path, and looks up its last name too.
func (s *linuxStore) find(ctx context.Context, path string) (parent nfsclient.Handle, name string, object nfsclient.Object, err error) {
	if parent, name, err = s.walk(ctx, path); err == nil {
		object, err = s.lookupIn(ctx, parent, name)
	}
	return parent, name, object, err
}

// noteChange keeps this machine's own change to a path's directory from voiding what it has cached.
func (s *linuxStore) noteChange(path string, change nfsclient.Change) {
	dir, _ := splitPath(path)
	s.remember(dir, change.After.Ctime)
}

// create makes a file, or opens the one that is there. If another machine makes it between the LOOKUP
// and the CREATE, the server may answer that the handle is stale. Linux then starts again, once.
func (s *linuxStore) create(ctx context.Context, path string) (nfsclient.Handle, error) {
	for isLastTry := false; ; isLastTry = true {
		parent, name, object, err := s.find(ctx, path)
		if parent != nil && errors.Is(err, errMissing) {
			object, err = s.createIn(ctx, parent, name)
			s.noteChange(path, object.Dir)
		}
		if isLastTry || !errors.Is(err, nfsclient.ErrStale) {
			return object.Handle, err
		}
	}
}

func (s *linuxStore) put(ctx context.Context, path string, data *io.SectionReader) error {
	handle, err := s.create(ctx, path)
	if err == nil && data.Size() > 0 {
		err = s.write(ctx, handle, data, span{0, data.Size()})
	}
	return failed("create", path, err)
}

func (s *linuxStore) openToWrite(ctx context.Context, path string) (openFile, error) {
	handle, err := s.create(ctx, path)
	return s.opened(handle), failed("open", path, err)
}

func (s *linuxStore) publish(ctx context.Context, path string, data *io.SectionReader) error {
	return publishByRename(ctx, s, path, data)
}

// rename does not look up the new name, as Linux does not unless it has met that before.
func (s *linuxStore) rename(ctx context.Context, from, to string) error {
	_, newName, err := s.walk(ctx, to)
	if err != nil {
		return failed("rename to", to, err)
	}
	parent, oldName, _, err := s.find(ctx, from)
	if err == nil {
		var change nfsclient.Change
		_, change, err = s.Rename(ctx, parent, oldName, parent, newName)
		s.noteChange(to, change)
	}
	return failed("rename to", to, err)
}

func (s *linuxStore) remove(ctx context.Context, path string) error {
	parent, name, _, err := s.find(ctx, path)
	if err == nil {
		var change nfsclient.Change
		change, err = s.Remove(ctx, parent, name)
		s.noteChange(path, change)
	}
	return failed("remove", path, err)
}

func (s *linuxStore) removeAll(ctx context.Context, dir string, names []string) error {
	return removeEach(ctx, s, dir, names)
}

func (s *linuxStore) touch(ctx context.Context, path string, _ *io.SectionReader) error {
	_, _, object, err := s.find(ctx, path)
	if err == nil {
		_, err = s.SetAttr(ctx, object.Handle, touched, nil)
	}
	return failed("touch", path, err)
}

func (s *linuxStore) stat(ctx context.Context, path string) (int64, error) {
	_, _, object, err := s.find(ctx, path)
	return int64(object.Attr.Size), failed("look up", path, err)
}

func (s *linuxStore) read(ctx context.Context, path string, size int64, part span, sink io.WriterAt) error {
	_, _, object, err := s.find(ctx, path)
	if err == nil {
		_, err = s.Access(ctx, object.Handle, fileAccess)
	}
	if err == nil {
		err = s.readObject(ctx, object, size, part, sink)
	}
	return failed("read", path, err)
}
