package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// A stamp names the request that wrote some bytes. Zeros have stamp 0.
type stamp uint32

// garbled is the stamp of bytes that no one request wrote.
const garbled = ^stamp(0)

func (r *run) newStamp() stamp { return stamp(r.stamps.Add(1)) }

// paint fills data, which starts at a multiple of 8 in its file, with words that
// depend on the stamp and on their place.
func (s stamp) paint(data []byte, offset int64) []byte {
	for i := 0; i < len(data); i += 8 {
		binary.LittleEndian.PutUint64(data[i:], s.word(offset+int64(i)))
	}
	return data
}

func (s stamp) word(offset int64) uint64 { return uint64(s) * uint64(offset<<32|1) }

func stampOf(data []byte, offset int64) stamp {
	s := stamp(binary.LittleEndian.Uint32(data))
	for i := 0; i < len(data); i += 8 {
		if binary.LittleEndian.Uint64(data[i:]) != s.word(offset+int64(i)) {
			return garbled
		}
	}
	return s
}

// Files are written, cut and read at these offsets. The spans between them are
// inline, in the buffer, in a stripe, and across the end of a chunk.
var bounds = [...]int64{0, 64, 512, 4 * kib, 9000, 255 * kib, 257 * kib, 260 * kib}

const spans = len(bounds) - 1

// content is the reference model of a file.
type content struct {
	// Sizes are in spans. The model lets a write that extends a file take two steps, as it once did:
	// until it is acked a read may find the file shorter than size, but never than shown.
	size, shown int
	stamps      [spans]stamp
	// unacked has a rune for each write that is between its steps, and has not been cut.
	// They are sorted, so that the search need not tell the orders of those writes apart.
	unacked string
}

// A file is written, truncated and read by handle.
type file struct {
	*history
	ino fs.Ino
}

func newFile(c *client, name string) *file {
	return &file{&history{initial: content{}}, c.mustCreate(fs.Root, name, fs.Regular)}
}

func (s *file) act(c *client) {
	if c.writesUnstably && c.random.IntN(6) == 0 {
		s.empty(c)
	}
	from := c.random.IntN(spans)
	to := min(spans, from+1+c.random.IntN(2))
	stamp := c.newStamp()
	write := s.write(from, to, stamp)
	if c.writesUnstably {
		write = s.unstably(write, from, to, stamp, c.random.IntN(3) == 0)
	}
	truncate := s.truncate(c.random.IntN(spans + 1))
	if c.impatient {
		truncate.again = nil // however often it is sent, it happens once
	}
	c.ask(s.history, oneOf(c.random, write, write, write, truncate, s.read(from, to), s.read(0, spans)))
}

func (s *file) readBack(c *client) { c.ask(s.history, s.read(0, spans)) }

// blindly makes a request that always succeeds, and may be applied once for each copy.
func blindly(text string, send func(context.Context, *stack.Frontend, fs.Caller) error, effect func(state) state) request {
	return request{
		text:  text,
		send:  func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) { return nil, send(ctx, f, c) },
		step:  func(before state, a answer) (state, bool) { return effect(before), a.err == nil },
		again: effect,
		sets:  []any{"all"},
	}
}

// spansIn lists the spans from one up to another, for a request's sets.
func spansIn(from, to int) (list []any) {
	for i := from; i < to; i++ {
		list = append(list, i)
	}
	return list
}

func (s *file) write(from, to int, with stamp) request {
	q := blindly(fmt.Sprintf("write %d to spans [%d, %d) of %x", with, from, to, uint64(s.ino)),
		func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
			_, err := f.Write(ctx, c, s.ino, bounds[from], with.paint(make([]byte, bounds[to]-bounds[from]), bounds[from]))
			return err
		}, func(before state) state {
			after := before.(content)
			for i := from; i < to; i++ {
				after.stamps[i] = with
			}
			after.size = max(after.size, to)
			return after
		})
	q.sets = spansIn(from, to)
	mark := string(rune(with))
	q.step = func(before state, a answer) (state, bool) {
		after := q.again(before).(content)
		marks := []rune(after.unacked + mark)
		slices.Sort(marks)
		after.unacked = string(marks)
		return after, a.err == nil
	}
	q.acked = func(before state) state {
		after := before.(content)
		if head, tail, uncut := strings.Cut(after.unacked, mark); uncut {
			after.shown, after.unacked = max(after.shown, to), head+tail
		}
		return after
	}
	return q
}

func (s *file) truncate(size int) request {
	q := blindly(fmt.Sprintf("truncate %x to %d spans", uint64(s.ino), size),
		func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
			_, err := f.SetAttr(ctx, c, s.ino, fs.Change{Size: new(bounds[size])})
			return err
		}, func(before state) state {
			after := before.(content)
			clear(after.stamps[size:])
			after.size, after.shown, after.unacked = size, size, ""
			return after
		})
	q.sets = append(spansIn(size, spans), "size")
	return q
}

func (s *file) read(from, to int) request {
	return request{
		text: fmt.Sprintf("read spans [%d, %d) of %x", from, to, uint64(s.ino)),
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			data := make([]byte, bounds[to]-bounds[from])
			n, _, err := f.Read(ctx, c, s.ino, bounds[from], data)
			var found []stamp
			for i := from; bounds[i]-bounds[from] < int64(n); i++ {
				found = append(found, stampOf(data[bounds[i]-bounds[from]:bounds[i+1]-bounds[from]], bounds[i]))
			}
			return found, err
		},
		step: func(before state, a answer) (state, bool) {
			c, found := before.(content), a.result.([]stamp)
			end := from + len(found)
			if end < min(to, c.shown) || a.err != nil {
				return nil, false
			}
			if len(found) > 0 {
				c.shown = max(c.shown, end)
			}
			return c, c.shown <= c.size && slices.Equal(found, c.stamps[from:end])
		},
	}
}

// An object is one key. Its reference model is the stamp of its bytes, or 0.
type object struct {
	*history
	key string
}

const bucket = "bucket"

// newObjects returns keys that make and prune each other's directories.
func newObjects(c *client) (objects []subject) {
	c.mustCreate(fs.Root, bucket, fs.Directory)
	for _, key := range []string{"k", "d/k", "d/e/k"} {
		objects = append(objects, &object{&history{initial: stamp(0)}, key})
	}
	return objects
}

func (s *object) act(c *client) {
	with, size := c.newStamp(), oneOf(c.random, 64, 64, 2*kib, 2*kib, 20*kib, 300*kib)
	switch c.random.IntN(8) {
	case 0, 1:
		c.ask(s.history, s.put(with, size))
	case 2:
		c.ask(s.history, s.putIfAbsent(with, size))
	case 3:
		s.upload(c, with, size)
	case 4, 5:
		c.ask(s.history, blindly("delete "+s.key, func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
			return f.Delete(ctx, c, bucket, s.key, nil)
		}, func(state) state { return stamp(0) }))
	default:
		s.readBack(c)
	}
}

// withDraft stages data for as long as use runs.
func withDraft(ctx context.Context, f *stack.Frontend, data []byte, use func(*fs.Draft) error) error {
	d, err := f.Stage(ctx, bytes.NewReader(data), int64(len(data)), nil)
	if err != nil {
		return err
	}
	defer d.Discard()
	return use(d)
}

func (s *object) store(with stamp, size int, cond fs.Condition) func(context.Context, *stack.Frontend, fs.Caller) error {
	return func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
		return withDraft(ctx, f, with.paint(make([]byte, size), 0), func(d *fs.Draft) error {
			_, err := f.Put(ctx, c, bucket, s.key, d, fs.Label{}, cond)
			return err
		})
	}
}

func (s *object) put(with stamp, size int) request {
	return blindly(fmt.Sprintf("put %d under %s", with, s.key), s.store(with, size, nil), func(state) state { return with })
}

func (s *object) putIfAbsent(with stamp, size int) request {
	q := blindly(fmt.Sprintf("put %d under %s if absent", with, s.key), s.store(with, size, func(current *fs.Object) error {
		if current != nil {
			return fs.ErrExists
		}
		return nil
	}), func(before state) state { return cmp.Or(before.(stamp), with) })
	q.step = func(before state, a answer) (state, bool) {
		if before != stamp(0) {
			return before, errors.Is(a.err, fs.ErrExists)
		}
		return with, a.err == nil
	}
	return q
}

// upload puts the key in two parts, the first of which it puts twice.
func (s *object) upload(c *client, with stamp, size int) {
	started := c.ask(nil, request{text: "start an upload of " + s.key, send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
		u, err := f.StartUpload(ctx, c, bucket, s.key, nil)
		return u.ID, err
	}})
	c.Must(started.err)
	id, data := started.result.(fs.Ino), with.paint(make([]byte, size), 0)
	for i, part := range [][]byte{make([]byte, 8), data[size/2:], data[:size/2]} {
		put := blindly(fmt.Sprintf("put part %d of %x", 1+i%2, uint64(id)), func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
			return withDraft(ctx, f, part, func(d *fs.Draft) error {
				_, err := f.PutPart(ctx, c, bucket, s.key, id, 1+i%2, d, nil)
				return err
			})
		}, nil)
		if a := c.ask(nil, put); a.err != nil {
			c.Errorf("%s: %v", put.text, a.err)
		}
	}
	complete := blindly(fmt.Sprintf("complete %d under %s", with, s.key), func(ctx context.Context, f *stack.Frontend, c fs.Caller) error {
		_, err := f.CompleteUpload(ctx, c, bucket, s.key, id, func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) {
			return parts, fs.Label{}, nil
		}, nil)
		return err
	}, func(state) state { return with })
	// It happens once. A repetition is refused if the object has since been replaced.
	complete.again, complete.step = nil, func(_ state, a answer) (state, bool) {
		return with, a.err == nil || errors.Is(a.err, fs.ErrNoUpload)
	}
	c.ask(s.history, complete)
}

func (s *object) readBack(c *client) { c.ask(s.history, s.get()) }

func (s *object) get() request {
	return request{
		text: "get " + s.key,
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			_, body, err := f.Get(ctx, c, bucket, s.key, func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
			var data bytes.Buffer
			if err == nil {
				_, err = body.WriteTo(&data)
			}
			if err != nil {
				return stamp(0), err
			}
			return cmp.Or(stampOf(data.Bytes(), 0), garbled), nil
		},
		step: func(before state, a answer) (state, bool) {
			return before, a.result == before && (a.err == nil || errors.Is(a.err, fs.ErrNotFound))
		},
	}
}
