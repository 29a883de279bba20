package shared

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
)

func newMemory(t *testing.T) *Memory {
	m, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

func TestAServerCannotChangeTheMemory(t *testing.T) {
	file := newMemory(t).File()
	fd := int(file.Fd())
	_, writeErr := file.WriteAt([]byte{1}, 0)
	_, mapErr := unix.Mmap(fd, 0, unitSize, unix.PROT_WRITE, unix.MAP_SHARED)
	for change, err := range map[string]error{
		"write": writeErr, "map": mapErr, "truncate": file.Truncate(0),
		"punch": unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, unitSize),
	} {
		if err == nil {
			t.Errorf("the server can %s it", change)
		}
	}
}

// A pipe stands for a socket here. Both refer to the pages that they are given.
func TestBytesThatAreTakenOrInASocketNeverChange(t *testing.T) {
	const markSize = 8
	type marked struct {
		*Region
		at   int
		mark []byte
	}
	m := newMemory(t)
	rng := rand.New(rand.NewPCG(1, 2))
	out, in, _ := os.Pipe()
	defer out.Close()
	defer in.Close()
	var held []marked
	var inPipe []byte
	for step := range 600 {
		if len(held) < 1+rng.IntN(24) {
			r := m.Take(markSize + rng.IntN(fabric.MaxTransfer-markSize)>>rng.IntN(6))
			copy(r.Bytes, bytes.Repeat([]byte{byte(step) | 1}, len(r.Bytes)))
			held = append(held, marked{r, rng.IntN(len(r.Bytes) - markSize + 1), bytes.Clone(r.Bytes[:markSize])})
			continue
		}
		i := rng.IntN(len(held))
		r := held[i]
		held = slices.Delete(held, i, i+1)
		if bytes.Count(r.Bytes, r.mark[:1]) != len(r.Bytes) {
			t.Fatalf("step %d: a region has changed while it was taken", step)
		}
		if rng.IntN(4) > 0 {
			r.Free()
			continue
		}
		if _, err := unix.Splice(int(m.File().Fd()), new(int64(r.Offset+r.at)), int(in.Fd()), nil, markSize, 0); err != nil {
			t.Fatal(err)
		}
		r.Abandon()
		inPipe = append(inPipe, r.mark...)
		if len(inPipe) == 6*markSize {
			got := make([]byte, len(inPipe))
			if io.ReadFull(out, got); !bytes.Equal(got, inPipe) {
				t.Fatalf("step %d: abandoned bytes have changed on their way", step)
			}
			inPipe = nil
		}
	}
	for _, r := range held {
		r.Free()
	}
	if m.units != [len(m.units)]byte{} {
		t.Error("some of the memory is lost")
	}
}

func TestAFullMemoryRefusesAndAClosedOneKeepsWhatIsTaken(t *testing.T) {
	m := newMemory(t)
	setAll(m.units[1:], taken)
	last := m.Take(unitSize)
	if last == nil || m.Take(1) != nil {
		t.Fatal("it did not give exactly the room that it had")
	}
	m.Close()
	last.Bytes[0] = 1
	last.Free()
	if _, err := m.File().Stat(); err == nil {
		t.Error("its file is still open")
	}
}
