package cluster

import (
	"slices"
	"strings"
	"sync"

	"shoal/internal/fabric"
)

// links holds one link to each enclosure. They are known by address and not by
// EnclosureID, which only a chosen map fixes.
type links struct {
	fabric fabric.Fabric

	mu     sync.Mutex
	open   map[string]fabric.Link
	closed bool
}

func newLinks(f fabric.Fabric) *links {
	return &links{fabric: f, open: make(map[string]fabric.Link)}
}

func linkKey(servers []string) string { return strings.Join(servers, ",") }

func (l *links) to(servers []string) fabric.Link {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(servers) == 0 {
		return deadLink{}
	}
	key := linkKey(servers)
	if l.open[key] == nil {
		l.open[key] = l.fabric.Dial(servers)
	}
	return l.open[key]
}

// forget has the next use of an enclosure dial it anew. The caller must close the old link.
func (l *links) forget(servers []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, linkKey(servers))
}

// keepOnly closes the links to all but the given enclosures.
func (l *links) keepOnly(enclosures []Enclosure) {
	var keys []string
	for _, e := range enclosures {
		keys = append(keys, linkKey(e.Servers))
	}
	var unwanted []fabric.Link
	l.mu.Lock()
	for key, link := range l.open {
		if !slices.Contains(keys, key) {
			unwanted = append(unwanted, link)
			delete(l.open, key)
		}
	}
	l.mu.Unlock()
	for _, link := range unwanted {
		link.Close()
	}
}

// close fails every Op, in flight or to come.
func (l *links) close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.keepOnly(nil)
}

type deadLink struct{}

func (deadLink) Probe() (fabric.Report, error) { return fabric.Report{}, fabric.ErrUnreachable }
func (deadLink) Close()                        {}

func (deadLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	op.End(fabric.ErrUnreachable)
	done.Done()
}

// A port is the way to one drive's reserved space.
type port struct {
	link    fabric.Link
	cluster uint64
	slot    uint8
	owner   uint64
}

func (l *links) port(m *Map, id DriveID) port {
	d := m.Drives[id]
	return port{l.to(m.Enclosures[d.Enclosure].Servers), m.ID, d.Slot, d.Owner}
}

// do runs op as an urgent one: the map must be able to change under overload.
func (p port) do(op fabric.Op) error {
	op.Slot = p.slot
	op.Owner = p.owner
	op.Urgent = true
	var done sync.WaitGroup
	done.Add(1)
	p.link.Start(&op, &done)
	done.Wait()
	return op.Err
}

func (p port) read(offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	return data, p.do(fabric.Op{Verb: fabric.Read, Offset: offset, Into: data})
}

func (p port) write(patches ...fabric.Patch) error {
	return p.do(fabric.Op{Verb: fabric.Write, Patches: patches})
}
