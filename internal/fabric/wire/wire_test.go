package wire

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"reflect"
	"testing"
	"time"

	"shoal/internal/fabric"
)

var sample = Request{
	Tag: 7, Verb: fabric.CAS, Slot: 2, Urgent: true, Guard: fabric.Guard{Epoch: 3, Incarnation: 4}, Owner: 11,
	Compare: fabric.Patch{Offset: 5, Data: []byte("old")},
	Patches: []fabric.Patch{{Offset: 6, Data: []byte("new")}, {Offset: 8, Zeros: 1 << 40}},
	Offset:  9, Length: 10,
}

func encoded(add func(*Batch)) []byte {
	var (
		b   Batch
		out bytes.Buffer
	)
	add(&b)
	b.Flush(&out)
	return out.Bytes()
}

func encodeRequest(r Request) []byte { return encoded(func(b *Batch) { b.AddRequest(&r) }) }

func decodeRequest(frame []byte) (r Request, err error) {
	err = r.Decode(bufio.NewReader(bytes.NewReader(frame)), func(n int) []byte { return make([]byte, n) })
	r.table = nil
	return r, err
}

func decodeReply(frame []byte) error {
	in := bufio.NewReader(bytes.NewReader(frame))
	r, err := DecodeReply(in)
	if err != nil {
		return err
	}
	return r.ReadBody(in, fabric.Fast, make([]byte, 16))
}

var sampleReply = encoded(func(b *Batch) { b.AddReply(1, fabric.ErrMismatch, fabric.Fast, []byte("page")) })

func TestRequestsSurviveTheWire(t *testing.T) {
	want := sample
	want.Patches = append([]fabric.Patch{{Data: bytes.Repeat([]byte("borrowed"), copyLimit)}}, want.Patches...)
	if got, err := decodeRequest(encodeRequest(want)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got another request, and %v", err)
	}
}

func TestReportsSurviveTheWire(t *testing.T) {
	want := fabric.Report{
		Clock:    time.Unix(1, 2),
		Drives:   []fabric.DriveReport{{Size: 3, Media: 4, Incarnation: 5, Epoch: 6, Owner: 7}, {Lost: true}},
		Efforts:  []fabric.Effort{{Busy: 8, Pace: 9}, {}},
		Backings: []fabric.Backing{{FileSystem: 10, Free: 11, Taken: [2]int64{12, 13}, Refusing: true}, {}},
	}
	if got, err := DecodeReport(AppendReport(nil, want, &Request{})); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("without the throughput, got %+v, %v", got, err)
	}
	want.Throughput = fabric.Throughput{Read: 7, Written: 8}
	withHung := want
	withHung.Hung = []uint8{1, 255}
	earlierProbe := &Request{Offset: WithThroughput, Length: MaxReportSize - hungSize}
	if got, err := DecodeReport(AppendReport(nil, withHung, earlierProbe)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("for an earlier release, got %+v, %v", got, err)
	}
	want = withHung
	if got, err := DecodeReport(AppendReport(nil, want, &Request{Offset: WithThroughput, Length: MaxReportSize})); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, and %v", got, err)
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	check := func(frame []byte, decode func([]byte) error) {
		for bit := range 8 * len(frame) {
			damaged := bytes.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			if err := decode(damaged); err != ErrCorrupt {
				t.Fatalf("bit %d: %v", bit, err)
			}
		}
	}
	check(sampleReply, decodeReply)
	check(encodeRequest(sample), func(b []byte) error { _, err := firstRequest(b); return err })
	check(sampleReply[:ReplyHeaderSize], func(b []byte) error { _, err := firstReply(b); return err })
	check(encodeRequest(sample), func(b []byte) error { _, err := decodeRequest(b); return err })
}

func TestEveryFlippedBitOfABulkWriteIsCaught(t *testing.T) {
	want := Request{
		Verb: fabric.CAS, Space: fabric.Bulk, HasDataSum: true,
		Compare: fabric.Patch{Offset: 5, Data: []byte("old")}, Patches: []fabric.Patch{{Offset: 4096, Data: []byte("a strip")}},
	}
	frame := encodeRequest(want)
	if got, err := decodeRequest(frame); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, and %v", got, err)
	}
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, relayErr := firstRequest(damaged)
		if _, err := decodeRequest(damaged); err != ErrCorrupt || relayErr != ErrCorrupt {
			t.Fatalf("bit %d: %v, and at a server %v", bit, err, relayErr)
		}
	}
}

// resum gives a mutated frame good checksums, so that fuzzing gets past them.
func resum(frame []byte, headerSize int) []byte {
	if frame = bytes.Clone(frame); len(frame) >= headerSize {
		le.PutUint32(frame[4:], checksum(0, frame[headerSize:]))
		le.PutUint32(frame, checksum(0, frame[4:headerSize]))
	}
	return frame
}

func FuzzRequest(f *testing.F) {
	f.Add(encodeRequest(sample))
	f.Fuzz(func(t *testing.T, frame []byte) {
		const size = 1 << 41
		r, err := decodeRequest(resum(frame, requestHeaderSize))
		if err != nil || !r.Valid(size) {
			return
		}
		for _, p := range append(r.Patches, r.Compare) {
			if end := p.Offset + Extent(p); p.Offset < 0 || end < p.Offset || end > size {
				t.Fatalf("%+v passes for valid", p)
			}
		}
	})
}

func FuzzReply(f *testing.F) {
	f.Add(sampleReply)
	f.Add(AppendReport(nil, fabric.Report{Drives: make([]fabric.DriveReport, 2), Efforts: make([]fabric.Effort, 2), Backings: make([]fabric.Backing, 2), Hung: []uint8{1}}, &Request{Offset: WithThroughput, Length: MaxReportSize}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		decodeReply(resum(frame, ReplyHeaderSize))
		DecodeReport(frame)
	})
}

// admit returns the listener's verdict on a dialer.
func admit(c *Credentials, dial func(net.Conn)) error {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		dial(far)
	}()
	_, _, err := c.Admit(near)
	return err
}

func TestHandshakeAdmitsOnlyMembers(t *testing.T) {
	c := NewCredentials([]byte("key"), false)
	if err := admit(c, func(conn net.Conn) { c.Greet(conn, AnyTraffic) }); err != nil {
		t.Fatal(err)
	}
	reflector := func(conn net.Conn) {
		answer := make([]byte, helloSize+32+releaseSize)
		conn.Write(c.hello(AnyTraffic))
		io.ReadFull(conn, answer)
		conn.Write(answer[helloSize:][:32])
	}
	if err := admit(c, reflector); err != fabric.ErrWrongKey {
		t.Errorf("the listener's own proof got %v", err)
	}
	newer := func(conn net.Conn) {
		hello := c.hello(AnyTraffic)
		hello[versionAt]++
		hello[oldestAt] = Version + 1
		conn.Write(hello)
	}
	if err := admit(c, newer); !errors.Is(err, fabric.ErrVersion) {
		t.Errorf("another version got %v", err)
	}
}

func TestVersionsNeedOnlyOverlap(t *testing.T) {
	ours := NewCredentials([]byte("key"), false).hello(AnyTraffic)
	for _, peer := range []struct {
		oldest, newest uint16
		want           error
	}{
		{OldestVersion, Version, nil},
		{Version, Version + 3, nil},
		{OldestVersion - 1, OldestVersion, nil},
		{4, 5, nil},               // the releases b52cb85 and 613619b0
		{4, 4, fabric.ErrVersion}, // which has no proof of addresses
		{Version + 1, Version + 1, fabric.ErrVersion},
		{OldestVersion - 2, OldestVersion - 1, fabric.ErrVersion},
	} {
		theirs := bytes.Clone(ours)
		le.PutUint16(theirs[oldestAt:], peer.oldest)
		le.PutUint16(theirs[versionAt:], peer.newest)
		if err := compatible(ours, theirs); !errors.Is(err, peer.want) {
			t.Errorf("a peer with versions %d to %d got %v", peer.oldest, peer.newest, err)
		}
	}
}

func FuzzHandshake(f *testing.F) {
	c := NewCredentials([]byte("key"), false)
	f.Add(append(c.hello(AnyTraffic), make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, said []byte) {
		if admit(c, func(conn net.Conn) { go io.Copy(io.Discard, conn); conn.Write(said) }) == nil {
			t.Fatal("a stranger was admitted")
		}
	})
}
