package cluster

// Each join is an epoch that every session must read, and joiners that meet outbid each other. So when a crowd
// of front-ends joins a large cluster, each leaves an application on one witness, and waits a while.
// The first to stop waiting admits them all, in one epoch.
//
// Applications are only hints. A joiner whose own is lost admits itself, and a session that is
// admitted for a process that has died is evicted. An application names the map's NextSession, and lapses when
// that moves on. So none is granted twice, and none has to be withdrawn.
//
// They lie in the last heartbeat slots, while no session has those.
//
//	0     4        8              12
//	| crc | length | next session | SessionInfo, as JSON |

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

const (
	// Among fewer than crowdedFrom sessions, epochs cost less than waiting would.
	crowdedFrom          = 8
	applicationSlots     = 256
	firstApplicationSlot = MaxSessions - applicationSlots
	// An applicant looks for itself in the map so many times, before it admits itself. An epoch
	// costs more with each session, so it waits for applicationShare per session between looks, up to a limit.
	applicationPolls       = 4
	applicationShare       = 10 * time.Millisecond
	maxApplicationInterval = 250 * time.Millisecond
	// maxApplications bounds how often a joiner goes back to that, when others have been admitted without it.
	maxApplications = 4
)

var errOthersJoin = errors.New("other front-ends are joining")

// applications are those that have not lapsed, by slot. A free slot has the zero SessionInfo.
type applications [applicationSlots]SessionInfo

// pending returns the applicants other than self.
func (a *applications) pending(self SessionInfo) []SessionInfo {
	return slices.DeleteFunc(slices.Clone(a[:]), func(x SessionInfo) bool { return x.Nonce == 0 || x.Nonce == self.Nonce })
}

// applicationDesk returns the witness that holds the applications, unless m takes none.
func (m *Map) applicationDesk() (_ DriveID, found bool) {
	at := slices.IndexFunc(m.Witnesses, func(id DriveID) bool { return m.Drives[id].State == Up && !m.Avoids(id) })
	if at < 0 || len(m.Sessions) < crowdedFrom || m.slotsInUse().end > firstApplicationSlot {
		return 0, false
	}
	return m.Witnesses[at], true
}

// takesApplicationOf leaves out tools, since somebody is waiting for each.
func (m *Map) takesApplicationOf(x SessionInfo) bool {
	_, found := m.applicationDesk()
	return found && !x.Tool
}

// joinCrowd waits for another to admit self, if others are joining too: that shows in their applications, or
// in the sessions that have been added since the map first. It returns the applications that are left to grant, and their map.
func (s *Session) joinCrowd(ctx context.Context, first *Map, self SessionInfo) (others []SessionInfo, _ *Map) {
	if m := s.Map(); !m.takesApplicationOf(self) {
		return nil, m
	}
	for poll := 0; ; poll++ {
		m, err := s.Refresh(ctx)
		if err != nil || slices.ContainsFunc(m.Sessions, self.isSameRun) {
			return nil, first
		}
		found, err := s.readApplications(ctx, m)
		if err != nil {
			return nil, m
		}
		others = found.pending(self)
		if isAlone := len(others) == 0 && m.NextSession == first.NextSession; isAlone || poll == applicationPolls {
			return others, m
		}
		if !slices.ContainsFunc(found[:], self.isSameRun) {
			s.apply(ctx, m, found, self)
		}
		interval := min(applicationShare*time.Duration(len(m.Sessions)), maxApplicationInterval)
		_ = pace.Sleep(ctx, s.rng.around(interval)) // Refresh watches ctx.
	}
}

func (x SessionInfo) isSameRun(other SessionInfo) bool { return x.Nonce == other.Nonce }

// atDesk gives up on a witness that is slow.
func (s *Session) atDesk(ctx context.Context, m *Map, do func(port) ([]byte, error)) ([]byte, error) {
	desk, found := m.applicationDesk()
	if !found {
		return nil, fabric.ErrUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, applicationPolls*maxApplicationInterval)
	defer cancel()
	answers, err := gather(ctx, []DriveID{desk}, func(id DriveID) ([]byte, error) { return do(s.links.port(m, id)) }, nil)
	return answers[desk], err
}

func (s *Session) readApplications(ctx context.Context, m *Map) (*applications, error) {
	start := beatOffset(MaxSessions - 1)
	data, err := s.atDesk(ctx, m, func(p port) ([]byte, error) { return p.read(start, applicationSlots*beatSize) })
	if err != nil {
		return nil, err
	}
	found := new(applications)
	for i := range found {
		found[i] = decodeApplication(data[beatOffset(uint16(firstApplicationSlot+i))-start:][:beatSize], m)
	}
	return found, nil
}

// apply writes self into a slot that was free, if there is one and it fits.
func (s *Session) apply(ctx context.Context, m *Map, found *applications, self SessionInfo) {
	var free []uint16
	for i, x := range found {
		if x.Nonce == 0 {
			free = append(free, uint16(firstApplicationSlot+i))
		}
	}
	info, _ := json.Marshal(self) // It has only strings and numbers.
	record := withPrefix(append(le.AppendUint32(make([]byte, bootstrapPrefix), uint32(m.NextSession)), info...))
	if len(free) == 0 || len(record) > beatSize {
		return
	}
	patch := fabric.Patch{Offset: beatOffset(free[s.rng.uint64()%uint64(len(free))]), Data: record}
	_, _ = s.atDesk(ctx, m, func(p port) ([]byte, error) { return nil, p.writeIfWitness([]fabric.Patch{patch}) }) // The next poll tells.
}

// decodeApplication returns the zero SessionInfo unless the slot has an application that m can grant.
func decodeApplication(slot []byte, m *Map) (x SessionInfo) {
	const infoAt = bootstrapPrefix + 4
	end := bootstrapPrefix + int64(le.Uint32(slot[4:]))
	if end < infoAt || end > beatSize || !isIntact(slot[:end]) || SessionID(le.Uint32(slot[bootstrapPrefix:])) != m.NextSession {
		return SessionInfo{}
	}
	if json.Unmarshal(slot[infoAt:end], &x) != nil || x.KnownFeatures < len(m.Features) {
		return SessionInfo{}
	}
	return x
}
