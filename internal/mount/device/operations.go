package device

import (
	"bytes"
	"encoding/binary"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// These are from linux/fuse.h. Any other gets ENOSYS, after which the kernel does without it.
const (
	opLookup        = 1
	opForget        = 2
	opGetAttr       = 3
	opSetAttr       = 4
	opReadlink      = 5
	opSymlink       = 6
	opMknod         = 8
	opMkdir         = 9
	opUnlink        = 10
	opRmdir         = 11
	opRename        = 12
	opLink          = 13
	opOpen          = 14
	opRead          = 15
	opWrite         = 16
	opStatFs        = 17
	opRelease       = 18
	opFsync         = 20
	opSetXAttr      = 21
	opGetXAttr      = 22
	opListXAttr     = 23
	opRemoveXAttr   = 24
	opFlush         = 25
	opOpenDir       = 27
	opReadDir       = 28
	opReleaseDir    = 29
	opFsyncDir      = 30
	opGetLk         = 31
	opSetLk         = 32
	opSetLkw        = 33
	opCreate        = 35
	opInterrupt     = 36
	opDestroy       = 38
	opBatchForget   = 42
	opFallocate     = 43
	opReadDirPlus   = 44
	opRename2       = 45
	opLseek         = 46
	opCopyFileRange = 47
)

// go-fuse has no type for these messages, or only for a longer form.
type (
	renameIn struct {
		fuse.InHeader
		newDir uint64
	}
	setXAttrIn struct {
		fuse.InHeader
		size, flags uint32
	}
	batchForgetIn struct {
		fuse.InHeader
		_, _ uint32
	}
)

// Slices is for a fuse.ReadResult whose bytes the kernel is to copy from where they lie.
type Slices interface{ Slices() [][]byte }

// cutName returns the name at the start of some bytes, and what follows it.
func cutName(b []byte) (string, []byte) {
	name, after, _ := bytes.Cut(b, []byte{0})
	return string(name), after
}

// nameAfter returns the name that follows the message's structure.
func nameAfter[T any](r *request) string {
	name, _ := cutName(rest[T](r))
	return name
}

func namesAfter[T any](r *request) (first, second string) {
	first, after := cutName(rest[T](r))
	second, _ = cutName(after)
	return first, second
}

func (r *request) dispatch() (status fuse.Status) {
	fs, cancel, header := r.device.FileSystem, r.interrupted, r.header()
	switch header.Opcode {
	case opLookup:
		return fs.Lookup(cancel, header, nameAfter[fuse.InHeader](r), output[fuse.EntryOut](r))
	case opGetAttr:
		return fs.GetAttr(cancel, input[fuse.GetAttrIn](r), output[fuse.AttrOut](r))
	case opSetAttr:
		return fs.SetAttr(cancel, input[fuse.SetAttrIn](r), output[fuse.AttrOut](r))
	case opStatFs:
		return fs.StatFs(cancel, header, output[fuse.StatfsOut](r))
	case opReadlink:
		target, status := fs.Readlink(cancel, header)
		r.parts = append(r.parts, target)
		return status

	case opCreate:
		return fs.Create(cancel, input[fuse.CreateIn](r), nameAfter[fuse.CreateIn](r), output[fuse.CreateOut](r))
	case opMknod:
		return fs.Mknod(cancel, input[fuse.MknodIn](r), nameAfter[fuse.MknodIn](r), output[fuse.EntryOut](r))
	case opMkdir:
		return fs.Mkdir(cancel, input[fuse.MkdirIn](r), nameAfter[fuse.MkdirIn](r), output[fuse.EntryOut](r))
	case opLink:
		return fs.Link(cancel, input[fuse.LinkIn](r), nameAfter[fuse.LinkIn](r), output[fuse.EntryOut](r))
	case opSymlink:
		name, target := namesAfter[fuse.InHeader](r)
		return fs.Symlink(cancel, header, target, name, output[fuse.EntryOut](r))
	case opUnlink:
		return fs.Unlink(cancel, header, nameAfter[fuse.InHeader](r))
	case opRmdir:
		return fs.Rmdir(cancel, header, nameAfter[fuse.InHeader](r))
	case opRename:
		from, to := namesAfter[renameIn](r)
		return fs.Rename(cancel, &fuse.RenameIn{InHeader: *header, Newdir: input[renameIn](r).newDir}, from, to)
	case opRename2:
		from, to := namesAfter[fuse.RenameIn](r)
		return fs.Rename(cancel, input[fuse.RenameIn](r), from, to)

	case opOpen:
		return fs.Open(cancel, input[fuse.OpenIn](r), output[fuse.OpenOut](r))
	case opRead:
		return r.readFile()
	case opWrite:
		output[fuse.WriteOut](r).Size, status = fs.Write(cancel, input[fuse.WriteIn](r), rest[fuse.WriteIn](r))
		return status
	case opCopyFileRange:
		output[fuse.WriteOut](r).Size, status = fs.CopyFileRange(cancel, input[fuse.CopyFileRangeIn](r))
		return status
	case opFallocate:
		return fs.Fallocate(cancel, input[fuse.FallocateIn](r))
	case opLseek:
		return fs.Lseek(cancel, input[fuse.LseekIn](r), output[fuse.LseekOut](r))
	case opFsync:
		return fs.Fsync(cancel, input[fuse.FsyncIn](r))
	case opFlush:
		return fs.Flush(cancel, input[fuse.FlushIn](r))
	case opRelease:
		fs.Release(cancel, input[fuse.ReleaseIn](r))
		return fuse.OK

	case opOpenDir:
		return fs.OpenDir(cancel, input[fuse.OpenIn](r), output[fuse.OpenOut](r))
	case opReadDir:
		return r.list(fs.ReadDir)
	case opReadDirPlus:
		return r.list(fs.ReadDirPlus)
	case opFsyncDir:
		return fs.FsyncDir(cancel, input[fuse.FsyncIn](r))
	case opReleaseDir:
		fs.ReleaseDir(input[fuse.ReleaseIn](r))
		return fuse.OK

	case opGetLk:
		return fs.GetLk(cancel, input[fuse.LkIn](r), output[fuse.LkOut](r))
	case opSetLk:
		return fs.SetLk(cancel, input[fuse.LkIn](r))
	case opSetLkw:
		return fs.SetLkw(cancel, input[fuse.LkIn](r))

	case opGetXAttr:
		return r.answerWithBytesOrSize(func(into []byte) (uint32, fuse.Status) {
			return fs.GetXAttr(cancel, header, nameAfter[fuse.GetXAttrIn](r), into)
		})
	case opListXAttr:
		return r.answerWithBytesOrSize(func(into []byte) (uint32, fuse.Status) { return fs.ListXAttr(cancel, header, into) })
	case opSetXAttr:
		in := input[setXAttrIn](r)
		name, value := cutName(rest[setXAttrIn](r))
		return fs.SetXAttr(cancel, &fuse.SetXAttrIn{InHeader: *header, Size: in.size, Flags: in.flags}, name, value)
	case opRemoveXAttr:
		return fs.RemoveXAttr(cancel, header, nameAfter[fuse.InHeader](r))

	case opDestroy:
		return fuse.OK
	}
	return fuse.ENOSYS
}

func (r *request) readFile() (status fuse.Status) {
	in := input[fuse.ReadIn](r)
	room := r.borrow(in.Size)
	r.result, status = r.device.FileSystem.Read(r.interrupted, in, room)
	if !status.Ok() {
		return status
	}
	if lent, isLent := r.result.(Slices); isLent {
		r.parts = append(r.parts, lent.Slices()...)
		return fuse.OK
	}
	data, status := r.result.Bytes(room)
	r.parts = append(r.parts, data)
	return status
}

func (r *request) list(fill func(<-chan struct{}, *fuse.ReadIn, *fuse.DirEntryList) fuse.Status) fuse.Status {
	in := input[fuse.ReadIn](r)
	entries := fuse.NewDirEntryList(r.borrow(in.Size), in.Offset)
	status := fill(r.interrupted, in, entries)
	r.parts = append(r.parts, entries.Bytes())
	return status
}

// answerWithBytesOrSize is for extended attributes. A caller that offers no room is told how much it needs.
func (r *request) answerWithBytesOrSize(fill func(into []byte) (uint32, fuse.Status)) (status fuse.Status) {
	size := input[fuse.GetXAttrIn](r).Size
	if size == 0 {
		output[fuse.GetXAttrOut](r).Size, status = fill(nil)
		return status
	}
	room := r.borrow(size)
	if size, status = fill(room); status.Ok() {
		r.parts = append(r.parts, room[:size])
	}
	return status
}

// forget is for the requests that get no answer.
func (r *request) forget() {
	fs := r.device.FileSystem
	if r.header().Opcode == opForget {
		fs.Forget(r.header().NodeId, input[fuse.ForgetIn](r).Nlookup)
		return
	}
	const pairSize = 16 // an id, and how many of its lookups
	for pairs := rest[batchForgetIn](r); len(pairs) >= pairSize; pairs = pairs[pairSize:] {
		fs.Forget(binary.NativeEndian.Uint64(pairs), binary.NativeEndian.Uint64(pairs[8:]))
	}
}
