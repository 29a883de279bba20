package cluster

import (
	"slices"

	"shoal/internal/fabric"
)

// Readdress says that an enclosure's servers are now at other addresses. They must all
// answer, and lead to that enclosure's own drives.
func Readdress(id EnclosureID, servers []string) Change {
	return Change{apply: func(s *Session, d *draft) error {
		if int(id) >= len(d.Enclosures) || len(d.Enclosures[id].Servers) == 0 {
			return refuse("there is no %s", id.Name())
		}
		l := newLinks(s.links.fabric)
		defer l.close()
		for _, server := range servers {
			if other := d.enclosureAt([]string{server}); other >= 0 && EnclosureID(other) != id {
				return refuse("%s is a server of %s: give that one its new addresses first", server, EnclosureID(other).Name())
			}
			report, err := l.to([]string{server}).Probe()
			if err != nil {
				return refuse("server %s: %w; start it first", server, err)
			}
			if found, ok := d.recognise(report); !ok || found != id {
				return refuse("%s does not lead to the drives of %s: check its address and its --socket", server, id.Name())
			}
		}
		if err := checkServerCount(servers); err != nil {
			return refuse("%w", err)
		}
		if err := checkServersDiffer(l, servers); err != nil {
			return refuse("%w", err)
		}
		// A copy of the enclosure has the same drives. If it and the original were both in
		// use, even by different front-ends for a moment, each witness on them would vote twice.
		running := slices.Clone(servers)
		for _, server := range d.Enclosures[id].Servers {
			if slices.Contains(servers, server) {
				continue
			}
			report, err := l.to([]string{server}).Probe()
			if found, ok := d.recognise(report); err == nil && ok && found == id {
				running = append(running, server)
			}
		}
		if err := compareServers(l, running, fabric.Link.Probe); err != nil {
			return refuse("%w; if one is a copy of the other, stop it first", err)
		}
		d.Enclosures[id] = d.Enclosures[id].movedTo(servers)
		if len(d.bootstrapRecord().Data) > maxBootstrapRecord {
			return refuse("the map has no room for addresses so long")
		}
		return nil
	}}
}

// recognise returns the enclosure whose drives a report shows, if they are all one's.
// Blank and lost drives say nothing either way.
func (m *Map) recognise(report fabric.Report) (id EnclosureID, ok bool) {
	for _, r := range report.Drives {
		if r.Lost || r.Owner == 0 {
			continue
		}
		i := slices.IndexFunc(m.Drives, func(d Drive) bool { return d.Owner == r.Owner && d.State != Removed })
		if i < 0 {
			continue
		}
		if ok && m.Drives[i].Enclosure != id {
			return 0, false
		}
		id, ok = m.Drives[i].Enclosure, true
	}
	return id, ok
}

// movedEnclosure reports whether servers, which gave the report, lead to an enclosure of
// the map by an address that the map does not have.
func (m *Map) movedEnclosure(servers []string, report fabric.Report) (EnclosureID, bool) {
	id, ok := m.recognise(report)
	return id, ok && slices.ContainsFunc(servers, func(s string) bool { return !slices.Contains(m.Enclosures[id].Servers, s) })
}
