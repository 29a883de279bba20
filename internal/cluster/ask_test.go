package cluster

import (
	"math/rand/v2"
	"testing"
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
