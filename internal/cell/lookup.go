package cell

// A lookup is a quick read that may ask just one member. It returns that member's version if
//
//  1. there is proof that the version has been complete in the group's present configuration, and
//  2. the map is confirmed to be still in force: see cluster.Session.Ask.
//
// Every later version would have had to replace it on that member in order to be complete, and a drive
// shows no version that it has replaced. A restart, which could bring one back, ends the configuration.
//
// The session's own hint is such a proof. So is a note, which whoever had a proof has left with the members: see notes.go.
// A drive that has no place for notes is of an earlier release, may show a version that it has replaced, and is not believed alone.
// Without a proof the lookup asks the other members, and is then an ordinary read. That needs no confirmation.

import (
	"cmp"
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
	// ops read a member's page or its header, and then perhaps its note.
	ops [maxMembers][]cluster.Op
	// replicas are valid for the members that have answered.
	replicas    [maxMembers]replica
	hasAnswered [maxMembers]bool
	// hasProof says that a member's version had one. proven is such a version, if its page is at hand too.
	hasProof bool
	hasNote  bool // that proof was, or could have been, a note
	proven   *image
	failure  error
}

// mayLookUp reports whether lookups can serve the quick reads of a group.
func (s *Store) mayLookUp(g group) bool { return s.session.MayAsk(g.m) && !g.Short() }

// isProvenBy reports whether a hint, which may be nil, is of a version that was complete in the present configuration.
func (g group) isProvenBy(hint *Page) bool {
	return hint != nil && hint.config == g.Config && hint.image.isVersion()
}

func (s *Store) newLookup(g group) *lookup {
	readsTotal.Inc()
	l := &lookup{group: g, hint: s.Hint(g.addr)}
	l.isWarm = g.isProvenBy(l.hint)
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

func (l *lookup) Prepare(member int) []cluster.Op {
	// Of members that are asked at once, only the first is asked for more than its header.
	mayAnswer := l.asked == 0 || !l.isHard
	l.asked++
	// Under contention the first member is ahead, so its page may not be the one that is needed.
	hasPage := slices.ContainsFunc(l.replicas[1:], func(r replica) bool { return r.image != nil })
	ops := make([]cluster.Op, 1, 2)
	switch {
	case !mayAnswer || hasPage:
		ops[0] = l.read(member, new(header)[:])
	case l.hint != nil:
		ops[0] = l.swap(member, l.hint.image.header(), nil, spareImages.Get().(*image)[:])
	default:
		ops[0] = l.read(member, spareImages.Get().(*image)[:])
	}
	if mayAnswer {
		ops = append(ops, l.readNote(member))
	}
	l.ops[member] = ops
	return ops
}

func (l *lookup) Take(member int) (isAnswered bool) {
	op, r := &l.ops[member][0], &l.replicas[member]
	switch {
	case !fabric.IsAnswer(op.Err):
		if l.failure == nil || errors.Is(op.Err, fabric.ErrStaleEpoch) {
			l.failure = op.Err
		}
		return l.isAnswered()
	case op.Err == nil && op.Verb == fabric.CAS:
		*r = l.inspectHeader(l.hint.image.header())
		spareImages.Put((*image)(op.Into))
	case len(op.Into) == Size:
		*r = l.inspect((*image)(op.Into))
	default:
		*r = l.inspectHeader((*header)(op.Into))
	}
	l.hasAnswered[member] = true
	l.shareImages()
	for i := range l.replicas {
		if l.hasAnswered[i] {
			l.seekProof(&l.replicas[i], l.ops[i][1:])
		}
	}
	return l.isAnswered()
}

// seekProof looks for one of a member's version. noteRead has the read of its note, if it was asked for that.
func (l *lookup) seekProof(r *replica, noteRead []cluster.Op) {
	if r.lacksVersion() || len(noteRead) == 0 || noteRead[0].Err != nil {
		return
	}
	isNoted := note(noteRead[0].Into) == l.noteOf(&r.header)
	if isNoted || l.isWarm && r.header == *l.hint.image.header() {
		l.hasProof = true
		l.hasNote = l.hasNote || isNoted
		l.proven = cmp.Or(r.image, l.proven)
	}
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
func (s *Store) concludeLookup(l *lookup, isConfirmed bool) (page *Page, err error) {
	members := len(l.Members())
	switch {
	case l.isAnswered() && isConfirmed:
		oneCopyTotal.Inc()
		page = s.remember(l.group, l.proven, l.hint)
	case !slices.Contains(l.hasAnswered[:members], false):
		page, err = s.choose(l.group, quick, l.replicas[:members], l.hint)
	case l.failure == nil: // It was another Op of the inquiry that met a later map.
		err = fabric.ErrStaleEpoch
	default:
		err = l.failure
	}
	if err == nil {
		s.noteLookup(l, page)
	}
	return page, err
}
