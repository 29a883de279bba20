package wire

import (
	"encoding/binary"
	"time"

	"shoal/internal/fabric"
)

// The answer to a Probe is the clock, in Unix nanoseconds (8), and then a
// slotReport for each slot, with its fields in order and nothing between them.
// If the Probe's Offset is WithThroughput, the fabric.Throughput may follow. If the Probe also has
// room for MaxReportSize, which that of an earlier release has not, a bit for each slot may follow that: see fabric.Report.Hung.
type slotReport struct {
	Drive   fabric.DriveReport
	Effort  fabric.Effort
	Backing fabric.Backing
}

const (
	clockSize      = 8
	slotReportSize = 90
	throughputSize = 16
	hungSize       = MaxDrives / 8

	// WithThroughput is the Offset of a Probe whose sender can decode that. Earlier releases send 0, and ignore it.
	WithThroughput = 1

	// MaxDrives is the number of slots that a request can name.
	MaxDrives = 256
	// MaxReportSize bounds the answer to a Probe.
	MaxReportSize = clockSize + MaxDrives*slotReportSize + throughputSize + hungSize
	// MaxDescriptionSize bounds the answer to a Describe.
	MaxDescriptionSize = MaxSmall
)

// AppendReport appends the enclosure's part of r to b, as far as the sender of probe can decode it.
func AppendReport(b []byte, r fabric.Report, probe *Request) []byte {
	b = le.AppendUint64(b, uint64(r.Clock.UnixNano()))
	slots := make([]slotReport, len(r.Drives))
	for i := range slots {
		slots[i] = slotReport{r.Drives[i], r.Efforts[i], r.Backings[i]}
	}
	b, err := binary.Append(b, le, slots)
	if err != nil {
		panic(err) // every field has a fixed size
	}
	if probe.Offset != WithThroughput {
		return b
	}
	b = le.AppendUint64(b, uint64(r.Throughput.Read))
	b = le.AppendUint64(b, uint64(r.Throughput.Written))
	if len(r.Hung) == 0 || probe.Length < MaxReportSize {
		return b
	}
	var hung [hungSize]byte
	for _, slot := range r.Hung {
		hung[slot/8] |= 1 << (slot % 8)
	}
	return append(b, hung[:]...)
}

// DecodeReport is the inverse of AppendReport.
func DecodeReport(b []byte) (fabric.Report, error) {
	var hung []uint8
	if (len(b)-clockSize)%slotReportSize == throughputSize+hungSize {
		end := len(b) - hungSize
		for slot := range MaxDrives {
			if b[end+slot/8]&(1<<(slot%8)) != 0 {
				hung = append(hung, uint8(slot))
			}
		}
		b = b[:end]
	}
	var throughput fabric.Throughput
	if (len(b)-clockSize)%slotReportSize == throughputSize {
		end := len(b) - throughputSize
		throughput = fabric.Throughput{Read: int64(le.Uint64(b[end:])), Written: int64(le.Uint64(b[end+8:]))}
		b = b[:end]
	}
	if len(b) < clockSize || (len(b)-clockSize)%slotReportSize != 0 {
		return fabric.Report{}, ErrCorrupt
	}
	slots := make([]slotReport, (len(b)-clockSize)/slotReportSize)
	if _, err := binary.Decode(b[clockSize:], le, slots); err != nil {
		return fabric.Report{}, ErrCorrupt
	}
	r := fabric.Report{Clock: time.Unix(0, int64(le.Uint64(b))), Throughput: throughput, Hung: hung}
	for _, slot := range slots {
		r.Drives = append(r.Drives, slot.Drive)
		r.Efforts = append(r.Efforts, slot.Effort)
		r.Backings = append(r.Backings, slot.Backing)
	}
	return r, nil
}
