package stripe

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/pace"
)

// A drive that is slow but answers would set the pace of every stripe. It is
// found by what the drives say of themselves: one lags if it has been busy
// nearly all the time, and takes far longer over a byte than its peers do.
// New segments then leave it out, stripes that wait for it are written again
// without it (appender.steer), and reads decode around it (readHedged).
//
// The obvious sign, that its strips come back last, is no good. Under full load
// the whole queue gathers at the slowest drive, however little slower that is.
//
// Nothing here bears on safety, and sessions need not agree.
const (
	// While clients' calls are under way, the drives are asked every lagInterval,
	// and judged over the last lagSamples, so that a hiccup is not taken for lag.
	lagInterval = 200 * time.Millisecond
	lagSamples  = 3
	// A session asks a window of the enclosures at a time, and with them its suspect, and those in which a
	// drive looked slow the last time. Within its bounds, the window covers them all in lagTurns.
	lagTurns                = 4
	minLagWindow, lagWindow = 6, 24
	// Among more than fewEnclosures, a session that only writes to the buffer asks still fewer.
	fewEnclosures = 8

	lagBusyShare = 0.75
	lagFactor    = 6 // against the median drive
	minPeers     = 3
	slowShare    = 4 // at most one enclosure in so many

	// Only work can show that a drive has recovered. It is avoided for a time that
	// doubles with each relapse, and differs between sessions, so that the first to
	// come back tries it for all of them. A trial that fails refills the drive's
	// queue, and metadata waits behind that, so it costs far more than avoiding it.
	minAvoidance = 8 * time.Second
	maxAvoidance = 16 * time.Second
)

// slow drives are the drives that a session steers round. The set is never changed
// once it is shared.
type slowDrives map[cluster.DriveID]bool

// in returns the strips of seg that are on them.
func (l slowDrives) in(seg *segment) (strips stripSet) {
	for i := 0; len(l) > 0 && i < len(seg.strips); i++ {
		if l[seg.strips[i].drive] {
			strips |= 1 << i
		}
	}
	return strips
}

// A lagWatch keeps a session's slow drives.
type lagWatch struct {
	session *cluster.Session
	current atomic.Pointer[slowDrives]
	merged  atomic.Pointer[mergedDrives]
	// overdue counts the reads of slow drives that were given up and are still out.
	overdue atomic.Int32

	// The watcher's own.
	samples    []effortSample // consecutive, oldest first
	avoidances map[cluster.DriveID]avoidance
	next       int // the enclosure with which the next window begins
}

type effortSample struct {
	at      time.Time
	efforts map[cluster.DriveID]fabric.Effort
}

type avoidance struct {
	until  time.Time
	length time.Duration
}

func newLagWatch(session *cluster.Session) *lagWatch {
	w := &lagWatch{session: session, next: int(session.ID()), avoidances: make(map[cluster.DriveID]avoidance)}
	w.current.Store(new(slowDrives))
	return w
}

// slowDrives returns those that the session has found itself, and those that the map avoids.
func (w *lagWatch) slowDrives() slowDrives {
	m, found := w.session.Map(), w.current.Load()
	if last := w.merged.Load(); last != nil && last.m == m && last.found == found {
		return last.all
	}
	all := make(slowDrives)
	maps.Copy(all, *found)
	for _, e := range m.Avoided() {
		for _, d := range m.DrivesOf(e) {
			all[d] = true
		}
	}
	w.merged.Store(&mergedDrives{m, found, all})
	return all
}

// mergedDrives are an answer of slowDrives, and what it was made from.
type mergedDrives struct {
	m     *cluster.Map
	found *slowDrives
	all   slowDrives
}

// steerOnNewMaps steers round an enclosure as soon as the map avoids it, until ctx ends.
func (s *Store) steerOnNewMaps(ctx context.Context) {
	for {
		m := s.session.Map()
		s.large.giveUpUnusable(m)
		for _, a := range s.appenders() {
			a.noteTrouble(m)
		}
		s.steerAll()
		select {
		case <-s.session.Superseded(m):
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) steerAll() {
	if slow := s.lag.slowDrives(); len(slow) > 0 {
		for _, a := range s.appenders() {
			a.steer(slow)
		}
	}
}

// watchLag runs until ctx ends.
func (s *Store) watchLag(ctx context.Context) {
	for w := s.lag; pace.Sleep(ctx, lagInterval) == nil; {
		if s.transfers.Load() == 0 {
			w.samples = nil
		} else {
			w.avoid(w.judge(w.sample(ctx, s.enclosuresToWatch())))
		}
		w.publish()
		s.steerAll()
	}
}

// enclosuresToWatch is toAsk, but a session that only writes to the buffer asks just the three
// enclosures that it writes to. Among many, its probes would otherwise outnumber those writes.
func (s *Store) enclosuresToWatch() []cluster.EnclosureID {
	m := s.session.Map()
	if len(m.Enclosures) > fewEnclosures && s.transfers.Load() <= s.bufferWrites.Load() {
		if inUse := s.small.enclosuresInUse(m); len(inUse) >= minPeers {
			return inUse
		}
	}
	return s.lag.toAsk(m)
}

// enclosuresInUse returns those that the stripes in flight go to.
func (a *appender) enclosuresInUse(m *cluster.Map) []cluster.EnclosureID {
	a.mu.Lock()
	defer a.mu.Unlock()
	var drives []cluster.DriveID
	for _, b := range a.inFlight {
		if !b.seg.knownTo(m) {
			continue
		}
		for _, st := range b.seg.strips {
			drives = append(drives, st.drive)
		}
	}
	return slices.Sorted(maps.Keys(byEnclosure(m, drives)))
}

func (w *lagWatch) sample(ctx context.Context, enclosures []cluster.EnclosureID) effortSample {
	ctx, cancel := context.WithTimeout(ctx, lagInterval)
	defer cancel()
	return effortSample{time.Now(), w.session.Efforts(ctx, enclosures...)}
}

// toAsk returns the enclosures for the next sample.
func (w *lagWatch) toAsk(m *cluster.Map) []cluster.EnclosureID {
	var enclosures []cluster.EnclosureID
	for id := range m.Enclosures {
		if len(m.Enclosures[id].Servers) > 0 {
			enclosures = append(enclosures, cluster.EnclosureID(id))
		}
	}
	window := min(max(divideUp(len(enclosures), lagTurns), minLagWindow), lagWindow)
	if len(enclosures) <= window {
		return enclosures
	}
	// Neighbours often share a machine or a switch, so the window is spread out.
	var asked []cluster.EnclosureID
	for i := range window {
		asked = append(asked, enclosures[(w.next+i*len(enclosures)/window)%len(enclosures)])
	}
	w.next++
	if suspect, found := w.session.Suspect(); found {
		asked = append(asked, suspect)
	}
	if len(w.samples) > 0 {
		for _, d := range w.samples[len(w.samples)-1].slowDrives() {
			asked = append(asked, m.Drives[d].Enclosure)
		}
	}
	slices.Sort(asked)
	return slices.Compact(asked)
}

// slowDrives returns those that take far longer over a byte than most in the sample.
func (s effortSample) slowDrives() []cluster.DriveID {
	drives := slices.Collect(maps.Keys(s.efforts))
	usual := s.medianPace(nil)
	return slices.DeleteFunc(drives, func(d cluster.DriveID) bool { return usual == 0 || s.efforts[d].Pace < lagFactor*usual })
}

// medianPace is 0 if too few of the drives have a pace.
func (s effortSample) medianPace(except map[cluster.DriveID]bool) time.Duration {
	var paces []time.Duration
	for d, effort := range s.efforts {
		if effort.Pace > 0 && !except[d] {
			paces = append(paces, effort.Pace)
		}
	}
	if slices.Sort(paces); len(paces) < minPeers {
		return 0
	}
	return paces[len(paces)/2]
}

// byEnclosure counts the drives in each.
func byEnclosure(m *cluster.Map, drives []cluster.DriveID) map[cluster.EnclosureID]int {
	counts := make(map[cluster.EnclosureID]int)
	for _, d := range drives {
		counts[m.Drives[d].Enclosure]++
	}
	return counts
}

// judge returns the drives that lag, by the latest sample and those before it.
func (w *lagWatch) judge(latest effortSample) (slow []cluster.DriveID) {
	if w.samples = append(w.samples, latest); len(w.samples) < lagSamples {
		return nil
	}
	w.samples = w.samples[len(w.samples)-lagSamples:]
	m, first := w.session.Map(), w.samples[0]

	var working, lagging []cluster.DriveID
	idle := make(map[cluster.DriveID]bool)
	for d, now := range latest.efforts {
		busy := now.Busy - first.efforts[d].Busy
		if busy > 0 {
			working = append(working, d)
		} else {
			idle[d] = true
		}
		if float64(busy) >= lagBusyShare*float64(latest.at.Sub(first.at)) {
			lagging = append(lagging, d)
		}
	}
	// An idle drive's pace may be from better days. But a slow drive can idle them all.
	if len(byEnclosure(m, working)) < minPeers {
		clear(idle)
	}
	for _, s := range w.samples {
		usual := s.medianPace(idle)
		lagging = slices.DeleteFunc(lagging, func(d cluster.DriveID) bool { return usual == 0 || s.efforts[d].Pace < lagFactor*usual })
	}
	enclosures := byEnclosure(m, lagging)
	if len(enclosures) > max(1, len(m.Enclosures)/slowShare) {
		return nil // the trouble is everybody's
	}
	// Two in one enclosure point at something that they share with the rest.
	for id, drive := range m.Drives {
		if d := cluster.DriveID(id); slices.Contains(lagging, d) || enclosures[drive.Enclosure] > 1 {
			slow = append(slow, d)
		}
	}
	return slow
}

func (w *lagWatch) avoid(drives []cluster.DriveID) {
	now := time.Now()
	for _, d := range drives {
		a := w.avoidances[d]
		if !now.Before(a.until) {
			a.length = min(max(2*a.length, minAvoidance), maxAvoidance)
			lags.Inc()
			w.session.Logger().Warn("drive is far slower than the others; steering round it", "drive", d)
		}
		a.until = now.Add(a.length + time.Duration(w.session.Random()%uint64(a.length/2)))
		w.avoidances[d] = a
	}
}

// publish brings the slow drives up to date, and forgets drives that have behaved.
func (w *lagWatch) publish() {
	if len(w.avoidances) == 0 {
		return
	}
	slow, now := make(slowDrives), time.Now()
	maps.DeleteFunc(w.avoidances, func(_ cluster.DriveID, a avoidance) bool { return now.Sub(a.until) > maxAvoidance })
	for d, a := range w.avoidances {
		if now.Before(a.until) {
			slow[d] = true
		}
	}
	w.current.Store(&slow)
	laggingDrives.Set(float64(len(slow)))
}
