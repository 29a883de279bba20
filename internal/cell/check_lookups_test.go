package cell

// The model check of lookups from one copy. The lookups, their notes and the calls of Fence are the real code.
// Package cluster's part is modelled, as weakly as it promises: a roll call fails only once a later configuration has been fenced.

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/test/testtier"
)

// The last session has no hint, unless it begins with an update. So it depends on notes, and the others on hints.
var lookupScenarios = []string{
	"quiet:u,02,1::0:5",
	"quiet:0,u:XBLZ:0:3",
	"quiet:u,0:XBLZ:0:3",
}

var largeLookupScenarios = []string{
	"quiet:00,u:*:0:4",
	"quiet:0,u:L,L:0:4",
	"quiet:u,u,02::0:3",
	"shared:u,t,10::0:4",
	"quiet:u,01,20::1:4",
	"quiet:00,u:*,*:0:4",
	"quiet:11,u:*,*:0:4",
	"quiet:u,00:*,*:0:4",
	"quiet:u,21:*,*:0:4",
	"quiet:u,00:L,L:0:4",
	"quiet:00,u:LBS,LBS,LBS:0:4",
	"quiet:00,u:X,F,X:0:6",
	"blank:u,00:*:0:4",
	"map/quiet:00,u:O@0,I@.,F@.:0:6",
	"map/quiet:00,u:O@0,O@0,RBL:0:6",
	"map/quiet:00,u:H@.,W:0:6",
	"map/quiet:00,u:K@.,W:0:6",
}

func TestTheModelFindsWhatTheRulesOfLookupsAreFor(t *testing.T) {
	for _, s := range []string{"unfenced/quiet:0,u:X:0:4", "quiet:0,u:A:0:4"} {
		synctest.Test(t, func(t *testing.T) {
			if exhaust(t, plot(s)) == "" {
				t.Errorf("nothing was found in %s", s)
			}
		})
	}
}

func TestRandomWalksWithLookups(t *testing.T) {
	testtier.Heavy(t)
	const walksPerMachine = 10
	for name, huge := range map[string]string{
		"sketched":    fmt.Sprintf("quiet:u0t,t1u,2s0,012:%s:%d:60", strings.Repeat("*LLF,", 6), maxStrays),
		"real policy": fmt.Sprintf("map/quiet:u0t,t1u,2s0,032:%s:%d:120", strings.Repeat("OOIIYWDNFSPKJHUBERGZL,", 12), maxStrays),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				for seed := 0; seed < *walkCount; seed += walksPerMachine {
					k, start := newChecker(plot(huge))
					for i := range walksPerMachine {
						k.walk(t, start, rand.New(rand.NewPCG(uint64(seed+i), 0)))
					}
				}
			})
		})
	}
}

// rollCallDrive is no member's.
const rollCallDrive = maxDrives

func (p *puppet) MayAsk() bool { return p.hasLookups && p.at.verb != reading }

// Fence takes effect only when the next order lands, which is later than it can in truth.
func (p *puppet) Fence(m *cluster.Map, _ cluster.GroupID) error {
	if config := uint8(m.Groups[0].Config); p.hasLookups && !p.skipsFence && config > 1 {
		p.fenced = config
	}
	return nil
}

// Start is only for notes, which are the last thing that a call sends.
func (p *puppet) Start(m *cluster.Map, ops []cluster.Op, _ *sync.WaitGroup) {
	for i := range min(len(ops), maxStrays) {
		p.at.notes[i] = p.orderID(m, ops[i])
	}
}

// Ask begins with the member that the verb names, and ends as soon as it may. To pass over a late member is to begin with another.
func (p *puppet) Ask(m *cluster.Map, questions []cluster.Question) (isConfirmed bool) {
	q := questions[0]
	var members []int
	for i := range q.Members() {
		members = append(members, (int(p.at.verb-'0')+i)%len(q.Members()))
	}
	firsts := 1
	if q.IsHard() {
		firsts = min(len(members), maxMembers-1)
	}
	asked, ops := prepare(q, members[:firsts])
	ops = append(ops, cluster.Op{Drive: rollCallDrive})
	p.Do(m, ops)
	isConfirmed = ops[firsts].Err == nil
	if !takeUntilDone(q, members, asked, ops, isConfirmed) && firsts < len(members) {
		p.askTheRest(m, q, members[firsts:], isConfirmed)
	}
	return isConfirmed
}

func (p *puppet) askTheRest(m *cluster.Map, q cluster.Question, members []int, isConfirmed bool) {
	asked, ops := prepare(q, members)
	p.Do(m, ops)
	takeUntilDone(q, members, asked, ops, isConfirmed)
}

func prepare(q cluster.Question, members []int) (asked []*cluster.Op, copies []cluster.Op) {
	for _, member := range members {
		op := q.Prepare(member)
		asked, copies = append(asked, op), append(copies, *op)
	}
	return asked, copies
}

func takeUntilDone(q cluster.Question, members []int, asked []*cluster.Op, ended []cluster.Op, isConfirmed bool) (isDone bool) {
	for i, op := range asked {
		op.Err = ended[i].Err
		if q.Take(members[i]) && isConfirmed || op.Err == fabric.ErrStaleEpoch {
			return true
		}
	}
	return false
}

func (k *checker) callRoll(w *world, o *order) outcome {
	if k.chart(o.chart).config < w.fenced {
		return refused
	}
	return applied
}

// lookUp is a drive's answer to a fabric.Lookup, when it shows the given page.
func (k *checker) lookUp(d *disk, shown bytesID, o *order) (seen bytesID, _ outcome) {
	page := k.image(shown)
	isNoted := d.noted != 0 && *k.image(d.noted).header() == *page.header()
	if bytes.Equal(page.header()[:], o.Compare.Data) {
		if !isNoted {
			d.noted, d.note = shown, 0
		}
		if d.note = max(d.note, uint8(o.Note)); k.drivesRemember {
			d.remembered = shown
		}
		return 0, applied
	}
	seen = k.bytesID(slices.Clip(page[:o.into]))
	if isNoted && uint32(d.note) == o.Note {
		return seen, mismatched
	}
	return seen, unnoted
}
