package tcp

// Small Ops and probes all go through one server, the link's favourite. If that is slow but
// answers, its path never fails. Every update of metadata would wait for it, and no probe would
// be quick enough to tell the time by. So a slow probe sets off a race between the servers.

import "time"

const (
	slowProbe = 25 * time.Millisecond
	// raceRest is the least time between two races.
	raceRest = time.Second
)

func (l *link) startRace() {
	if l.racing.CompareAndSwap(false, true) {
		go func() {
			l.race()
			time.AfterFunc(raceRest, func() { l.racing.Store(false) })
		}()
	}
}

// race changes the favourite if another server answers two pings, one after the
// other, before that answers one. A busy enclosure holds up both alike.
func (l *link) race() {
	server := int(l.favourite.Load() % uint32(len(l.paths)))
	other, found := l.otherServer(server)
	favourite, rival := l.paths[server].Load(), l.paths[other].Load()
	if !found || favourite == nil || rival == nil {
		return
	}
	answered := make(chan struct{})
	go func() {
		favourite.ping()
		close(answered)
	}()
	for range 2 {
		if rival.ping() != nil {
			return
		}
	}
	// Among pings that are all quick, the order is chance.
	select {
	case <-answered:
	case <-time.After(slowProbe / 2):
		l.favourite.Store(uint32(other))
	}
}
