package arrival

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// longestBackOff is the most that TCP waits between two retransmissions.
	longestBackOff = 2 * time.Minute
	// recountAfter is how soon after new bytes a connection's packets are counted. Its client
	// repeats itself at least once more between then and doubtAfter.
	recountAfter = 250 * time.Millisecond
)

// A backOff bounds when a client next sends a packet that was lost.
//
// TCP doubles its wait at each try, and starts afresh only once one has been acknowledged. A lull
// between two faults does not end that, unless a try happens to fall into it. So the wait goes by
// the age of the oldest byte that can be missing, and not by how long the last fault was:
//
//	0 s    A cut begins. A PUT is lost, and so are its tries up to that at 3.3 s.
//	3.8 s  The cut ends, and keep-alives are answered again.
//	4.4 s  A second cut begins, and swallows the try at 6.6 s.
//	7 s    It ends. The next try comes at 13 s.
//
// A client that has backed off sends one packet, and the next only once it has our acknowledgement.
// So the first delivery after a fault proves nothing, but the second shows that the wait is over.
type backOff struct {
	oldest, lossEnded time.Time
	until             time.Time
	awaited           int // deliveries
	// isLinkFaulty says that the loss was seen, and not just supposed after a stop.
	isLinkFaulty bool
}

// sawLoss records that packets were lost until ended, and that none of those is older than oldest.
// It may be told of one loss many times.
func (b *backOff) sawLoss(oldest, ended time.Time) {
	if !ended.After(b.lossEnded) {
		return
	}
	if ended.After(b.until) {
		b.isLinkFaulty = false
	}
	b.oldest, b.lossEnded = oldest, ended
	b.awaited = 2
	b.awaitTryAfter(ended)
}

func (b *backOff) awaitTryAfter(failed time.Time) {
	b.until = later(b.until, failed.Add(backOffAfter(failed.Sub(b.oldest))))
}

// backOffAfter bounds the wait for the next try of a packet that is so old.
func backOffAfter(age time.Duration) time.Duration {
	age = min(age, longestBackOff)
	// Linux's timers may be late by an eighth.
	return age + max(firstRetransmission, firstRetransmission/2+age/8)
}

// sawDelivery records that bytes were read at t, from a socket that had been empty at emptyAt.
func (b *backOff) sawDelivery(emptyAt, t time.Time) {
	if b.awaited == 0 || emptyAt.Before(b.lossEnded) || t.After(b.until) {
		return
	}
	b.awaited--
	if b.awaited == 0 {
		b.until = earlier(b.until, t.Add(firstRetransmission))
	} else if b.isLinkFaulty {
		b.awaitTryAfter(t) // Our acknowledgement may be lost, in a cut that is too brief to be noticed.
	}
}

// repeats finds a client that sends the same bytes again and again, since it does not hear our
// acknowledgements. Its later requests wait in its socket, as they do in a cut both ways. But the
// kernel takes each repetition for a sign of life, and sends no keep-alive that could be missed.
type repeats struct {
	// These are the kernel's counts at the last look.
	received, acknowledged uint64
	packets                uint32

	isFound bool
}

// look notes whether packets with data have come since the last look, while no byte has got through
// either way. Those count only if isSuspect: a full socket drops new bytes, and the keep-alives
// that some clients send after a long silence repeat one byte.
func (r *repeats) look(info *unix.TCPInfo, isSuspect bool) {
	if info.Bytes_received != r.received || info.Bytes_acked != r.acknowledged {
		r.isFound = false
	} else if info.Data_segs_in != r.packets && isSuspect {
		r.isFound = true
	}
	r.received, r.acknowledged, r.packets = info.Bytes_received, info.Bytes_acked, info.Data_segs_in
}

// take reports a repetition once.
func (r *repeats) take() (isFound bool) {
	isFound, r.isFound = r.isFound, false
	return isFound
}
