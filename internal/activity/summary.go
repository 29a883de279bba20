package activity

import (
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fair"
	"shoal/internal/project"
)

// A dimension is a way to divide the load.
type dimension uint8

const (
	byClient dimension = iota
	byUser
	byKey
	byProject
	byPlace
	byEnclosure
	dimensions
)

// A subject is whom a row is about. The label is for people, and may be empty.
type subject struct{ name, label string }

// A summary is what one front-end has done in some span of time.
type summary struct {
	end    time.Time // by the cluster's clock
	span   time.Duration
	total  counts
	tables [dimensions]table[subject]
	// demands are those of its last interval.
	demands fair.Demands
	// These are known of one that has been read.
	author   cluster.SessionID
	frontend string
}

// add extends s by a summary of the time that follows it.
func (s *summary) add(later *summary) {
	s.end = later.end
	s.demands = later.demands
	s.span += later.span
	s.total.add(later.total)
	for d := range dimensions {
		addTable(&s.tables[d], later.tables[d], func(key subject) subject { return key })
	}
}

// A summary travels as varints and counted strings. Times are in microseconds:
//
//	summary = version | end | span | total counts | number of demands | demand... | row...
//	demand  = project | bytes | operations
//	row     = dimension | name | label | counts
//	counts  = operations | bytes read | bytes written | took | slowest | held
//
// A row with no name stands for all the others of its dimension. A reader passes over
// the dimensions that it does not know.
const summaryVersion = 2

// maxOthersRow bounds the encoding of a row that has no name.
const maxOthersRow = 3 + 6*10

// encode fits the summary into a bulletin. The dimensions take turns to add their
// heaviest remaining row, so that the room which one does not need goes to the rest.
func (s *summary) encode() []byte {
	const roomForRows = cluster.MaxBulletin - int(dimensions)*maxOthersRow
	w := codec.Writer{summaryVersion}.Int(s.end.UnixMicro()).Int(s.span.Microseconds())
	w = s.total.appendTo(w).Uint(uint64(len(s.demands)))
	for id, demand := range s.demands {
		w = w.Uint(uint64(id)).Int(demand.Bytes).Int(demand.Operations)
	}

	var ranked [dimensions][]subject
	var others [dimensions]counts
	longest := 0
	for d := range dimensions {
		ranked[d], others[d] = s.tables[d].ranked(), s.tables[d].others
		longest = max(longest, len(ranked[d]))
	}
	for rank := range longest {
		for d := range dimensions {
			if rank >= len(ranked[d]) {
				continue
			}
			key := ranked[d][rank]
			row := *s.tables[d].rows[key]
			if longer := appendRow(w, d, key, row); len(longer) <= roomForRows {
				w = longer
			} else {
				others[d].add(row)
			}
		}
	}
	for d := range dimensions {
		if others[d] != (counts{}) {
			w = appendRow(w, d, subject{}, others[d])
		}
	}
	return w
}

func appendRow(w codec.Writer, d dimension, key subject, c counts) codec.Writer {
	return c.appendTo(w.Byte(byte(d)).String(key.name).String(key.label))
}

func (c counts) appendTo(w codec.Writer) codec.Writer {
	return w.Uint(c.operations).Uint(c.read).Uint(c.written).Int(c.took.Microseconds()).Int(c.slowest.Microseconds()).Int(c.held.Microseconds())
}

func decodeCounts(r *codec.Reader) counts {
	return counts{operations: r.Uint(), read: r.Uint(), written: r.Uint(), took: decodeDuration(r), slowest: decodeDuration(r), held: decodeDuration(r)}
}

func decodeDuration(r *codec.Reader) time.Duration { return time.Duration(r.Int()) * time.Microsecond }

func decodeSummary(bulletin []byte) (*summary, error) {
	r := codec.NewReader(bulletin)
	r.Require(r.Byte() == summaryVersion)
	s := &summary{end: time.UnixMicro(r.Int()), span: decodeDuration(&r), total: decodeCounts(&r)}
	r.Require(s.span > 0)
	s.demands = fair.Demands{}
	for range min(r.Uint(), fair.MaxDemands) {
		id := project.ID(r.Uint())
		s.demands[id] = fair.Demand{Bytes: r.Int(), Operations: r.Int()}
	}
	for r.More() {
		d := dimension(r.Byte())
		key := subject{string(r.Bytes()), string(r.Bytes())}
		switch row := decodeCounts(&r); {
		case d >= dimensions:
		case key.name == "":
			s.tables[d].others.add(row)
		default:
			s.tables[d].add(key, row)
		}
	}
	return s, r.Err()
}
