package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/fabric"
)

// ErrTwoMachines means that an enclosure's servers lead to different drives. If
// both were used, those drives would keep replacing each other.
var ErrTwoMachines = errors.New("lead to different enclosures")

// MinServers is how many servers an enclosure needs.
const MinServers = 2

// compareTimeout bounds what a frozen server can add to an inspection.
const compareTimeout = 500 * time.Millisecond

// checkServerCount refuses an enclosure that could not lose a server.
func checkServerCount(servers []string) error {
	distinct := len(slices.Compact(slices.Sorted(slices.Values(servers))))
	if distinct < MinServers || distinct < len(servers) {
		return fmt.Errorf("%q: an enclosure needs two servers, so that one can fail: name each of them once", linkKey(servers))
	}
	return nil
}

// checkServersDiffer refuses two addresses of one server, which checkServerCount cannot see.
func checkServersDiffer(l *links, servers []string) error {
	addresses := make(map[string]string) // by identity
	for _, server := range servers {
		description, err := describeThrough(l, server)
		if err != nil {
			continue // Status will tell, once it answers.
		}
		if other, found := addresses[description.ServerIdentity]; found {
			return fmt.Errorf("%s and %s are the same server: an enclosure needs two servers, so that one can fail", other, server)
		}
		addresses[description.ServerIdentity] = server
	}
	return nil
}

// CountServers returns how many servers an enclosure has. Addresses that have been seen to be one server's count once.
func (in *Inspection) CountServers(e EnclosureID) int {
	distinct, descriptions := make(map[string]bool), in.Enclosures[e].Descriptions
	for i, address := range in.Map.Enclosures[e].Servers {
		if i < len(descriptions) && descriptions[i].ServerIdentity != "" {
			address = descriptions[i].ServerIdentity
		}
		distinct[address] = true
	}
	return len(distinct)
}

// compareServers asks through each server by itself, and fails with
// ErrTwoMachines if two lead to different enclosures. It fails too if one does not answer.
func compareServers(l *links, servers []string, probe func(fabric.Link) (fabric.Report, error)) error {
	for i := 1; i < len(servers); i++ {
		// The first server is asked before and after the other, so that a restart
		// in between is not taken for a second machine.
		var reports [3]fabric.Report
		for turn, server := range [...]string{servers[0], servers[i], servers[0]} {
			report, err := probe(l.to([]string{server}))
			if err != nil {
				return fmt.Errorf("server %s: %w", server, err)
			}
			reports[turn] = report
		}
		if fabric.MissesADrive(reports[0], reports[1], reports[2]) {
			return fmt.Errorf("%s and %s %w", servers[0], servers[i], ErrTwoMachines)
		}
	}
	return nil
}

// compareServers finds the enclosures whose servers lead to different machines.
func (in *Inspection) compareServers(ctx context.Context, l *links) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	split, _ := gather(ctx, enclosureIDs(in.Map.Enclosures), func(e EnclosureID) (bool, error) {
		// A link shows a server as down if it leads astray, so those are asked too.
		servers := in.Map.Enclosures[e].Servers
		if in.Enclosures[e].Err != nil {
			return false, nil
		}
		return errors.Is(compareServers(l, servers, fabric.Link.Probe), ErrTwoMachines), nil
	}, nil)
	for e, twoMachines := range split {
		in.Enclosures[e].TwoMachines = twoMachines
	}
}

func (in *Inspection) workingPaths() (paths []Path) {
	for e, status := range in.Enclosures {
		for server, works := range status.Report.Paths {
			if works {
				paths = append(paths, Path{EnclosureID(e), server})
			}
		}
	}
	return paths
}

// describePaths asks through each server by itself, so as to learn its release too.
func describePaths(ctx context.Context, l *links, m *Map, paths []Path) map[Path]fabric.Description {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	descriptions, _ := gather(ctx, paths, func(p Path) (fabric.Description, error) {
		return describeThrough(l, m.Enclosures[p.Enclosure].Servers[p.Server])
	}, nil)
	return descriptions
}

func describeThrough(l *links, server string) (fabric.Description, error) {
	link, ok := l.to([]string{server}).(fabric.Describer)
	if !ok {
		return fabric.Description{}, errors.ErrUnsupported
	}
	return link.Describe()
}
