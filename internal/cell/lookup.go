package cell

// A lookup is a quick read that may ask just one member. It returns that member's version if
//
//  1. there is proof that the version has been complete in the group's present configuration, and
//  2. the map is confirmed to be still in force: see cluster.Session.Ask.
//
// Every later version would have had to replace it on that member in order to be complete, and a drive
// shows no version that it has replaced. A restart, which could bring one back, ends the configuration.
//
// The session's own hint is such a proof. So is a note, which whoever had a proof has left with the member: see notes.go.
// Without one the lookup asks the other members, and is then an ordinary read. That needs no confirmation.

import (
	"errors"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// A lookup implements cluster.Question.
type lookup struct {
	group
	hint *Page
	// isWarm says that the hint is a proof.
	isWarm, isHard bool
	asked          int // members
	ops            [maxMembers]*cluster.Op
	// replicas are valid for the members that have answered.
	replicas    [maxMembers]replica
	hasAnswered [maxMembers]bool
	// hasProof says that a member's version had one. proven is such a version, if its page is at hand too.
	hasProof bool
	proven   *image
	failure  error
}

// mayLookUp reports whether lookups can serve the quick reads of a group.
func (s *Store) mayLookUp(g group) bool { return s.session.MayAsk() && !g.Short() }

func (s *Store) newLookup(g group) *lookup {
	readsTotal.Inc()
	l := &lookup{group: g, hint: s.Hint(g.addr)}
	l.isWarm = l.hint != nil && l.hint.config == g.Config && l.hint.image.isVersion()
	l.isHard = s.notes.areUnlikely(l)
	return l
}

// lookUp makes one attempt.
func (s *Store) lookUp(g group) (*Page, error) {
	l := s.newLookup(g)
	return s.concludeLookup(l, s.session.Ask(g.m, []cluster.Question{l}))
}

func (l *lookup) Members() []cluster.Member { return l.Group.Members }
func (l *lookup) IsHard() bool              { return l.isHard }

func (l *lookup) Prepare(member int) *cluster.Op {
	isFirst := l.asked == 0
	l.asked++
	// Under contention the first member is ahead, so its page may not be the one that is needed.
	hasPage := slices.ContainsFunc(l.replicas[1:], func(r replica) bool { return r.image != nil })
	var into []byte
	if isFirst || !l.isHard && !hasPage {
		into = spareImages.Get().(*image)[:]
	} else {
		into = new(header)[:]
	}
	var op cluster.Op
	switch {
	case l.isWarm:
		op = l.ask(member, l.hint.image.header(), into)
	case isFirst && l.hint != nil:
		op = l.swap(member, l.hint.image.header(), nil, into)
	default:
		op = l.ask(member, nil, into)
	}
	l.ops[member] = &op
	return &op
}

// ask returns a fabric.Lookup, which notes the given version. That is nil, or has been complete in g's configuration.
func (g group) ask(member int, complete *header, into []byte) cluster.Op {
	op := g.read(member, into)
	op.Verb, op.Note = fabric.Lookup, g.Config
	if complete != nil {
		op.Compare = fabric.Patch{Offset: op.Offset, Data: complete[:]}
	}
	return op
}

func (l *lookup) Take(member int) (isAnswered bool) {
	op, r := l.ops[member], &l.replicas[member]
	switch {
	case !fabric.IsAnswer(op.Err):
		if l.failure == nil || errors.Is(op.Err, fabric.ErrStaleEpoch) {
			l.failure = op.Err
		}
		return l.isAnswered()
	case op.Err == nil:
		*r = l.inspectHeader(l.hint.image.header())
		if len(op.Into) == Size {
			spareImages.Put((*image)(op.Into))
		}
	case len(op.Into) == Size:
		*r = l.inspect((*image)(op.Into))
	default:
		*r = l.inspectHeader((*header)(op.Into))
	}
	l.hasAnswered[member] = true
	l.shareImages()
	for i, r := range l.replicas {
		if l.hasAnswered[i] && r.hasVersion() && l.ops[i].Verb == fabric.Lookup && l.ops[i].Err != fabric.ErrUnnoted {
			l.hasProof = true
			if r.image != nil {
				l.proven = r.image
			}
		}
	}
	return l.isAnswered()
}

// isAnswered is false once rot has been seen, which takes all the members to mend.
func (l *lookup) isAnswered() bool {
	return l.proven != nil && !slices.ContainsFunc(l.replicas[:], func(r replica) bool { return r.rotten })
}

// shareImages gives the sound replicas of one version the same image: the hint's, or any that has been read.
func (l *lookup) shareImages() {
	for i := range l.replicas {
		if image := l.replicas[i].image; image.isVersion() {
			adopt(l.replicas[:], image)
		}
	}
	if l.hint != nil && l.hint.image.isVersion() {
		adopt(l.replicas[:], l.hint.image)
	}
}

// concludeLookup finishes a lookup that has been asked.
func (s *Store) concludeLookup(l *lookup, isConfirmed bool) (*Page, error) {
	members := len(l.Members())
	switch {
	case l.isAnswered() && isConfirmed:
		oneCopyTotal.Inc()
		s.notes.learn(l)
		return s.remember(l.group, l.proven, l.hint), nil
	case !slices.Contains(l.hasAnswered[:members], false):
		s.notes.learn(l)
		page, err := s.choose(l.group, quick, l.replicas[:members], l.hint)
		// A page that keeps changing would have lost its note before the next reader came.
		if err == nil && !l.hasProof && !(l.isWarm && l.isHard) {
			s.noteNow(l.addr, page)
		}
		return page, err
	case errors.Is(l.failure, fabric.ErrInvalid): // from an enclosure of an earlier release
		return s.read(l.group, quick, nil)
	case l.failure == nil: // It was another Op of the inquiry that met a later map.
		return nil, fabric.ErrStaleEpoch
	}
	return nil, l.failure
}
