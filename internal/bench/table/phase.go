package table

import (
	"maps"
	"math"
	"slices"

	"shoal/internal/bench/usage"
)

// A Table is where the time of a run went.
type Table struct {
	// Limit is nil if no bare relay could be run.
	Limit  *Limit  `json:"limit,omitempty"`
	Phases []Phase `json:"phases"`
	// Missing says what could not be measured, and why.
	Missing []string `json:"missing,omitempty"`
}

// A Limit is what a bare relay did on the same machines. MB are 10^6 bytes.
type Limit struct {
	Relays int `json:"relays"`
	Sinks  int `json:"sinks"`
	// Each rate was taken by itself, beside the reads of the corpus.
	SaveMBPerSecond    float64 `json:"save_mb_per_s"`
	RestoreMBPerSecond float64 `json:"restore_mb_per_s"`
	FilesPerSecond     float64 `json:"files_per_s"`
	// CorpusMBPerSecond is what those reads came to, in whichever measurement left them the least.
	CorpusMBPerSecond float64 `json:"corpus_mb_per_s"`
	// Bytes and Files are those of a checkpoint.
	Bytes int64 `json:"bytes"`
	Files int   `json:"files"`
}

// Save returns the least seconds that a save could take.
func (l *Limit) Save() float64 {
	return ratio(float64(l.Bytes)/1e6, l.SaveMBPerSecond) + ratio(float64(l.Files), l.FilesPerSecond)
}

// Restore returns the least seconds that a restore could take.
func (l *Limit) Restore() float64 { return ratio(float64(l.Bytes)/1e6, l.RestoreMBPerSecond) }

// A Phase is one row of the table.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Limit   float64 `json:"limit_s,omitempty"`
	// A client machine or a front-end has ended when the last of its workers has.
	Workers   Ends       `json:"workers"`
	Clients   Ends       `json:"clients"`
	Frontends Ends       `json:"frontends,omitzero"`
	Requests  []Requests `json:"requests"`

	// These three are of the time until 90% of the workers had ended.
	Machines []Machines `json:"machines"`
	Waits    []Wait     `json:"waits,omitempty"`    // of requests, by place
	HoldUps  []Wait     `json:"hold_ups,omitempty"` // of transfers, by the enclosure that answered last

	Tail Tail `json:"tail"`

	// Epochs is how often the cluster's map changed.
	Epochs     int        `json:"epochs"`
	Verdict    Verdict    `json:"verdict"`
	Throughput Throughput `json:"throughput"`
}

// Ends are the times at which half, 90% and all of some set had ended.
type Ends struct {
	Half   float64 `json:"half_s"`
	Ninety float64 `json:"ninety_s"`
	Last   float64 `json:"last_s"`
}

// Machines is what the machines of one role did. The first six figures are shares of their cores' time.
type Machines struct {
	Role  string `json:"role"`
	Count int    `json:"count"`
	// Computing and Kernel are the time of the role's own processes. Kernel includes their sending and receiving.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	// Other is interrupts and other processes, which include any other role on the same machine.
	Other    float64 `json:"other"`
	DiskWait float64 `json:"disk_wait"`
	Idle     float64 `json:"idle"`
	Withheld float64 `json:"withheld"`

	// MostWithheld is the share of the machine that fared worst.
	MostWithheld float64 `json:"most_withheld"`
	// DiskBusy is the mean share of the time for which a machine's disk had work.
	DiskBusy            float64 `json:"disk_busy"`
	ReceivedMBPerSecond float64 `json:"received_mb_per_s"`
	SentMBPerSecond     float64 `json:"sent_mb_per_s"`
}

// A Wait is how many waited for one thing on average, and their share of all who waited.
type Wait struct {
	For   string  `json:"for"`
	Mean  float64 `json:"mean"`
	Share float64 `json:"share"`
}

// Throughput is the workers' rate in each step of a phase.
type Throughput struct {
	StepSeconds float64   `json:"step_s"`
	MBPerSecond []float64 `json:"mb_per_s"`
}

// Summarize makes a phase's row.
func Summarize(r *Record) Phase {
	workers := endsOf(each(r.Workers, endOf))
	p := Phase{
		Name: r.Name, Seconds: r.Seconds, Limit: r.Limit, Requests: r.Requests,
		Workers: workers, Clients: r.endsOfGroups(Client), Frontends: r.endsOfGroups(Frontend),
		Waits:      r.waits(usage.WaitPrefix, 0, workers.Ninety),
		HoldUps:    r.waits(usage.EnclosureWaitPrefix, 0, workers.Ninety),
		Tail:       r.tail(workers),
		Verdict:    judge(r, workers),
		Throughput: throughputOf(r.Moved),
	}
	for _, role := range roles {
		if m := machinesOf(role, r.nodes(role), workers.Ninety); m.Count > 0 {
			p.Machines = append(p.Machines, m)
		}
	}
	for _, n := range r.Nodes {
		p.Epochs = max(p.Epochs, int(math.Round(n.gain(usage.Epoch, r.Seconds))))
	}
	return p
}

func endsOf(times []float64) Ends {
	return Ends{Half: median(times), Ninety: quantile(times, 0.9), Last: quantile(times, 1)}
}

func (r *Record) endsOfGroups(role string) Ends {
	groups := slices.Collect(maps.Values(r.groups(role)))
	return endsOf(each(groups, func(group []Worker) float64 { return slices.Max(each(group, endOf)) }))
}

func (r *Record) waits(prefix string, from, until float64) (waits []Wait) {
	seconds := r.sumGains(prefix, from, until)
	total := sum(slices.Collect(maps.Values(seconds)))
	for _, name := range greatestFirst(seconds) {
		waits = append(waits, Wait{For: name, Mean: ratio(seconds[name], until-from), Share: seconds[name] / total})
	}
	return waits
}

// machinesOf counts each machine and each network once, however many of the nodes it has.
func machinesOf(role string, nodes []Node, until float64) Machines {
	m := Machines{Role: role}
	var all, busy float64
	hosts, machines := make(map[string]bool), make(map[string]bool)
	for _, n := range nodes {
		cores := n.coreSeconds(until)
		if cores == 0 {
			continue
		}
		m.Computing += n.gain(usage.User, until)
		m.Kernel += n.gain(usage.Kernel, until)
		if !hosts[n.Host] {
			hosts[n.Host] = true
			m.ReceivedMBPerSecond += n.gain(usage.Received, until) / until / 1e6
			m.SentMBPerSecond += n.gain(usage.Sent, until) / until / 1e6
		}
		if machines[n.Machine] {
			continue
		}
		machines[n.Machine] = true
		m.Count++
		all += cores
		busy += n.gain(usage.Busy, until)
		m.DiskWait += n.gain(usage.DiskWait, until)
		m.Idle += n.gain(usage.Idle, until)
		m.Withheld += n.gain(usage.Withheld, until)
		m.MostWithheld = max(m.MostWithheld, n.gain(usage.Withheld, until)/cores)
		m.DiskBusy += n.gain(usage.DiskBusy, until) / until
	}
	m.Other = max(0, busy-m.Computing-m.Kernel)
	for _, coreSeconds := range []*float64{&m.Computing, &m.Kernel, &m.Other, &m.DiskWait, &m.Idle, &m.Withheld} {
		*coreSeconds = ratio(*coreSeconds, all)
	}
	m.DiskBusy = ratio(m.DiskBusy, float64(m.Count))
	return m
}

// throughputOf gives a figure for each second, or for each step of a phase that is too short for that.
func throughputOf(moved []int64) Throughput {
	const stepsPerSecond, shortPhase = int(1 / StepSeconds), 50
	steps := stepsPerSecond
	if len(moved) <= shortPhase {
		steps = 1
	}
	t := Throughput{StepSeconds: float64(steps) * StepSeconds}
	for chunk := range slices.Chunk(moved, steps) {
		bytes := sum(each(chunk, func(n int64) float64 { return float64(n) }))
		t.MBPerSecond = append(t.MBPerSecond, bytes/1e6/t.StepSeconds)
	}
	return t
}
