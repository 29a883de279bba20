package job

import (
	"context"
	"slices"

	"shoal/internal/codec"
	"shoal/internal/txn"
)

// A KeyRange is the records of the tree from From up to, but not including, To.
type KeyRange struct{ From, To []byte }

// Cursor returns the cursor that StepThroughKeys takes.
func (k KeyRange) Cursor() []byte { return codec.Writer(nil).Bytes(k.From).Bytes(k.To) }

// StepThroughKeys is the Step of a job that visits the records of a KeyRange. It hands up to so many of them to visit.
// A range that has several times as many is forked instead, where the tree's own nodes begin.
func (s *Slice) StepThroughKeys(ctx context.Context, cursor []byte, perStep int, visit func([]txn.Record) (Counts, error)) (p Progress, _ error) {
	const stepsToFork, maxParts = 4, 16
	r := codec.NewReader(cursor)
	keys := KeyRange{From: r.Bytes(), To: r.Bytes()}
	if err := r.End(); err != nil {
		return p, err
	}
	var records []txn.Record
	err := s.db.Scan(ctx, keys.From, keys.To, func(key, value []byte) bool {
		records = append(records, txn.Record{Key: key, Value: value})
		return len(records) <= stepsToFork*perStep
	})
	if err != nil || records == nil {
		return p, err
	}
	if len(records) > stepsToFork*perStep {
		keys.From = records[0].Key
		cuts, err := s.db.Divide(ctx, keys.From, keys.To, maxParts)
		if err != nil {
			return p, err
		}
		if cuts != nil {
			for _, end := range append(cuts, keys.To) {
				p.Forks = append(p.Forks, KeyRange{keys.From, end}.Cursor())
				keys.From = end
			}
			return p, nil
		}
	}
	if len(records) > perStep {
		p.Next = KeyRange{records[perStep].Key, keys.To}.Cursor()
	}
	p.Counts, err = visit(slices.Clip(records[:min(perStep, len(records))]))
	return p, err
}
