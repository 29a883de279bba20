package bench

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/clusterfile"
)

// ClusterCPU is the processor time, in seconds, that each kind of node has used.
type ClusterCPU struct {
	Frontends  float64 `json:"frontends"`
	Servers    float64 `json:"servers"`
	Enclosures float64 `json:"enclosures"`
}

// localNodes holds the process ids of a cluster that runs wholly on this machine.
type localNodes struct {
	frontends, servers, enclosures []int
	admins                         []string // the front-ends' URLs
}

// findLocalNodes returns nil unless every node in the cluster file is a running process
// of this machine. A sum that left out some nodes would flatter the cluster.
func findLocalNodes(cluster *clusterfile.Cluster) *localNodes {
	if cluster == nil || len(cluster.Enclosures) == 0 {
		return nil
	}
	allLocal := true
	pid := func(p clusterfile.Process) int {
		if !runsHere(p) {
			allLocal = false
		}
		return p.PID
	}
	nodes := new(localNodes)
	for _, frontend := range cluster.Frontends {
		nodes.frontends = append(nodes.frontends, pid(frontend.Process))
		nodes.admins = append(nodes.admins, frontend.Admin)
	}
	for _, enclosure := range cluster.Enclosures {
		nodes.enclosures = append(nodes.enclosures, pid(enclosure.Process))
		for _, server := range enclosure.Servers {
			nodes.servers = append(nodes.servers, pid(server.Process))
		}
	}
	if !allLocal {
		return nil
	}
	return nodes
}

// runsHere compares command lines, because the cluster file may come from another
// machine, on which the same id means another process.
func runsHere(p clusterfile.Process) bool {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
	return err == nil && string(commandLine) == strings.Join(p.Argv, "\x00")+"\x00"
}

// used returns what the nodes have used so far, or nil if they are not here or one has ended.
func (n *localNodes) used() *ClusterCPU {
	if n == nil {
		return nil
	}
	allRunning := true
	sum := func(pids []int) (seconds float64) {
		for _, pid := range pids {
			clock := int32(^pid<<3 | 2) // as clock_getcpuclockid(3) makes it
			var used unix.Timespec
			if unix.ClockGettime(clock, &used) != nil {
				allRunning = false
			}
			seconds += time.Duration(used.Nano()).Seconds()
		}
		return seconds
	}
	total := &ClusterCPU{Frontends: sum(n.frontends), Servers: sum(n.servers), Enclosures: sum(n.enclosures)}
	if !allRunning {
		return nil
	}
	return total
}

// usedSince returns what the nodes have used since an earlier call of used, or nil.
func (n *localNodes) usedSince(before *ClusterCPU) *ClusterCPU {
	now := n.used()
	if before == nil || now == nil {
		return nil
	}
	return &ClusterCPU{
		Frontends:  now.Frontends - before.Frontends,
		Servers:    now.Servers - before.Servers,
		Enclosures: now.Enclosures - before.Enclosures,
	}
}

// reportCPU adds to the summary what a GB cost the cluster in the given phases, if that is known.
func (r *Result) reportCPU(name string, phases ...Phase) {
	var total ClusterCPU
	var gigabytes float64
	for _, phase := range phases {
		if phase.ClusterCPU == nil {
			return
		}
		total.Frontends += phase.ClusterCPU.Frontends
		total.Servers += phase.ClusterCPU.Servers
		total.Enclosures += phase.ClusterCPU.Enclosures
		gigabytes += float64(phase.Bytes) / 1e9
	}
	frontends := r.figure(name+"_frontend_cpu_s_per_gb", ratio(total.Frontends, gigabytes))
	servers := r.figure(name+"_server_cpu_s_per_gb", ratio(total.Servers, gigabytes))
	enclosures := r.figure(name+"_enclosure_cpu_s_per_gb", ratio(total.Enclosures, gigabytes))
	all := r.figure(name+"_cpu_s_per_gb", frontends+servers+enclosures)
	r.headline(name+" CPU", "%.2f s for each GB: front-ends %.2f, servers %.2f, enclosures %.2f", all, frontends, servers, enclosures)
}
