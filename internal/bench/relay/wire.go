// Package relay finds the least time that some machines could need to move a checkpoint.
//
// Clients call relays, which stand beside the front-ends. Relays call sinks, which stand beside the
// enclosures. They move as many bytes as the cluster must, but have no disks, checksums, parity or
// metadata, and each call goes to the sinks that have the least to do. Each also reports what its
// machine has spent its time on. It does nothing else, and calls only the sinks that it was started with.
//
// A connection starts with an opening. Then comes either one report, in JSON, or any number of
// frames each way. All numbers are little-endian, and nothing is stored, so there is one version.
//
//	opening   magic u32 | purpose u32 | from i64 | to i64
//	frame     id u32 | size u32 | reply u32 | sinks u32 | forward u32 | size zeros
package relay

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const (
	magic = 0x31594c52 // "RLY1"

	// maxBytes bounds each size in a Call, and maxSinks its number of sinks.
	maxBytes = 2 << 20
	maxSinks = 3
	// maxCalls bounds the calls that one connection has in a relay. Further ones wait in the socket.
	maxCalls = 256
	// A larger buffer would only add a copy to large frames.
	writeBufferSize = 4 << 10
	readBufferSize  = 64 << 10
)

// The purposes of a connection.
const (
	forCalls = iota
	forReport
)

type opening struct {
	Magic, Purpose uint32
	// From and To say how long ago the time of a report began and ended. So no clocks need agree.
	From, To time.Duration
}

// A Call sends Size bytes, and is answered with Reply bytes. Before a relay answers, it calls
// so many Sinks side by side. It sends each Forward bytes, and has Reply bytes from each.
type Call struct {
	Size, Reply, Sinks, Forward uint32
}

// A frame is a call or its answer, which has the same id and only a Size.
type frame struct {
	id uint32
	Call
}

const headerSize = 5 * 4

var zeros [maxBytes]byte

// readFrame reads a frame, and drops its bytes.
func readFrame(r *bufio.Reader) (frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	word := func(i int) uint32 { return binary.LittleEndian.Uint32(header[4*i:]) }
	f := frame{word(0), Call{Size: word(1), Reply: word(2), Sinks: word(3), Forward: word(4)}}
	if max(f.Size, f.Reply, f.Forward) > maxBytes || f.Sinks > maxSinks {
		return frame{}, fmt.Errorf("the call %+v is too large", f.Call)
	}
	_, err := r.Discard(int(f.Size))
	return f, err
}

// writeFrames sends frames until done is closed, or it fails. Those that are ready together leave together.
func writeFrames(conn io.Writer, frames <-chan frame, done <-chan struct{}) error {
	w := bufio.NewWriterSize(conn, writeBufferSize)
	for {
		var f frame
		select {
		case f = <-frames:
		case <-done:
			return nil
		}
		header := w.AvailableBuffer()
		for _, word := range [...]uint32{f.id, f.Size, f.Reply, f.Sinks, f.Forward} {
			header = binary.LittleEndian.AppendUint32(header, word)
		}
		w.Write(header) // The writer keeps an error for the next call.
		_, err := w.Write(zeros[:f.Size])
		if err == nil && len(frames) == 0 {
			err = w.Flush()
		}
		if err != nil {
			return err
		}
	}
}
