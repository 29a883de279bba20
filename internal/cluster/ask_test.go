package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/fabric"
)

// Ops are sent and answered in any order, and an answer counts only for the inquiries that had begun when its Op was sent.
func TestARollCallEndsOnceThreeEnclosuresHaveAnsweredLaterOps(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var r rollCall
		var inquiries []*inquiry
		var answered []standee
		for range 60 {
			if random.IntN(3) == 0 {
				in := &inquiry{ticket: uint64(len(inquiries) + 1), events: make(chan event, 2)}
				inquiries, r.waiting = append(inquiries, in), append(r.waiting, in)
			}
			answer := standee{EnclosureID(random.IntN(5)), random.Uint64N(uint64(len(inquiries) + 1))}
			answered = append(answered, answer)
			r.hear(answer.EnclosureID, answer.ticket)

			for _, in := range inquiries {
				heard := make(map[EnclosureID]bool)
				for _, a := range answered {
					if a.ticket >= in.ticket {
						heard[a.EnclosureID] = true
					}
				}
				if len(in.events) != bit(len(heard) >= rollCallSize) {
					t.Fatalf("seed %d: inquiry %d has heard from %d enclosures, and has been confirmed %d times", seed, in.ticket, len(heard), len(in.events))
				}
			}
		}
	}
}

// Only an answer shows that a drive still accepts the map, and only if a fence would have raised that drive.
func TestAnEnlistedOpCountsOnlyIfItVouchesForTheMap(t *testing.T) {
	m := &Map{Epoch: 2}
	for id := range 10 {
		m.Drives = append(m.Drives, Drive{Enclosure: EnclosureID(id / 2), State: Up, Draining: id == 0})
	}
	earlier := &Map{Epoch: 1, Drives: m.Drives}
	outcomes := []error{nil, nil, fabric.ErrMismatch, fabric.ErrStaleEpoch, fabric.ErrIncarnation, fabric.ErrUnreachable}
	type sending struct {
		*Op
		under *Map
		begun int // inquiries
	}
	confirmed := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, r := &Session{clock: newClock()}, new(rollCall)
		s.current.Store(&state{Map: m, rollCall: r})
		s.asker.relying.Store(1)
		var inquiries []*inquiry
		var sent []sending
		var vouchers [5]int // by enclosure, the inquiries that it has vouched for
		for range 60 {
			switch i := random.IntN(len(sent) + 3); {
			case i == len(sent):
				s.asker.tickets++
				in := &inquiry{ticket: s.asker.tickets, events: make(chan event, 2)}
				inquiries, r.waiting = append(inquiries, in), append(r.waiting, in)
			case i > len(sent):
				ops, under := make([]Op, 1), []*Map{m, m, m, earlier}[random.IntN(4)]
				ops[0].Drive = DriveID(random.IntN(len(m.Drives)))
				ops[0].Space = []fabric.Space{fabric.Fast, fabric.Fast, fabric.Fast, fabric.Scratch}[random.IntN(4)]
				s.enlist(under, ops)
				sent = append(sent, sending{&ops[0], under, len(inquiries)})
			default:
				x, outcome := sent[i], outcomes[random.IntN(len(outcomes))]
				sent = slices.Delete(sent, i, i+1)
				x.End(outcome)
				if d := m.Drives[x.Drive]; fabric.IsAnswer(outcome) && x.under == m && x.Space != fabric.Scratch && !d.Draining {
					vouchers[d.Enclosure] = max(vouchers[d.Enclosure], x.begun)
				}
			}
			vouchedFor := slices.Sorted(slices.Values(vouchers[:]))[len(vouchers)-rollCallSize]
			if slices.ContainsFunc(inquiries[vouchedFor:], func(in *inquiry) bool { return len(in.events) > 0 }) {
				t.Fatalf("seed %d: an inquiry has been confirmed, although the enclosures vouch only for %v", seed, vouchers)
			}
		}
		confirmed += len(inquiries) - len(r.waiting)
	}
	if confirmed == 0 {
		t.Error("no Op has ever counted")
	}
}
