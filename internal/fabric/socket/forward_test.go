package socket

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	mathrand "math/rand/v2"
	"testing"
)

// forwardAll passes on frames whose header is their length.
func forwardAll(dst, src *Socket) {
	f := NewForwarder(dst, src)
	defer f.Release()
	header := make([]byte, 4)
	for {
		if _, err := io.ReadFull(f, header); err != nil || f.Forward(header, int(binary.BigEndian.Uint32(header))) != nil {
			return
		}
	}
}

func TestAForwarderHoldsNothingBackWithAndWithoutPipes(t *testing.T) {
	data := make([]byte, 3*pipeSize)
	rand.Read(data)
	rng := mathrand.New(mathrand.NewPCG(1, 2))
	for _, starved := range []bool{false, true} {
		if starved {
			takeAllPipes(t)
		}
		sender, in := unixPair(t)
		out, receiver := pair(t, "tcp", "127.0.0.1:0")
		go forwardAll(out, in)
		for burst := range 30 {
			var want []byte
			for range 1 + rng.IntN(100) {
				length := rng.IntN(len(data)) >> rng.IntN(24)
				want = append(binary.BigEndian.AppendUint32(want, uint32(length)), data[len(data)-length:]...)
			}
			sent := make(chan error)
			go func() { _, err := sender.Write(want); sent <- err }()
			got := make([]byte, len(want))
			if _, err := io.ReadFull(receiver, got); err != nil || <-sent != nil || !bytes.Equal(got, want) {
				t.Fatalf("burst %d has other bytes, and %v", burst, err)
			}
		}
	}
}
