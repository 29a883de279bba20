package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// mapperVariable makes the test's binary a mapper of the file that it names. A page fault
// on a mount that is frozen or cut off would stop the test's own process, and its repairs.
const mapperVariable = "SHOAL_AUDIT_MAPPER"

// A mapped page has three cells, each an object of the record.
const (
	sharedCell = iota // which both write
	mappersCell
	writersCell
	cells
	cellSize = 8
)

// serveAsMapper takes a line for each order, and answers each with an errno.
func serveAsMapper(name string) error {
	fd, err := unix.Open(name, unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	page, err := unix.Mmap(fd, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		var cell int
		var value uint64
		var errno unix.Errno
		if _, err := fmt.Sscanf(orders.Text(), "store %d %d", &cell, &value); err == nil {
			binary.LittleEndian.PutUint64(page[cell*cellSize:], value)
		} else {
			errors.As(unix.Msync(page, unix.MS_SYNC), &errno)
		}
		fmt.Println(int(errno))
	}
	return errors.Join(unix.Munmap(page), unix.Close(fd))
}

type mapper struct {
	*exec.Cmd
	orders  io.WriteCloser
	answers io.Reader
}

func startMapper(t *testing.T, c *rig.Client, name string) *mapper {
	m := &mapper{Cmd: exec.CommandContext(t.Context(), os.Args[0])}
	m.Env, m.Stderr = append(os.Environ(), mapperVariable+"="+name), os.Stderr
	var inErr, outErr error
	m.orders, inErr = m.StdinPipe()
	m.answers, outErr = m.StdoutPipe()
	c.Must("start a mapper", errors.Join(inErr, outErr, m.Start()))
	return m
}

func (m *mapper) order(c *rig.Client, words ...any) unix.Errno {
	var errno int
	fmt.Fprintln(m.orders, words...)
	_, err := fmt.Fscanln(m.answers, &errno)
	c.Must(fmt.Sprint("a mapper's answer to ", words), err)
	return unix.Errno(errno)
}

// end does not mind an error, since a close repeats that of msync.
func (m *mapper) end() {
	m.orders.Close()
	m.Wait()
}

// A mappedFile is mapped on one mount, and written by an NFS client.
type mappedFile struct {
	harassed
	key    rig.Key
	mount  string
	mapper *mapper
	// shown is what the shared cell held when it was last read.
	shown history.Value

	saved, refused *atomic.Int64
}

// A store of the value that a stale page shows leaves no trace. It must win all the same, or its msync must fail.
func TestMapLeasesLoseNoStore(t *testing.T) {
	h := startHarassed(t, local.Options{})
	remote := h.RemoteMount()
	other := h.PrivateMount(1, "--trust-clock=false", "--write-behind=false")
	dir := h.random.Dir("mapped")
	var saved, refused atomic.Int64
	var files []*mappedFile
	var rounds []func(*rig.Client)
	for i, mount := range []string{remote.Dir, remote.Dir, remote.Dir, remote.Dir, other.Dir, other.Dir} {
		f := &mappedFile{harassed: h, key: rig.Key{Dir: dir, Name: fmt.Sprint("file", i)}, mount: mount, saved: &saved, refused: &refused}
		file, err := h.random.Create(dir, f.key.Name)
		h.random.Must("CREATE", err)
		h.random.Must("WRITE", h.random.WriteAt(file.Handle, 0, make([]byte, os.Getpagesize())))
		files, rounds = append(files, f), append(rounds, f.round)
	}
	h.StartLoad()
	stop := h.keepDoing(rounds...)
	// A mount keeps its lease through the first of these, and loses it in the others.
	h.harass(h.faultsOfMount(remote, 2*time.Second, 8*time.Second, rig.LongPause)...)
	stop()
	for _, f := range files {
		if f.mapper != nil {
			f.mapper.end()
		}
		f.read(h.random)
	}
	h.Finish()
	wantReached(t, "stores of an old value that were saved", saved.Load())
	wantReached(t, "stores that were refused with EIO", refused.Load())
}

func (f *mappedFile) cell(cell int, kind history.Kind, value history.Value) history.Op {
	return history.Op{Object: fmt.Sprint(f.key, " cell ", cell), Kind: kind, Value: value}
}

func (f *mappedFile) round(c *rig.Client) {
	if f.mapper == nil {
		f.mapper = startMapper(f.t, c, path.Join(f.mount, top, f.key.String()))
	}
	var stores []history.Op
	store := func(cell int, value history.Value) {
		op := f.cell(cell, history.Write, value)
		op.Call = f.Record.Now()
		f.mapper.order(c, "store", cell, uint64(value))
		stores = append(stores, op)
	}
	store(mappersCell, f.NewValue())
	f.Sleep(time.Duration(c.Int64N(int64(500 * time.Millisecond))))
	f.write(c, writersCell)
	store(mappersCell, f.NewValue()) // which brings the page back, and takes a new lease
	f.write(c, sharedCell)
	store(sharedCell, f.shown)

	outcome := history.Done
	if errno := f.mapper.order(c, "msync"); errno == unix.EIO {
		outcome = history.Abandoned
		f.refused.Add(1)
		f.mapper.end()
		f.mapper = nil
	} else if errno != 0 {
		c.Must("msync", errno)
	} else {
		f.saved.Add(1)
	}
	// The first store is overwritten by the second, so it may show only if the second fails.
	if outcome == history.Done {
		stores = stores[1:]
	}
	for _, op := range stores {
		op.Outcome = outcome
		record(f.Rig, op.Call, op, "mapper")
	}
	f.read(c)
}

func (f *mappedFile) write(c *rig.Client, cell int) {
	file, err := c.Lookup(f.key.Dir, f.key.Name)
	c.Must("LOOKUP", err)
	value, call := f.NewValue(), f.Record.Now()
	c.Must("WRITE", c.WriteAt(file.Handle, cell*cellSize, binary.LittleEndian.AppendUint64(nil, uint64(value))))
	record(f.Rig, call, f.cell(cell, history.Write, value), "writer")
}

func (f *mappedFile) read(c *rig.Client) {
	file, err := c.Lookup(f.key.Dir, f.key.Name)
	c.Must("LOOKUP", err)
	call := f.Record.Now()
	data, err := c.ReadAt(file.Handle, 0, cells*cellSize)
	c.Must("READ", err)
	for cell := range cells {
		value := history.Value(binary.LittleEndian.Uint64(data[cell*cellSize:]))
		record(f.Rig, call, f.cell(cell, history.Read, value), "reader")
		if cell == sharedCell {
			f.shown = value
		}
	}
}
