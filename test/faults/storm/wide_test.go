package storm

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

var wide = flag.Bool("wide", false, "run the storms of many front-ends and enclosures, which take minutes")

const (
	// ranks is enough writers to make a directory wide.
	ranks = 192
	// outage outlasts a client's patience, so that requests are given up.
	outage = 3500 * time.Millisecond
)

// Each fault strikes while a crowd is filling a new directory, and so while that
// directory is being widened. Other clients go on changing the earlier ones.
func TestCrowdsInWideDirectories(t *testing.T) {
	if !*wide {
		t.Skip("give -wide")
	}
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: 16, Enclosures: 8, Drives: 2, DriveSize: 1 << 30, BufferSize: 32 << 20}})
	s := storm{Rig: r, random: r.Client(), network: r.Interpose()}
	r.Phase("relayed", rig.Dropped)
	founder := r.Client()
	shared := new(rig.Shared)
	shared.Crowd(founder, "step0", ranks)
	r.StartLoad(shared, shared, shared, shared, shared, shared, shared, shared)
	r.StartLoad()

	var step, widened int
	for range rig.Rounds() {
		for _, fault := range s.wideFaults() {
			step++
			before := s.widenings()
			var crowd sync.WaitGroup
			crowd.Go(func() { shared.Crowd(founder, fmt.Sprint("step", step), ranks) })
			r.Sleep(time.Duration(s.random.IntN(300)) * time.Millisecond)
			r.Phase(fault.name)
			fault.strike()
			r.Sleep(outage)
			s.network.Heal()
			for _, n := range s.Nodes() {
				s.revive(n)
			}
			crowd.Wait()
			s.Await(s.Nodes()...)
			s.AwaitHealth()
			if s.widenings() > before {
				widened++
			}
		}
	}
	r.Finish()

	var abandoned int
	for _, op := range r.Record.Ops() {
		if op.Outcome == history.Abandoned {
			abandoned++
		}
	}
	t.Logf("%d changes were abandoned; at least %d of %d crowds widened a directory", abandoned, widened, step)
	if widened == 0 {
		t.Error("no directory became wide")
	}
}

type fault struct {
	name   string
	strike func()
}

func (s storm) wideFaults() []fault {
	freezeSome := func() { s.Freeze(s.someFrontends()...) }
	killSome := func() { s.Kill(s.someFrontends()...) }
	cutSome := func() {
		for i, f := range s.random.Perm(len(s.Frontends))[:4] {
			enclosures := s.random.Perm(len(s.Enclosures))
			s.network.Cut(f, enclosures[:len(enclosures)>>i]...)
		}
	}
	killServers := func() { s.Kill(s.ServerOfEach(s.random.IntN(2))...) }
	emptyTwoDrives := func() {
		for _, n := range s.random.Perm(s.Shape.Enclosures * s.Shape.Drives)[:2] {
			s.Drive(n/s.Shape.Drives, n%s.Shape.Drives).Empty()
		}
	}
	return []fault{
		{"4 front-ends frozen", freezeSome},
		{"4 front-ends killed", killSome},
		{"4 front-ends cut from 8, 4, 2, 1 enclosures", cutSome},
		{"servers frozen, and 4 front-ends", func() {
			s.Freeze(s.ServerOfEach(s.random.IntN(2))...)
			freezeSome()
		}},
		{"2 drives emptied, servers and front-ends hit", func() {
			emptyTwoDrives()
			killServers()
			killSome()
			freezeSome()
		}},
		{"an enclosure killed, 4 front-ends frozen", func() {
			s.Kill(s.Enclosures[s.random.IntN(len(s.Enclosures))])
			freezeSome()
		}},
		{"everything killed, 2 drives emptied", func() {
			s.Kill(s.Nodes()...)
			emptyTwoDrives()
		}},
	}
}

// someFrontends picks four of those that are running.
func (s storm) someFrontends() (nodes []*local.Node) {
	for _, f := range s.random.Perm(len(s.Frontends)) {
		if len(nodes) < 4 && s.Frontends[f].Running() {
			nodes = append(nodes, s.Frontends[f])
		}
	}
	return nodes
}

var wideningsMetric = regexp.MustCompile(`(?m)^shoal_fs_widenings_total (\d+)$`)

// widenings sums the counters of the front-ends, which a restart sets back.
func (s storm) widenings() (total int) {
	for _, fe := range s.File.Frontends {
		reply, err := http.Get(fe.Admin + "/metrics")
		s.random.Must("metrics", err)
		text, err := io.ReadAll(reply.Body)
		reply.Body.Close()
		s.random.Must("metrics", err)
		if match := wideningsMetric.FindSubmatch(text); match != nil {
			count, _ := strconv.Atoi(string(match[1]))
			total += count
		}
	}
	return total
}
