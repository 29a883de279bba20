package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shoal/internal/pace"
)

const (
	witnessCount = 7
	// Any two quorums share three witnesses, so two may have forgotten.
	quorum = 5

	// A proposal may stand unfinished for a while before others step in: see rival.
	patience    = 60 * time.Millisecond
	maxPatience = 20 * time.Second
	// proposalTrips is about how many round trips a proposal may take.
	proposalTrips = 8
	// inductionTime is how long a proposer waits for a new witness.
	inductionTime = time.Second
)

// ErrNoQuorum means that too few witnesses answer, or remember.
var ErrNoQuorum = fmt.Errorf("fewer than %d of the map's %d witnesses are intact and in reach", quorum, witnessCount)

var errBlank = errors.New("witness has forgotten the map")

// A register is one front-end's access to the chosen maps.
//
// Invariant: each epoch has one chosen map, made from the chosen map of the
// epoch before. Each epoch is one instance of Paxos among the witnesses of the
// epoch before, its electorate. A witness keeps only its latest instance, and
// refuses earlier ones. A proposer
//
//  1. gets a promise from a quorum of the electorate, and gives up its own map
//     for one that any of them has accepted for that epoch;
//  2. has the map accepted by a quorum of the electorate, and by a quorum of the
//     map's own witnesses, which must be able to carry on without the others;
//  3. marks it chosen on every witness, and only now rewrites the blank ones.
//
// The mark lets a reader trust a single header, and so keep out of the
// proposers' way; a quorum of headers shows that there is nothing later.
//
// A blank witness is never simply given the current map. It may have forgotten
// a promise about the next one, and repairs one after another would then add up
// to more than two such witnesses. A new epoch makes those promises moot.
type register struct {
	links *links
	rng   *rng
	// learn is told of each newer chosen map, perhaps out of order.
	learn func(*Map)

	mu     sync.Mutex
	guide  *Map   // says where the witnesses are
	chosen uint64 // guide's epoch, or 0 if guide is not known to be chosen
	round  uint64 // the highest seen
	// rotten holds the headers whose bodies were found damaged.
	rotten map[DriveID]header
	// guideHeader describes the body in which guide was chosen.
	guideHeader header
}

// newRegister starts from any map that some witness has accepted.
func newRegister(l *links, random *rng, hint *Map, learn func(*Map)) *register {
	return &register{links: l, rng: random, learn: learn, guide: hint, rotten: make(map[DriveID]header)}
}

// An edit returns the map after a chosen map, or nil to leave it be. It may
// be called many times, and must recognise its own work: a proposal that seemed
// to fail may have been finished by another front-end.
type edit func(base *Map) (*Map, error)

// change applies an edit to the latest map, and returns the outcome. It tries
// until ctx ends, or the edit fails. A nil edit only reads.
func (r *register) change(ctx context.Context, apply edit) (*Map, error) {
	var rival rival
	var failure error
	for attempt := 0; ; attempt++ {
		asked := time.Now()
		v, err := r.look(ctx)
		var next *Map
		switch {
		case err != nil:
		case apply == nil && v.chosen != nil:
			return v.chosen, nil
		case rival.alive(v, time.Since(asked)):
			err = errContended
		case v.chosen == nil:
			if next, err = r.fetch(v.guide, v.headers); err == nil {
				_, err = r.propose(ctx, next, v.headers)
			}
			if err == nil {
				continue
			}
		default:
			if next, err = apply(v.chosen); err != nil || next == nil {
				return v.chosen, err
			}
			_ = r.induct(ctx, v.chosen, next) // the audit repairs a witness that stays blank
			var won *Map
			if won, err = r.propose(ctx, next, v.headers); won == next || errors.Is(err, errTooLarge) {
				return won, err
			}
			proposalsLost.Inc()
		}
		if errors.Is(err, ErrFormatVersion) || errors.Is(err, errOtherHistory) {
			return nil, err
		}
		// An attempt that was cut short says nothing of why the earlier ones failed.
		if ctx.Err() == nil {
			failure = err
		}
		if cause := pace.Sleep(ctx, r.rng.backoff(attempt)); cause != nil {
			if failure == nil {
				return nil, cause
			}
			return nil, fmt.Errorf("%w: %w", cause, failure)
		}
	}
}

// A rival is another front-end's unfinished proposal.
//
// If a slow witness is in every quorum, a proposal outlasts any fixed patience, and proposers
// outbid each other for ever. So patience follows the time that a look takes. A look shows
// nothing of slow syncs, so patience also doubles with each round that is outbid.
type rival struct {
	epoch, round uint64
	seen         time.Time     // first
	quickestLook time.Duration // since then
	outbid       int           // rounds, in this epoch
}

// alive reports whether v, which took so long to get, shows a proposal that deserves more time.
func (r *rival) alive(v view, took time.Duration) bool {
	if v.guide.Epoch != r.epoch {
		*r = rival{epoch: v.guide.Epoch}
	}
	if v.unfinished != r.round {
		r.outbid += bit(r.round != 0 && v.unfinished > r.round)
		r.round, r.seen, r.quickestLook = v.unfinished, time.Now(), took
	}
	r.quickestLook = min(r.quickestLook, took)
	allowed := max(patience<<min(r.outbid, 16), proposalTrips*r.quickestLook)
	return r.round != 0 && time.Since(r.seen) < min(allowed, maxPatience)
}

// A view is what a quorum of headers shows.
type view struct {
	guide   *Map
	headers map[DriveID]header
	// chosen is the latest map, or nil if a later one is half accepted.
	chosen *Map
	// unfinished is the round of a proposal under way, or 0.
	unfinished uint64
}

// look follows the chosen maps to the latest.
func (r *register) look(ctx context.Context) (view, error) {
	for {
		r.mu.Lock()
		guide, known, guideHeader := r.guide, r.chosen, r.guideHeader
		r.mu.Unlock()

		headers, err := r.ask(ctx, guide, guide.Witnesses, func(p port, _ DriveID) (header, error) {
			return p.readHeader()
		}, nil, guide.Witnesses)
		_, best := top(headers)
		if best.chosen && best.epoch > known {
			m, err := r.fetch(guide, headers)
			if err == nil {
				err = r.links.checkOneHistory(guide, m, headers)
			}
			if err == nil && known != 0 && m.contradicts(guide) {
				err = errOtherHistory
			}
			if err != nil {
				return view{}, err
			}
			r.record(m, best)
			if !slices.Equal(m.Witnesses, guide.Witnesses) {
				continue
			}
			guide, known, guideHeader = m, m.Epoch, best
		}
		switch {
		case err != nil:
			return view{}, err
		case best.epoch < known:
			return view{}, fmt.Errorf("%w: they have gone back from epoch %d to %d", ErrNoQuorum, known, best.epoch)
		}
		v := view{guide: guide, headers: headers}
		if best.epoch == known {
			if !best.sameBody(guideHeader) {
				if err := r.checkSameMap(guide, headers); err != nil {
					return view{}, err
				}
			}
			// After a pause, guide may be of a history that only a few witnesses still hold.
			if err := r.links.checkOneHistory(guide, guide, headers); err != nil {
				return view{}, err
			}
			v.chosen = guide
		}
		for _, h := range headers {
			if h.epoch > known || h.epoch == known && h.promised.round > h.round {
				v.unfinished = max(v.unfinished, h.promised.round)
			}
		}
		return v, nil
	}
}

// propose runs one round of Paxos for m's epoch, and returns the map chosen.
// seen holds guesses at the witnesses' headers.
func (r *register) propose(ctx context.Context, m *Map, seen map[DriveID]header) (*Map, error) {
	r.mu.Lock()
	r.round++
	b := ballot{r.round, rand.Uint64()}
	r.mu.Unlock()

	prepare := promise(b, m.Epoch)
	promises, err := r.vote(ctx, m, m.electorate(), seen, func(DriveID) rule { return prepare }, m.electorate())
	if err != nil {
		return nil, err
	}
	if _, best := top(promises); best.epoch == m.Epoch {
		if m, err = r.fetch(m, promises); err != nil {
			return nil, err
		}
	}
	body, err := encodeMap(m)
	if err != nil {
		return nil, err
	}
	proposal := accepting(b, m.Epoch, body)
	everyone := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.electorate(), m.Witnesses))))

	accepted, err := r.vote(ctx, m, everyone, promises, func(id DriveID) rule {
		return accept(proposal, body, !slices.Contains(m.electorate(), id))
	}, m.electorate(), m.Witnesses)
	if err != nil {
		return nil, err
	}
	epochsChosen.Inc()

	// The map is chosen, marked or not. Without the mark, the next reader repeats the round.
	mark := func(DriveID) rule { return commit(proposal, body) }
	_, err = r.send(ctx, m, m.Witnesses, accepted, mark, m.Witnesses)
	// A witness that leaves is marked last. If it alone had the mark, readers would not
	// see that, and it would refuse them the vote that they need to repeat the round.
	if leaving := except(m.electorate(), m.Witnesses); err == nil && len(leaving) > 0 {
		go r.send(ctx, m, leaving, accepted, mark)
	}
	r.record(m, proposal)
	return m, nil
}

func except(drives, others []DriveID) []DriveID {
	return slices.DeleteFunc(slices.Clone(drives), func(id DriveID) bool { return slices.Contains(others, id) })
}

// induct gives base to the drive that the next map m makes a witness, if there is one.
// Quorums may accept m without that drive, and the proposer may then die. Were the
// drive still blank, it would count as a witness that has forgotten, and two faults
// would leave no quorum. It has made no promise, so a copy is safe.
//
// A drive that does not answer is a fault in itself, and must not hold up the map for
// long. The wait for it comes before the first phase: with a promise in hand, it would
// outlast the rivals' patience, and they would all displace each other for ever.
// Whoever finishes another's proposal need not wait, since its author has done this.
func (r *register) induct(ctx context.Context, base, m *Map) error {
	newcomers := except(m.Witnesses, m.electorate())
	if len(newcomers) == 0 {
		return nil
	}
	body, err := encodeMap(base)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, inductionTime)
	defer cancel()
	copyOfBase := commit(accepting(ballot{}, base.Epoch, body), body)
	_, err = gather(ctx, newcomers, func(id DriveID) (header, error) {
		p := r.links.port(m, id)
		h, err := p.readHeader()
		if err != nil {
			return h, err
		}
		return p.update(h, copyOfBase)
	}, nil)
	return err
}

// catchUp gives the chosen map m to a witness that is late with it, as its proposer would have done if that
// had not stopped at a quorum. The header late must not be blank. It takes no epoch, since the witness keeps its promise,
// and has the same vote as before. An old disk is no sounder for this: it is the epoch which records its restart that mends it.
func (r *register) catchUp(ctx context.Context, m *Map, id DriveID, late header) error {
	ctx, cancel := context.WithTimeout(ctx, auditInterval)
	defer cancel()
	// After a rollback the witness may be of another history. A look that follows the reading of its header shows that.
	if latest, err := r.change(ctx, nil); err != nil || latest.Epoch != m.Epoch {
		return err
	}
	body, err := encodeMap(m)
	if err != nil {
		return err
	}
	copyOfMap := commit(accepting(ballot{}, m.Epoch, body), body)
	_, err = r.links.port(m, id).update(late, func(h header) (header, []byte, error) {
		if h.raw != late.raw {
			return h, nil, errContended
		}
		return copyOfMap(h)
	})
	return err
}

// promise is Paxos's first phase.
func promise(b ballot, epoch uint64) rule {
	return func(h header) (header, []byte, error) {
		switch {
		case h.blank:
			return h, nil, errBlank
		case h.past(epoch), h.promised.round >= b.round && h.promised != b:
			return h, nil, errContended
		}
		h.promised = b
		return h, nil, nil
	}
}

// accept is the second. A newcomer may be blank, having had nothing to forget.
func accept(proposal header, body []byte, newcomer bool) rule {
	return func(h header) (header, []byte, error) {
		switch {
		case h.blank && !newcomer:
			return h, nil, errBlank
		case h.past(proposal.epoch), h.promised.round > proposal.round:
			return h, nil, errContended
		}
		return proposal, body, nil
	}
}

// commit marks a map as chosen, and gives it to a witness that lacks it.
func commit(proposal header, body []byte) rule {
	return func(h header) (header, []byte, error) {
		if h.past(proposal.epoch) {
			return h, nil, nil
		}
		next := proposal
		next.chosen = true
		if h.promised.round > next.round {
			next.promised, next.round = h.promised, h.promised.round
		}
		if h.round == proposal.round && h.sameBody(proposal) {
			return next, nil, nil
		}
		return next, body, nil
	}
}

// past reports whether the witness knows that an epoch has been decided.
func (h header) past(epoch uint64) bool { return h.epoch > epoch || h.epoch == epoch && h.chosen }

// send applies a rule at each of the given witnesses, until a quorum of each of
// the sets has obeyed.
func (r *register) send(ctx context.Context, m *Map, to []DriveID, seen map[DriveID]header, ruleFor func(DriveID) rule, sets ...[]DriveID) (map[DriveID]header, error) {
	return r.ask(ctx, m, to, func(p port, id DriveID) (header, error) { return r.apply(p, id, seen, ruleFor(id)) }, nil, sets...)
}

// vote is send for the two phases that choose m, in which a copy of an enclosure must
// not pass for the original: see register_copies.go.
func (r *register) vote(ctx context.Context, m *Map, to []DriveID, seen map[DriveID]header, ruleFor func(DriveID) rule, sets ...[]DriveID) (map[DriveID]header, error) {
	poll := &poll{m: m, links: r.links}
	return r.ask(ctx, m, to, func(p port, id DriveID) (header, error) {
		return poll.ask(id, func() (header, error) { return r.apply(p, id, seen, ruleFor(id)) })
	}, poll.check, sets...)
}

// apply applies a rule at one witness.
func (r *register) apply(p port, id DriveID, seen map[DriveID]header, rule rule) (h header, err error) {
	h, ok := seen[id]
	if !ok {
		if h, err = p.readHeader(); err != nil {
			return h, err
		}
	}
	return p.update(h, func(h header) (header, []byte, error) { return rule(r.judge(id, h)) })
}

// ask gathers headers until those that are not blank make a quorum of each set, and check,
// unless it is nil, has nothing against them.
func (r *register) ask(ctx context.Context, m *Map, to []DriveID, question func(port, DriveID) (header, error),
	check func(map[DriveID]header) error, sets ...[]DriveID) (map[DriveID]header, error) {
	areQuorums := func(headers map[DriveID]header) bool {
		return !slices.ContainsFunc(sets, func(set []DriveID) bool { return votes(set, headers) < quorum })
	}
	enough := func(headers map[DriveID]header) bool {
		return areQuorums(headers) && (check == nil || check(headers) == nil)
	}
	headers, err := gather(ctx, to, func(id DriveID) (header, error) {
		h, err := question(r.links.port(m, id), id)
		return r.judge(id, h), err
	}, enough)
	switch {
	case enough(headers):
		return headers, nil
	case errors.Is(err, errContended), ctx.Err() != nil:
		return headers, cmp.Or(err, context.Cause(ctx))
	case areQuorums(headers):
		return headers, check(headers)
	}
	return headers, fmt.Errorf("%w: %w", ErrNoQuorum, cmp.Or(err, errBlank))
}

func votes(set []DriveID, headers map[DriveID]header) (n int) {
	for _, id := range set {
		if h, ok := headers[id]; ok && !h.blank {
			n++
		}
	}
	return n
}

// judge notes a header's round, and makes it blank if its body is known to be rotten, or it is superseded.
func (r *register) judge(id DriveID, h header) header {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.round = max(r.round, h.promised.round)
	if bad, ok := r.rotten[id]; ok && bad.sameBody(h) && bad.round == h.round {
		return header{raw: h.raw, blank: true}
	}
	if r.chosen != 0 && r.guide.isSuperseded(id, h) {
		return header{raw: h.raw, blank: true}
	}
	return h
}

// fetch reads the map that the top header describes.
func (r *register) fetch(guide *Map, headers map[DriveID]header) (*Map, error) {
	id, h := top(headers)
	m, err := r.links.port(guide, id).readMap(h)
	if errors.Is(err, errRotten) {
		r.mu.Lock()
		r.rotten[id] = h
		r.mu.Unlock()
	}
	return m, err
}

// record takes note of a chosen map.
func (r *register) record(m *Map, h header) {
	r.learn(m) // first, so that whoever is given m knows that it has been learned
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Epoch > r.chosen {
		r.guide, r.chosen, r.guideHeader = m, m.Epoch, h
	}
}
