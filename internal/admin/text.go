package admin

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"shoal/internal/floating"
)

// The text of a status fits this screen, with a line to spare for the prompt.
const screenWidth, screenHeight = 80, 23

// Size spells out a number of bytes.
func Size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func speed(bytes float64) string { return humanize.Bytes(uint64(bytes)) + "/s" }

func roughly(n int64) string { return strings.TrimSpace(humanize.SIWithDigits(float64(n), 1, "")) }

// Text lays the status out for a terminal, with or without colours.
func (s Status) Text(coloured bool) string {
	paint := func(severity Severity, word string) string {
		if !coloured {
			return word
		}
		colours := map[Severity]int{Healthy: 32, Notice: 36, Degraded: 33, Unavailable: 31, Damaged: 31}
		return fmt.Sprintf("\x1b[1;%dm%s\x1b[0m", colours[severity], word)
	}
	lines := []string{paint(s.Verdict, strings.ToUpper(string(s.Verdict))) + "  " + s.Summary}
	if figures := s.figures(); len(figures) > 0 {
		lines = append(append(lines, ""), figures...)
	}
	if len(s.Problems) > 0 {
		lines = append(lines, "")
	}

	for i, p := range s.Problems {
		entry := wrap(string(p.Code)+": "+p.Message, "", "    ")
		entry[0] = strings.Replace(entry[0], string(p.Code), paint(p.Severity, string(p.Code)), 1)
		entry = append(entry, wrap(p.Next, "  ", "  ")...)
		// This problem is shown only if the codes of all the later ones still fit.
		if len(lines)+len(entry)+len(overflow(s.Problems[i+1:])) > screenHeight {
			lines = append(lines, overflow(s.Problems[i:])...)
			break
		}
		lines = append(lines, entry...)
	}
	return strings.Join(lines, "\n") + "\n"
}

// overflow names the problems that there is no room to describe.
func overflow(problems []Problem) []string {
	if len(problems) == 0 {
		return nil
	}
	var codes []string
	for _, p := range problems {
		codes = append(codes, string(p.Code))
	}
	return wrap("Also "+strings.Join(codes, ", ")+": see --json.", "", "  ")
}

func (s Status) figures() (lines []string) {
	row := func(label, format string, args ...any) {
		lines = append(lines, fmt.Sprintf("%-12s", label)+fmt.Sprintf(format, args...))
	}
	if s.Data != nil {
		row("Data", "%s  %s of %s", bar(s.Data.Fill()), Size(s.Data.Used), Size(s.Data.Capacity))
		row("Metadata", "%s  room for about %s more files", bar(s.Metadata.Fill()), roughly(s.Metadata.Capacity-s.Metadata.Used))
		row("Buffer", "%s  %s of %s", bar(s.Buffer.Fill()), Size(s.Buffer.Used), Size(s.Buffer.Capacity))
		for _, line := range describeHeld(s.Projects) {
			row("Held", "%s", line)
		}
	}
	if len(s.Replicas) > 0 {
		row("Copies", "%d of %d schedules on time", count(s.Replicas, func(r ReplicaReport) bool { return r.State != replicaIsBehind }), len(s.Replicas))
	}
	if r := s.Rebuild; r != nil {
		left := Size(r.BytesLeft) + " left"
		if r.GroupsLeft > 0 {
			left = fmt.Sprintf("%s and %d groups left", Size(r.BytesLeft), r.GroupsLeft)
		}
		if r.SecondsLeft > 0 {
			left += fmt.Sprintf(", about %v", time.Duration(math.Ceil(r.SecondsLeft))*time.Second)
		}
		if r.Done > 0 {
			left = bar(r.Done) + "  " + left
		}
		row("Rebuild", "%s", left)
	}
	if s.DoubledStrips > 0 {
		row("Doubled", "%d strips share an enclosure with another of their stripe", s.DoubledStrips)
	}
	if len(s.Enclosures) == 0 {
		return lines
	}

	var paths []Path
	var drives []Drive
	for _, e := range s.Enclosures {
		paths, drives = append(paths, e.Paths...), append(drives, e.Drives...)
	}
	var addresses string
	if len(s.Addresses) > 0 {
		addresses = fmt.Sprintf(", at %d of %d floating addresses", count(s.Addresses, func(a floating.Address) bool { return a.Session != 0 }), len(s.Addresses))
	}
	row("Front-ends", "%d of %d serving%s", count(s.Frontends, func(f Frontend) bool { return f.State == Serving }), len(s.Frontends), addresses)
	row("Enclosures", "%d of %d up, with %d of %d servers and %d of %d drives",
		count(s.Enclosures, func(e Enclosure) bool { return e.State == Up }), len(s.Enclosures),
		count(paths, func(p Path) bool { return p.State == Up }), len(paths),
		count(drives, func(d Drive) bool { return d.State != Lost && d.State != Silent }), len(drives))
	switch {
	case s.CanLoseEnclosure == nil:
	case *s.CanLoseEnclosure:
		row("", "Any 1 enclosure can be lost.")
	default:
		row("", "Losing an enclosure could stop the cluster.")
	}
	if len(s.Releases) == 1 {
		row("Release", "%s", s.Releases[0].Version)
	}
	if t := s.Traffic; t.Operations > 0 {
		row("Traffic", "read %s, write %s, %s ops/s, p99 %.1f ms", speed(t.ReadBytes), speed(t.WrittenBytes),
			humanize.Comma(int64(t.Operations)), 1000*t.P99Seconds)
	} else {
		row("Traffic", "none")
	}
	return lines
}

func bar(share float64) string {
	const width = 16
	filled := int(math.Round(min(max(share, 0), 1) * width))
	return fmt.Sprintf("[%s%s] %3.0f%%", strings.Repeat("#", filled), strings.Repeat(".", width-filled), 100*share)
}

// wrap breaks text between words, into lines that start with first and then rest.
func wrap(text, first, rest string) (lines []string) {
	line, empty := first, true
	for word := range strings.FieldsSeq(text) {
		switch {
		case empty:
			line += word
		case len(line)+1+len(word) > screenWidth:
			lines, line = append(lines, line), rest+word
		default:
			line += " " + word
		}
		empty = false
	}
	return append(lines, line)
}
