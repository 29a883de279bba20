package history

import (
	"slices"
	"testing"
	"time"
)

func op(call, ret time.Duration, kind Kind, v Value, outcome Outcome) Op {
	return Op{Object: "d/k", Kind: kind, Value: v, Outcome: outcome, Call: call, Return: ret}
}

func write(call, ret time.Duration, v Value) Op { return op(call, ret, Write, v, Done) }
func read(call, ret time.Duration, v Value) Op  { return op(call, ret, Read, v, Done) }
func lost(call, ret time.Duration, v Value) Op  { return op(call, ret, Write, v, Abandoned) }

func rename(call, ret time.Duration, outcome Outcome) Op {
	o := op(call, ret, Rename, Absent, outcome)
	o.Target = 1
	return o
}

func atTarget(o Op) Op { o.Slot = 1; return o }

func TestPlantedHistories(t *testing.T) {
	const fine Breach = ""
	for name, c := range map[string]struct {
		ops    []Op
		listed []string // if not nil, by a listing from 20 to 21
		want   Breach
	}{
		"old or new during a write":  {ops: []Op{write(1, 2, 1), write(3, 9, 2), read(4, 5, 1), read(6, 7, 2)}},
		"new and then old":           {ops: []Op{write(1, 2, 1), write(3, 9, 2), read(4, 5, 2), read(6, 7, 1)}, want: NotLinearizable},
		"stale read":                 {ops: []Op{write(1, 2, 1), write(3, 4, 2), read(5, 6, 1)}, want: NotLinearizable},
		"false not found":            {ops: []Op{write(1, 2, 1), read(3, 4, Absent), read(5, 6, 1)}, want: NotLinearizable},
		"deleted key returns":        {ops: []Op{write(1, 2, 1), write(3, 4, Absent), read(5, 6, 1)}, want: NotLinearizable},
		"another key's content":      {ops: []Op{write(1, 2, 1), read(3, 4, 7)}, want: NotLinearizable},
		"mixed content":              {ops: []Op{write(1, 2, 1), read(3, 4, Garbage)}, want: WrongBytes},
		"abandoned, no effect":       {ops: []Op{write(1, 2, 1), lost(3, 4, 2), read(5, 6, 1)}},
		"abandoned, slow effect":     {ops: []Op{write(1, 2, 1), lost(3, 4, 2), read(5, 6, 1), read(7, 8, 2)}},
		"a retried PUT lands twice":  {ops: []Op{lost(1, 6, 1), read(2, 3, 1), write(4, 5, 2), write(7, 8, 1), read(9, 10, 1)}},
		"abandoned write surfaces":   {ops: []Op{lost(1, 2, 1), write(3, 4, 1), write(5, 6, 2), read(7, 8, 1)}, want: LateEffect},
		"abandoned delete surfaces":  {ops: []Op{lost(1, 2, Absent), write(3, 4, 1), read(5, 6, Absent)}, want: LateEffect},
		"abandoned write undeletes":  {ops: []Op{lost(1, 2, 1), write(3, 4, Absent), read(5, 6, 1)}, want: LateEffect},
		"one attempt lands twice":    {ops: []Op{lost(1, 20, 1), read(2, 3, 1), write(4, 5, 2), read(6, 7, 1)}, want: NotLinearizable},
		"lands before it is sent":    {ops: []Op{read(1, 2, 1), lost(3, 4, 1)}, want: NotLinearizable},
		"one winner":                 {ops: []Op{op(1, 4, Create, 1, Done), op(2, 3, Create, 2, Declined), read(5, 6, 1)}},
		"two winners":                {ops: []Op{op(1, 4, Create, 1, Done), op(2, 3, Create, 2, Done)}, want: NotLinearizable},
		"create meets its own first": {ops: []Op{op(1, 2, Create, 1, Declined)}, want: NotLinearizable},
		"remove meets its own first": {ops: []Op{write(1, 2, 1), op(3, 4, Remove, 0, Declined)}, want: NotLinearizable},
		"remove happens twice": {ops: []Op{write(1, 2, 1), op(3, 8, Remove, 0, Done), op(4, 5, Create, 2, Done), read(9, 10, Absent)},
			want: NotLinearizable},
		"rename": {ops: []Op{write(1, 2, 1), rename(3, 8, Done), read(4, 5, Absent), atTarget(read(6, 7, 1))}},
		"rename shows neither name": {ops: []Op{write(1, 2, 1), rename(3, 8, Done), read(4, 5, Absent), atTarget(read(6, 7, Absent))},
			want: NotLinearizable},
		"rename shows both names": {ops: []Op{write(1, 2, 1), rename(3, 8, Done), atTarget(read(4, 5, 1)), read(6, 7, 1)},
			want: NotLinearizable},
		"complete listing":         {ops: []Op{write(1, 2, 1)}, listed: []string{"k"}},
		"listing during a write":   {ops: []Op{write(1, 30, 1)}, listed: []string{}},
		"listing omits a key":      {ops: []Op{write(1, 2, 1)}, listed: []string{}, want: NotLinearizable},
		"listing repeats a key":    {ops: []Op{write(1, 2, 1)}, listed: []string{"k", "k"}, want: WrongBytes},
		"listing invents a key":    {listed: []string{"other"}, want: NotLinearizable},
		"listing shows a dead key": {ops: []Op{write(1, 2, 1), write(3, 4, Absent)}, listed: []string{"k"}, want: NotLinearizable},
	} {
		r := New()
		for _, op := range c.ops {
			r.Add(op)
		}
		if c.listed != nil {
			r.AddListing(Listing{Dir: "d/", Names: c.listed, Call: 20, Return: 21})
		}
		got, violations := fine, r.Check()
		if len(violations) > 0 {
			got = violations[0].Breach
		}
		if got != c.want {
			t.Errorf("%s: want %q, got %v", name, c.want, violations)
		}
	}
}

func TestManyAbandonedWritesAreDecided(t *testing.T) {
	r := New()
	for i := range 500 {
		r.Add(lost(time.Duration(i), 1000, Value(i%7)))
	}
	r.Add(read(1001, 1002, 3))
	r.Add(read(1003, 1004, 9))
	if v := r.Check(); len(v) != 1 || v[0].Breach != NotLinearizable {
		t.Errorf("got %v", v)
	}
}

func TestOnlyWholeContentIsIdentified(t *testing.T) {
	old, newer := Content(1, 8192), Content(2, 8192)
	if got := Identify(old); got != 1 {
		t.Errorf("whole content is %v", got)
	}
	flipped := slices.Clone(old)
	flipped[8191] ^= 1
	for name, content := range map[string][]byte{
		"empty": nil, "zeros": make([]byte, 8192), "short": old[:4096], "flipped": flipped,
		"mixed": slices.Concat(old[:4096], newer[4096:]), "long": slices.Concat(old, newer),
	} {
		if got := Identify(content); got != Garbage {
			t.Errorf("%s content passes for %v", name, got)
		}
	}
}
