package txn

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/codec"
	"shoal/internal/pace"
)

// A request that takes longer than the time between its rivals is overtaken at every try. It may
// not replace what they have written, so it can get through only if they wait for it.
//
// So a request that is overtaken twice in a row writes a head start into the record on which it
// lost. Any other request then changes that record only once it is as old as the head start's lead,
// which is twice the time that the loser took. Whenever the loser's next copy comes, it can thus
// commit before all who arrive after it. That commit ends the head start.
//
// A record has one head start at a time, which goes to whoever has been trying for longest.
// It is no lock: only the order of commits rests on it, and rivals go on while the loser's
// client backs off, or if it never comes back. They are only slower.
//
//	| party (8) | since | term's end - since | lead |
type headStart struct {
	party Party
	since micros // when the party's first copy arrived
	until micros // 0 for no head start
	lead  micros
}

// A Party is the same for a request and its repetitions. Requests that queue for each other
// must share one, or one could wait behind a rival that is waiting for it. 0 gets no head start.
type Party uint64

const (
	maxLead = 10 * time.Second
	// headStartTerm is longer than the 5 s for which a client may sleep before it repeats a request.
	headStartTerm = 6 * time.Second
	// A rival looks this often during the lead, to see whether the head start has ended.
	looksPerLead = 8

	// A defeat is remembered for longer than the 20 s for which an S3 SDK may back off.
	defeatMemory = 30 * time.Second
	maxDefeats   = 4096

	maxHeadStartSize = 8 + 3*9
)

func (h headStart) append(w codec.Writer) codec.Writer {
	return w.Word(uint64(h.party)).Int(int64(h.since)).Int(int64(h.until - h.since)).Int(int64(h.lead))
}

func readHeadStart(r *codec.Reader) headStart {
	h := headStart{party: Party(r.Word()), since: micros(r.Int())}
	h.until = h.since + micros(r.Int())
	h.lead = micros(r.Int())
	return h
}

// runsAt is false too of a head start from before the clocks were put back.
func (h headStart) runsAt(now time.Time) bool {
	left := h.until.time().Sub(now)
	return 0 < left && left <= headStartTerm+maxLead+worstClockError
}

// A defeat is the last refusal of a party's request for a later stamp.
type defeat struct {
	since micros // when its first copy arrived
	at    micros
	took  time.Duration
}

// defeats are those that a session has dealt, and that no success has followed.
type defeats struct {
	mu      sync.RWMutex
	byParty map[Party]defeat
}

// before returns the defeat of the request that r repeats, or the zero defeat.
func (all *defeats) before(r *Request) defeat {
	all.mu.RLock()
	defer all.mu.RUnlock()
	d := all.byParty[r.party]
	// A copy that looks as old as the last would gain nothing by a head start.
	if since := r.Cutoff().Sub(d.at.time()); since < -d.took/2 || since > defeatMemory {
		return defeat{}
	}
	return d
}

func (all *defeats) note(p Party, d defeat) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byParty == nil || len(all.byParty) >= maxDefeats {
		all.byParty = map[Party]defeat{}
	}
	all.byParty[p] = d
}

func (all *defeats) has(p Party) bool {
	all.mu.RLock()
	defer all.mu.RUnlock()
	_, has := all.byParty[p]
	return has
}

func (all *defeats) forget(p Party) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byParty, p)
}

// A contender is what a request needs in order to gain a head start, or to heed one.
type contender struct {
	party             Party
	isAnswered        bool
	ignoresHeadStarts bool
	previous          defeat
	// lostOn is the key of the first record on which it was overtaken.
	lostOn    atomic.Pointer[[]byte]
	isCounted atomic.Bool
	// heldBackFor is the time.Duration for which it has waited for others' head starts.
	heldBackFor atomic.Int64
}

func (c *contender) loseOn(key []byte) {
	if key != nil && c.lostOn.Load() == nil {
		c.lostOn.Store(new(bytes.Clone(key)))
	}
}

// noteDefeat follows the refusal of r, and gives its party a head start if that is due.
func (r *Request) noteDefeat(ctx context.Context) {
	if r == nil || r.party == 0 || r.lostOn.Load() == nil || r.isCounted.Swap(true) {
		return
	}
	now := r.db.Now()
	d := defeat{since: r.cutoff, at: toMicros(now), took: now.Sub(r.Cutoff()) - time.Duration(r.heldBackFor.Load())}
	isRepetition := r.previous != defeat{}
	if isRepetition {
		d.since = r.previous.since
	}
	r.db.defeats.note(r.party, d)
	if !isRepetition {
		return
	}
	// The quicker copy counts, since a fault may have held the other.
	lead := min(2*min(d.took, r.previous.took), maxLead)
	h := headStart{party: r.party, since: d.since, until: toMicros(now.Add(headStartTerm + lead)), lead: micros(lead.Microseconds())}
	// A failure costs the next copy only its head start.
	_ = r.db.Run(WithoutRequest(ctx), func(tx *Tx) error {
		key := *r.lostOn.Load()
		tx.Rewrite(key, func(old []byte) ([]byte, error) { return bytes.Clone(old), nil })
		tx.grants = h
		return nil
	})
}

// Concede refuses r, which cannot get on unless those who change a record wait for it. That counts as a
// defeat on that record. It returns nil if r is never refused, and otherwise ErrTooOld.
func (r *Request) Concede(ctx context.Context, key []byte) error {
	if !r.ages() {
		return nil
	}
	r.overtaken.Store(true)
	r.lostOn.Store(&key)
	r.noteDefeat(ctx)
	return ErrTooOld
}

// noteVictory follows a commit of r.
func (r *Request) noteVictory() {
	if r != nil && r.previous != (defeat{}) {
		r.db.defeats.forget(r.party)
	}
}

// nextHeadStart returns what becomes of a record's head start when the transaction writes the record.
func (tx *Tx) nextHeadStart(h headStart, changesValue bool) headStart {
	if h.until == 0 {
		return tx.grants
	}
	runs := h.runsAt(tx.db.Now())
	if tx.grants.until != 0 && (!runs || tx.grants.since <= h.since || tx.grants.party == h.party) {
		return tx.grants
	}
	isUsed := tx.request != nil && tx.request.party == h.party
	if changesValue && (isUsed || !runs) {
		return headStart{}
	}
	return h
}

// heldBack is the error of a batch that would stamp a record before another party's lead is over.
type heldBack struct{ key []byte }

func (*heldBack) Error() string { return "record has another request's head start" }

// IgnoreHeadStarts is for a request that waits for its rivals in some other way.
func (r *Request) IgnoreHeadStarts() { r.ignoresHeadStarts = true }

// HasHeadStart guesses whether some party has a head start on a record.
func (tx *Tx) HasHeadStart(key []byte) bool { return tx.peek(key).headStart.runsAt(tx.db.Now()) }

// waitFor returns how much longer a head start keeps r from its record.
func (r *Request) waitFor(h headStart) time.Duration {
	if h.until == 0 || !r.ages() || r.ignoresHeadStarts || h.party == r.party || r.overtaken.Load() {
		return 0
	}
	// A request first waits for the writes that its own session has answered.
	if r.isAnswered && r.db.defeats.has(h.party) {
		return 0
	}
	now := r.db.Now()
	if !h.runsAt(now) {
		return 0
	}
	return max((r.cutoff + h.lead).time().Sub(now), 0)
}

// awaitHeadStart returns once the record's head start holds the transaction back no longer.
func (tx *Tx) awaitHeadStart(key []byte) error {
	heldBackTotal.Inc()
	for {
		if err := tx.refresh([][]byte{key}); err != nil {
			return err
		}
		h := tx.peek(key).headStart
		wait := tx.request.waitFor(h)
		if wait == 0 {
			return tx.failure
		}
		pause := min(wait, time.Duration(h.lead)*time.Microsecond/looksPerLead)
		tx.request.heldBackFor.Add(int64(pause))
		if err := pace.Sleep(tx.ctx, pause); err != nil {
			return err
		}
	}
}
