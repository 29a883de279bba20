package cell

// The model check of lookups from one copy. The lookups, their notes and the calls of Fence are the real code.
// Package cluster's part is modelled, as weakly as it promises: a roll call fails only once a later configuration has been fenced.

import (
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
	"quiet:u,u,0::0:3",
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
	walkThroughEach(t, map[string]string{
		"sketched":    fmt.Sprintf("quiet:u0t,t1u,2s0,012:%s:%d:60", strings.Repeat("*LLF,", 6), maxStrays),
		"real policy": fmt.Sprintf("map/quiet:u0t,t1u,2s0,032:%s:%d:120", strings.Repeat("OOIIYWDNFSPKJHUBERGZL,", 12), maxStrays),
	})
}

func walkThroughEach(t *testing.T, scenarios map[string]string) {
	const walksPerMachine = 10
	for name, huge := range scenarios {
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

func (p *puppet) MayAsk(*cluster.Map) bool { return p.hasLookups && p.at.verb != reading }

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
	first := q.Prepare(members[0])
	ops := append(slices.Clone(first), cluster.Op{Drive: rollCallDrive})
	p.Do(m, ops)
	copy(first, ops)
	isConfirmed = ops[len(first)].Err == nil
	isAnswered := q.Take(members[0])
	if !(isAnswered && isConfirmed) && first[0].Err != fabric.ErrStaleEpoch {
		p.askTheRest(m, q, members[1:], isConfirmed)
	}
	return isConfirmed
}

// askTheRest asks one member at a time. Any order of those is some verb's, but for their direction.
func (p *puppet) askTheRest(m *cluster.Map, q cluster.Question, members []int, isConfirmed bool) {
	for _, member := range members {
		ops := q.Prepare(member)
		if p.Do(m, ops); q.Take(member) && isConfirmed || ops[0].Err == fabric.ErrStaleEpoch {
			return
		}
	}
}

func (k *checker) callRoll(w *world, o *order) outcome {
	if k.chart(o.chart).config < w.fenced {
		return refused
	}
	return applied
}

// useNote reads a drive's note, or writes it.
func (k *checker) useNote(d *disk, o *order) (seen bytesID) {
	if o.Verb == fabric.Read {
		return d.note
	}
	d.note = k.bytesID(o.Patches[0].Data)
	return 0
}
