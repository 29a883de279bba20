package cell

// A swap is safe, however late it lands, because the header that it expects never
// comes back. Zeros are the exception: every copy starts as zeros, and a failing
// drive can turn it to zeros again. A late swap that expected zeros would then
// put an old version, or a rival that lost, on a member that is trusted. The same
// goes for a garbled header, which may be garbled in the same way twice.
//
// So a version is never written over such a header. Its writer first swaps in a
// reservation, which is a header with a random number and no contents:
//
//	0         8   12          13      20           24
//	| counter | 0 | takeovers | nonce | header sum |
//
//  1. A reservation says no more than zeros do, so one that lands late is harmless.
//  2. Only its maker builds on it, and only if it was sent just once. It then cannot
//     come back either. Anybody else must replace it with a reservation of their own.
//  3. The maker may have been paused before its reservation landed. So only after
//     that does it make sure that the version which it means to write is current.
//  4. Its counter is above any that the member can have forgotten, and the version
//     counts on from there. So that version outranks whatever an older image of the
//     drive may bring back.
//
// A reservation also makes a sparse drive find room for the page. That must come
// first, because an update that one member has taken cannot be refused by the others.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const (
	// reservationGrace is how long a reservation is left to its maker, who needs two
	// more round trips. It doubles each time that the reservation is taken over, so that
	// rivals cannot keep each other from finishing, however slow the drives are.
	reservationGrace  = 5 * time.Millisecond
	maxGraceDoublings = 9
	// largestStep bounds the leap of a counter, of which receipts hold only 32 bits.
	largestStep = 1 << 24
)

// isReservation relies on configurations being numbered from 1. The header must be intact.
func (h *header) isReservation() bool { return h.config() == 0 && !h.blank() }

// takeovers counts the reservations that this one has replaced, up to maxGraceDoublings.
func (h *header) takeovers() uint8 { return h[12] }

// nonce is that of a reservation.
func (h *header) nonce() uint64 { return binary.LittleEndian.Uint64(h[12:]) >> 8 }

func (s *Store) newReservation(g group, counter uint64, takeovers uint8) *header {
	h := new(header)
	binary.LittleEndian.PutUint64(h[0:], counter)
	binary.LittleEndian.PutUint64(h[12:], s.nonce()<<8|uint64(takeovers))
	binary.LittleEndian.PutUint32(h[20:], h.sum(g.m.ID, g.addr))
	return h
}

// reserve swaps a new reservation into each replica that wanted selects, and records
// that in the replica. It returns errRaced unless the caller may build on all of them.
func (s *Store) reserve(g group, replicas []replica, reservation *header, wanted func(replica) bool) error {
	reservationsTotal.Inc()
	// The second patch touches the page's other block of 4 KiB, so that it has room too.
	// The third does that for the mark.
	patches := []fabric.Patch{{Data: reservation[:]}, {Offset: Size / 2, Data: blankImage[:1]}, g.roomForMark()}
	var ops []cluster.Op
	for i, r := range replicas {
		if wanted(r) {
			ops = append(ops, g.swap(i, &r.stored, patches, nil))
			replicas[i] = replica{stored: *reservation, image: blankImage}
		}
	}
	s.session.Do(g.m, ops)
	var outcome error
	var full []cluster.DriveID
	for _, op := range ops {
		switch {
		case errors.Is(op.Err, fabric.ErrNoSpace):
			full = append(full, op.Drive)
		case op.Err != nil && op.Err != fabric.ErrMismatch:
			return op.Err
		case op.Err != nil || op.Resent:
			outcome = errRaced
		}
	}
	if full != nil {
		return &refusal{drives: full, othersReserved: outcome == nil}
	}
	return outcome
}

// A refusal is fabric.ErrNoSpace from some of the members that were to be reserved.
type refusal struct {
	drives []cluster.DriveID
	// othersReserved says that the caller may build on the rest.
	othersReserved bool
}

func (r *refusal) Error() string { return fmt.Sprintf("drives %v: %v", r.drives, r.Unwrap()) }
func (r *refusal) Unwrap() error { return fabric.ErrNoSpace }

// reserveEmpty reserves every member that a survey found without a version.
func (s *Store) reserveEmpty(g group, replicas []replica) error {
	if !slices.ContainsFunc(replicas, replica.lacksVersion) {
		return nil
	}
	counter := aboveForgotten(replicas)
	var takeovers uint8
	var zeroed []cluster.DriveID
	for i, r := range replicas {
		if r.reserved() {
			takeovers = max(takeovers, min(r.stored.takeovers()+1, maxGraceDoublings))
		}
		if r.untouched() && g.Members[i].State == cluster.Full && slices.ContainsFunc(replicas, replica.hasVersion) {
			zeroed = append(zeroed, g.Members[i].Drive)
		}
	}
	if takeovers > 0 {
		// The other reservations may be from a first write that found no room on some
		// member. While that lasts, nothing is gained by waiting and taking them over.
		if neverWritten(replicas) && slices.ContainsFunc(replicas, replica.untouched) {
			if err := s.reserve(g, replicas, s.newReservation(g, 0, 0), replica.untouched); err != nil {
				return err
			}
		}
		s.giveGrace(g, replicas, takeovers)
	}
	if err := s.reserve(g, replicas, s.newReservation(g, counter, takeovers), replica.lacksVersion); err != nil {
		return err
	}
	// The survey may have read these members before a first write, and the others after
	// it. But they were still zeros just now, so their drives have lost the page.
	for _, drive := range zeroed {
		s.session.ReportRot(g.m, drive)
	}
	return nil
}

// giveGrace leaves the replicas' reservations to their makers for a while, unless the session has done so already.
// A grace may outlast the epoch, and the attempt then fails. If the next one waited again, none might ever end.
func (s *Store) giveGrace(g group, replicas []replica, takeovers uint8) {
	var nonces uint64
	for _, r := range replicas {
		if r.reserved() {
			nonces += r.stored.nonce()
		}
	}
	outwaited := &s.outwaited[g.addr.hash()>>(64-outwaitedBits)]
	if outwaited.Load() == nonces {
		return
	}
	grace := reservationGrace << (takeovers - 1)
	time.Sleep(grace + time.Duration(s.session.Random()%uint64(grace)))
	outwaited.Store(nonces)
}

// aboveForgotten returns a counter above any that a member without a version can have
// granted in this configuration. It may have granted an update, or the bids of menders
// that died, each above the last. Those menders saw fewer members without a version,
// or else left a reservation that is still to be seen. So the step is 256 times as
// large for each such member, which clears a run of over a hundred dead menders.
func aboveForgotten(replicas []replica) uint64 {
	step := uint64(1)
	for _, r := range replicas {
		if r.lacksVersion() {
			step = min(step<<8, largestStep)
		}
	}
	return highestCounter(replicas) + step
}

// reserveNew reserves a cell whose copies are all zeros, and returns the base for
// its first version. It returns errRaced if they are not.
func (s *Store) reserveNew(g group) (*image, error) {
	if g.Short() {
		return nil, errShort
	}
	replicas := make([]replica, len(g.Members))
	if err := s.reserve(g, replicas, s.newReservation(g, 0, 0), replica.untouched); err != nil {
		return nil, fullIfNoSpace(err)
	}
	if err := s.confirmUnwritten(g); err != nil {
		return nil, err
	}
	base := new(image)
	*base.header() = replicas[0].stored
	return base, nil
}

// baseFor returns what a swap from page must expect. That is page itself, unless
// it is blank.
func (s *Store) baseFor(g group, page *image) (*image, error) {
	if page.header().blank() {
		return s.reserveNew(g)
	}
	return page, nil
}

func fullIfNoSpace(err error) error {
	if errors.Is(err, fabric.ErrNoSpace) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// expectBlank readies a cell that has probably never been written for an update.
// If it has not, reserving it is as good as a read, which the update is spared.
func (s *Store) expectBlank(ctx context.Context, a Addr) error {
	if hint := s.Hint(a); hint != nil && !hint.image.header().blank() {
		return nil
	}
	_, err := s.retryIn(ctx, a, func(g group) (*Page, error) {
		base, err := s.reserveNew(g)
		if errors.Is(err, errRaced) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		return s.remember(g, base, nil), nil
	})
	return err
}
