package main

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const machinesPart = "machines"

// onMachines loads a cluster that runs elsewhere, and whose faults somebody else makes. See README.md.
var onMachines = part{machinesPart, "load and teams, on a cluster of separate machines", func(r *run) {
	insist(os.MkdirAll(r.logs, 0o755))
	r.clientIP = func(int32) net.IP { return nil }
	for _, host := range strings.Fields(os.Getenv("AUDIT_FRONTENDS")) {
		r.frontends = append(r.frontends, &node{name: host, ip: host})
	}
	r.admit(shape{})
	r.mayRefuse.Store(true)
	var outages atomic.Int32
	for _, address := range strings.Fields(os.Getenv("AUDIT_WATCH")) {
		go r.watch(address, &outages)
	}
	l := r.startLoad()
	m := r.mountPath("mount-0", "", "--write-behind")
	verify := r.startTeams(l, 3, m)
	l.spawn(l.patient("program"), 20, l.program(r.mount("mount-1").process()))
	for range 3 {
		l.spawn(r.client("rank").failingOver(10*second, false), 1500, func(c *client) { l.deposit(c, large(c)) })
	}
	for range 8 {
		l.spawn(l.patient("creator"), 60, func(c *client) { l.deposit(c, 1+c.rng.Int64N(200)) })
	}
	fmt.Println("The load has begun")
	time.Sleep(stormSeconds())
	l.finish("P4 P20")
	verify()
	if outages.Load() == 0 {
		panic(abort("no node was seen to be down"))
	}
}}

// watch records the times at which a node's port does not answer.
func (r *run) watch(address string, outages *atomic.Int32) {
	var end func()
	for ; ; time.Sleep(200 * time.Millisecond) {
		k, err := net.DialTimeout("tcp", address, second)
		if err == nil {
			k.Close()
		}
		if err != nil && end == nil {
			outages.Add(1)
			end = r.fault("seen to be down: "+address, []*node{{name: address}}, func() {})
		} else if err == nil && end != nil {
			end()
			end = nil
		}
	}
}
