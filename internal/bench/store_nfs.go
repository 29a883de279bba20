package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"shoal/internal/bufpool"
	"shoal/internal/failover"
	"shoal/internal/nfsclient"
)

const (
	maxTransfer = 1 << 20 // as in Linux
	nfsPageSize = 128 << 10
	// maxRewrites bounds how often a file is sent again because a server lost
	// its unstable writes.
	maxRewrites = 4
)

var errWritesLost = errors.New("the server keeps losing unstable writes")

// A mount is what all NFS clients of a process share. It remembers the handles
// of directories, as a kernel would, but nothing about files.
type mount struct {
	root                nfsclient.Handle
	readSize, writeSize int64
	dirs                sync.Map // path to nfsclient.Handle
}

func newMount(ctx context.Context, export string, mountAddrs, nfsAddrs []string, policy failover.Policy) (*mount, error) {
	mounter := nfsclient.Client{Transport: nfsclient.NewFailover(mountAddrs, policy)}
	defer mounter.Close()
	root, err := mounter.Mount(ctx, export)
	if err != nil {
		return nil, failed("mount", export, err)
	}
	client := nfsclient.Client{Transport: nfsclient.NewFailover(nfsAddrs, policy)}
	defer client.Close()
	info, err := client.FSInfo(ctx, root)
	if err == nil && (info.ReadMax == 0 || info.WriteMax == 0) {
		err = wrong("the largest transfer is 0 bytes")
	}
	return &mount{
		root:      root,
		readSize:  int64(min(info.ReadMax, maxTransfer)),
		writeSize: int64(min(info.WriteMax, maxTransfer)),
	}, failed("fsinfo", export, err)
}

// nfsStore is one NFS connection.
type nfsStore struct {
	nfsclient.Client
	*mount
	depth   int
	isAlone bool // no other client shares the process
	traffic *traffic
}

// Anybody may write, so that the other protocol's user can clean up.
var (
	newFile = nfsclient.SetAttr{Mode: new(uint32(0o666))}
	newDir  = nfsclient.SetAttr{Mode: new(uint32(0o777))}
)

var touched = nfsclient.SetAttr{AtimeNow: true, MtimeNow: true}

func (s *nfsStore) lookup(ctx context.Context, path string) (nfsclient.Object, error) {
	parent, name, err := s.parent(ctx, path)
	if err != nil {
		return nfsclient.Object{}, err
	}
	return s.lookupIn(ctx, parent, name)
}

func (s *nfsStore) lookupIn(ctx context.Context, parent nfsclient.Handle, name string) (nfsclient.Object, error) {
	object, err := s.Lookup(ctx, parent, name)
	if errors.Is(err, nfsclient.ErrNoEnt) {
		err = errMissing
	}
	if err == nil && object.Attr.Type == 0 {
		object.Attr, err = s.GetAttr(ctx, object.Handle)
	}
	return object, err
}

func (s *nfsStore) parent(ctx context.Context, path string) (parent nfsclient.Handle, name string, err error) {
	dir, name := splitPath(path)
	parent, err = s.dir(ctx, dir)
	return parent, name, err
}

func (s *nfsStore) dir(ctx context.Context, dir string) (nfsclient.Handle, error) {
	if dir == "" {
		return s.root, nil
	}
	if handle, ok := s.dirs.Load(dir); ok {
		return handle.(nfsclient.Handle), nil
	}
	object, err := s.lookup(ctx, dir)
	if err == nil {
		s.dirs.Store(dir, object.Handle)
	}
	return object.Handle, err
}

func (s *nfsStore) mkdir(ctx context.Context, dir string) error {
	parent, name, err := s.parent(ctx, dir)
	if err == nil {
		_, err = s.Mkdir(ctx, parent, name, newDir)
	}
	if err == nil || errors.Is(err, nfsclient.ErrExist) {
		_, err = s.dir(ctx, dir)
	}
	return failed("mkdir", dir, err)
}

func (s *nfsStore) rmdir(ctx context.Context, dir string) error {
	s.dirs.Delete(dir)
	parent, name, err := s.parent(ctx, dir)
	if err == nil {
		_, err = s.Rmdir(ctx, parent, name)
	}
	if errors.Is(err, nfsclient.ErrNoEnt) {
		err = errMissing
	}
	return failed("rmdir", dir, err)
}

// create makes a file, or opens the one that is there.
func (s *nfsStore) create(ctx context.Context, path string) (nfsclient.Handle, error) {
	parent, name, err := s.parent(ctx, path)
	if err != nil {
		return nil, err
	}
	object, err := s.createIn(ctx, parent, name)
	return object.Handle, err
}

func (s *nfsStore) createIn(ctx context.Context, parent nfsclient.Handle, name string) (nfsclient.Object, error) {
	object, err := s.Create(ctx, parent, name, newFile)
	if err == nil && object.Handle == nil {
		return s.lookupIn(ctx, parent, name)
	}
	return object, err
}

func (s *nfsStore) put(ctx context.Context, path string, data *io.SectionReader) error {
	handle, err := s.create(ctx, path)
	if err == nil && data.Size() > 0 {
		err = s.write(ctx, handle, data, span{0, data.Size()})
	}
	return failed("create", path, err)
}

// write makes a span of data durable at the same place in a file. Like Linux,
// it asks for a lone WRITE to be stable, and follows several with one COMMIT.
func (s *nfsStore) write(ctx context.Context, handle nfsclient.Handle, data io.ReaderAt, part span) error {
	pieces, how := part.pieces(s.writeSize), nfsclient.Unstable
	if pieces == 1 {
		how = nfsclient.FileSync
	}
	for range maxRewrites {
		var unstable verifiers
		err := inFlight(ctx, pieces, s.depth, func(ctx context.Context, i int) error {
			return s.writePiece(ctx, handle, data, part.piece(i, s.writeSize), how, &unstable)
		})
		if err != nil || !unstable.any {
			return err
		}
		verifier, err := s.Commit(ctx, handle, 0, 0)
		if unstable.add(verifier); err != nil || !unstable.differ {
			return err
		}
		s.traffic.retries.Add(1)
	}
	return errWritesLost
}

func (s *nfsStore) writePiece(ctx context.Context, handle nfsclient.Handle, data io.ReaderAt, piece span, how nfsclient.Stability, unstable *verifiers) error {
	for offset, left := piece.offset, piece.length; left > 0; {
		began := time.Now()
		result, err := s.send(ctx, handle, data, span{offset, left}, how)
		if err != nil {
			return err
		}
		if result.Count == 0 || int64(result.Count) > left {
			return wrong("wrote %d bytes of %d", result.Count, left)
		}
		if result.Committed == nfsclient.Unstable {
			unstable.add(result.Verifier)
		}
		s.traffic.noteWrite(ctx, began, int64(result.Count))
		offset, left = offset+int64(result.Count), left-int64(result.Count)
	}
	return nil
}

// send makes one WRITE. A crowd makes its bytes as its sockets take them, so as to hold
// little memory. That would keep a client that is alone to what one core can make and send.
func (s *nfsStore) send(ctx context.Context, handle nfsclient.Handle, data io.ReaderAt, piece span, how nfsclient.Stability) (nfsclient.WriteResult, error) {
	if !s.isAlone {
		return s.WriteFrom(ctx, handle, uint64(piece.offset), io.NewSectionReader(data, piece.offset, piece.length), how)
	}
	buffer := bufpool.Borrow(int(piece.length))
	defer bufpool.Recycle(buffer)
	if n, err := data.ReadAt(*buffer, piece.offset); n < len(*buffer) {
		return nfsclient.WriteResult{}, err
	}
	return s.Write(ctx, handle, uint64(piece.offset), *buffer, how)
}

// verifiers notices when unstable writes and their commit did not all reach the
// same life of the same server.
type verifiers struct {
	mu          sync.Mutex
	last        nfsclient.Verifier
	any, differ bool
}

func (v *verifiers) add(next nfsclient.Verifier) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.differ = v.differ || v.any && next != v.last
	v.last, v.any = next, true
}

func (s *nfsStore) publish(ctx context.Context, path string, data *io.SectionReader) error {
	return publishByRename(ctx, s, path, data)
}

func (s *nfsStore) openToWrite(ctx context.Context, path string) (openFile, error) {
	handle, err := s.create(ctx, path)
	return s.opened(handle), failed("open", path, err)
}

func (s *nfsStore) opened(handle nfsclient.Handle) openFile {
	return openFile{
		write: func(ctx context.Context, data io.ReaderAt, part span) error { return s.write(ctx, handle, data, part) },
		close: func() error { return nil },
	}
}

func (s *nfsStore) capacity(ctx context.Context) (total, used int64, err error) {
	stat, err := s.FSStat(ctx, s.root)
	return int64(stat.TotalBytes), int64(stat.TotalBytes - stat.FreeBytes), err
}

// rename works within one directory.
func (s *nfsStore) rename(ctx context.Context, from, to string) error {
	_, oldName := splitPath(from)
	parent, newName, err := s.parent(ctx, to)
	if err == nil {
		_, _, err = s.Rename(ctx, parent, oldName, parent, newName)
	}
	return failed("rename to", to, err)
}

func (s *nfsStore) touch(ctx context.Context, path string, _ *io.SectionReader) error {
	object, err := s.lookup(ctx, path)
	if err == nil {
		_, err = s.SetAttr(ctx, object.Handle, touched, nil)
	}
	return failed("touch", path, err)
}

func (s *nfsStore) stat(ctx context.Context, path string) (int64, error) {
	object, err := s.lookup(ctx, path)
	return int64(object.Attr.Size), failed("look up", path, err)
}

func (s *nfsStore) read(ctx context.Context, path string, size int64, part span, sink io.WriterAt) error {
	object, err := s.lookup(ctx, path)
	if err == nil {
		err = s.readObject(ctx, object, size, part, sink)
	}
	return failed("read", path, err)
}

func (s *nfsStore) readObject(ctx context.Context, object nfsclient.Object, size int64, part span, sink io.WriterAt) error {
	if err := checkSize(int64(object.Attr.Size), size); err != nil {
		return err
	}
	return inFlight(ctx, part.pieces(s.readSize), s.depth, func(ctx context.Context, i int) error {
		return s.readPiece(ctx, object.Handle, part.piece(i, s.readSize), sink)
	})
}

func (s *nfsStore) readPiece(ctx context.Context, handle nfsclient.Handle, piece span, sink io.WriterAt) error {
	buffer := bufpool.Borrow(int(piece.length))
	defer bufpool.Recycle(buffer)
	for p, offset := *buffer, piece.offset; len(p) > 0; {
		began := time.Now()
		result, err := s.Read(ctx, handle, uint64(offset), p)
		if err != nil {
			return err
		}
		if result.Count == 0 || result.EOF && result.Count < len(p) {
			return wrong("the file ends early, at byte %d", offset+int64(result.Count))
		}
		if _, err := sink.WriteAt(p[:result.Count], offset); err != nil {
			return err
		}
		s.traffic.noteRead(ctx, began, int64(result.Count))
		p, offset = p[result.Count:], offset+int64(result.Count)
	}
	return nil
}

func (s *nfsStore) list(ctx context.Context, dir string, visit func([]entry) error) error {
	handle, err := s.dir(ctx, dir)
	var page nfsclient.Page
	for empty := 0; err == nil && !page.EOF; {
		var entries []entry
		if page, err = s.ReadDirPlus(ctx, handle, page.Next, nfsPageSize); err == nil {
			entries, err = s.entries(ctx, dir, page)
		}
		if err == nil {
			err = visit(entries)
		}
		if len(entries) == 0 {
			if empty++; empty > maxEmptyPages {
				err = wrong("the listing does not end")
			}
		}
	}
	if errors.Is(err, nfsclient.ErrStale) { // the directory has been removed since its handle was looked up
		err = errMissing
	}
	return failed("list over NFS", dir, err)
}

func (s *nfsStore) entries(ctx context.Context, dir string, page nfsclient.Page) ([]entry, error) {
	entries := make([]entry, 0, len(page.Entries))
	for _, e := range page.Entries {
		if e.Name == "." || e.Name == ".." {
			continue
		}
		if e.Attr.Type == 0 { // attributes are optional
			object, err := s.lookup(ctx, dir+"/"+e.Name)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", e.Name, err)
			}
			e.Attr = object.Attr
		}
		entries = append(entries, entry{name: e.Name, size: int64(e.Attr.Size), isDir: e.Attr.Type == nfsclient.Directory})
	}
	return entries, nil
}

func (s *nfsStore) remove(ctx context.Context, path string) error {
	parent, name, err := s.parent(ctx, path)
	if err == nil {
		_, err = s.Remove(ctx, parent, name)
	}
	if errors.Is(err, nfsclient.ErrNoEnt) {
		err = errMissing
	}
	return failed("remove", path, err)
}

func (s *nfsStore) removeAll(ctx context.Context, dir string, names []string) error {
	return removeEach(ctx, s, dir, names)
}
