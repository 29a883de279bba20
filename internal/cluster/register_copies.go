package cluster

// A server may lead to a copy of its enclosure, after a change to a name or to its --socket.
// A copy of the files gives itself away (see plan_adopt.go), but a clone of the disks does not. To a front-end
// that cannot reach the original, it looks like that enclosure after a restart.
// So each of its witnesses may vote twice, once on each machine.
//
// Any two quorums share three witnesses. That is enough, unless one enclosure has all three,
// as one of three enclosures must. The votes of such a crowded enclosure therefore count in full
// only if it is the machine that the map knows. Otherwise the proposer must also hear from so many
// witnesses elsewhere that every other quorum has one of them. Once the map has recorded the
// restart, that machine is the known one, and its twin is not.

import (
	"errors"
	"slices"
	"sync/atomic"

	"shoal/internal/fabric"
)

// sharedWitnesses is how many any two quorums have in common.
const sharedWitnesses = 2*quorum - witnessCount

var errMayBeCopy = errors.New("an enclosure with three of the map's witnesses has restarted, and cannot be told from a copy until the other enclosures answer")

// crowdOf counts the voters in the same enclosure as a drive.
func (m *Map) crowdOf(voters []DriveID, id DriveID) (n int) {
	for _, other := range voters {
		n += bit(m.Drives[other].Enclosure == m.Drives[id].Enclosure)
	}
	return n
}

// knowsMachine reports whether a drive of the enclosure has run without a break since the given
// epoch recorded it. No drive of a copy has.
func (m *Map) knowsMachine(e EnclosureID, report fabric.Report, epoch uint64) bool {
	return slices.ContainsFunc(m.DrivesOf(e), func(id DriveID) bool {
		d := m.Drives[id]
		if int(d.Slot) >= len(report.Drives) || d.Started > epoch {
			return false
		}
		return !report.Drives[d.Slot].Lost && report.Drives[d.Slot].Incarnation == d.Incarnation
	})
}

// outweighsCopy reports whether every quorum of the voters has one that was heard, and
// that is not in the same enclosure as the doubted one.
func (m *Map) outweighsCopy(voters []DriveID, doubted DriveID, wasHeard func(DriveID) bool) bool {
	unheard := 0
	for _, id := range voters {
		unheard += bit(m.Drives[id].Enclosure != m.Drives[doubted].Enclosure && !wasHeard(id))
	}
	return unheard == 0 || m.crowdOf(voters, doubted)+unheard < quorum
}

// cannotVote reports whether a witness has been heard to have no vote, for any proposer.
func cannotVote(err error) bool {
	return errors.Is(err, errBlank) || errors.Is(err, errRotten) ||
		errors.Is(err, fabric.ErrDriveLost) || errors.Is(err, fabric.ErrWrongOwner)
}

// A poll applies the rule above to one phase of the choice of a map.
type poll struct {
	m     *Map
	links *links
	// doubted has, for each place in the electorate, whether its vote may be a copy's.
	doubted [witnessCount]atomic.Bool
}

// ask is question, and notes which machine has answered. A witness that cannot vote answers as a blank one.
func (p *poll) ask(id DriveID, question func() (header, error)) (header, error) {
	voters := p.m.electorate()
	seat := slices.Index(voters, id)
	isCrowded := func(id DriveID) bool { return p.m.crowdOf(voters, id) >= sharedWitnesses }
	if seat < 0 || !slices.ContainsFunc(voters, isCrowded) {
		return question()
	}
	// The link may turn to the other server at any time, so it is probed before and after.
	knownBefore := !isCrowded(id) || p.reachesKnownMachine(id)
	h, err := question()
	if cannotVote(err) {
		return header{raw: h.raw, blank: true}, nil
	}
	if err == nil && isCrowded(id) {
		p.doubted[seat].Store(!knownBefore || !p.reachesKnownMachine(id))
	}
	return h, err
}

func (p *poll) reachesKnownMachine(id DriveID) bool {
	report, err := p.links.port(p.m, id).link.Probe()
	return err == nil && p.m.knowsMachine(p.m.Drives[id].Enclosure, report, p.m.Epoch-1)
}

// check fails if the answers could be matched by a rival's that share only a copy with them.
func (p *poll) check(answers map[DriveID]header) error {
	voters := p.m.electorate()
	wasHeard := func(id DriveID) bool { _, ok := answers[id]; return ok }
	for seat, id := range voters {
		if wasHeard(id) && p.doubted[seat].Load() && !p.m.outweighsCopy(voters, id, wasHeard) {
			return errMayBeCopy
		}
	}
	return nil
}

// mayRestOnCopy reports whether the rule above keeps the map from being changed. chosen is the latest
// epoch that is known to be chosen.
func (in *Inspection) mayRestOnCopy(chosen uint64) bool {
	m := in.Map
	wasHeard := func(id DriveID) bool {
		err := in.Witnesses[slices.Index(m.Witnesses, id)].Err
		return err == nil || cannotVote(err)
	}
	return slices.ContainsFunc(in.Witnesses, func(w WitnessStatus) bool {
		e := m.Drives[w.Drive].Enclosure
		isDoubted := w.Err == nil && m.crowdOf(m.Witnesses, w.Drive) >= sharedWitnesses && !m.knowsMachine(e, in.Enclosures[e].Report, chosen)
		return isDoubted && !m.outweighsCopy(m.Witnesses, w.Drive, wasHeard)
	})
}
