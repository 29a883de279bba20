package wire

import (
	"time"

	"shoal/internal/fabric"
)

// The answer to a Probe is the clock, in Unix nanoseconds (8), and then for each
// slot:
//
//	size (8)  media (8)  incarnation (8)  epoch (8)  busy (8)  pace (8)  lost (1)
const (
	clockSize       = 8
	driveReportSize = 49

	// MaxDrives is the number of slots that a request can name.
	MaxDrives = 256
	// MaxReportSize bounds the answer to a Probe.
	MaxReportSize = clockSize + MaxDrives*driveReportSize
)

// AppendReport appends the enclosure's part of r to b.
func AppendReport(b []byte, r fabric.Report) []byte {
	b = le.AppendUint64(b, uint64(r.Clock.UnixNano()))
	for slot, d := range r.Drives {
		e := r.Efforts[slot]
		for _, word := range [...]uint64{uint64(d.Size), d.Media, d.Incarnation, d.Epoch, uint64(e.Busy), uint64(e.Pace)} {
			b = le.AppendUint64(b, word)
		}
		lost := byte(0)
		if d.Lost {
			lost = 1
		}
		b = append(b, lost)
	}
	return b
}

// DecodeReport is the inverse of AppendReport.
func DecodeReport(b []byte) (fabric.Report, error) {
	if len(b) < clockSize || (len(b)-clockSize)%driveReportSize != 0 {
		return fabric.Report{}, ErrCorrupt
	}
	r := fabric.Report{Clock: time.Unix(0, int64(le.Uint64(b)))}
	for b = b[clockSize:]; len(b) > 0; b = b[driveReportSize:] {
		r.Drives = append(r.Drives, fabric.DriveReport{
			Size: int64(le.Uint64(b)), Media: le.Uint64(b[8:]),
			Incarnation: le.Uint64(b[16:]), Epoch: le.Uint64(b[24:]), Lost: b[48] != 0,
		})
		r.Efforts = append(r.Efforts, fabric.Effort{Busy: time.Duration(le.Uint64(b[32:])), Pace: time.Duration(le.Uint64(b[40:]))})
	}
	return r, nil
}
