// Package storm mixes all the faults at random, on a cluster so small that
// space is reused while old writes are still on their way to it.
package storm

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	faultsPerStorm = 6
	longestLull    = 2500 * time.Millisecond
)

// A storm is faults that overlap each other, and the repairs of earlier ones.
type storm struct {
	*rig.Rig
	random  *rig.Client
	network *rig.Network
	// server is the one of each pair that may go.
	server int
	// drives are those that may still be damaged, each with an old copy.
	drives [][2]rig.Drive
	// enclosure is the one that may go, if any.
	enclosure *local.Node
	rot       rot
}

// A rot is how the drives of a storm go bad.
type rot int

const (
	noticed    rot = iota // a quarter of the damage is rot, by another program
	silent                // the same, but no enclosure is told
	onlySilent            // and there is no other damage
)

func TestStorms(t *testing.T) {
	for name, kind := range map[string]struct {
		withEnclosure bool
		rot           rot
	}{
		"two drives":                         {},
		"an enclosure and a drive":           {withEnclosure: true},
		"two drives, silently":               {rot: onlySilent},
		"two drives, some silently":          {rot: silent},
		"an enclosure and a drive, silently": {withEnclosure: true, rot: onlySilent},
	} {
		t.Run(name, func(t *testing.T) {
			rig.SkipIfCramped(t)
			r := rig.Start(t, local.Options{Shape: local.Shape{Drives: 2, BufferSize: 16 << 20}})
			s := storm{Rig: r, random: r.Client(), network: r.Interpose(), rot: kind.rot}
			r.Phase("relayed", rig.Dropped)
			r.StartLoad()
			r.StartLoad(rig.Churn(s.random))
			for range 2 * rig.Rounds() {
				s.blow(kind.withEnclosure)
			}
			r.Finish()
		})
	}
}

func (s storm) blow(withEnclosure bool) {
	s.server = s.random.IntN(2)
	for _, n := range s.random.Perm(s.Shape.Enclosures * s.Shape.Drives)[:2] {
		drive := s.Drive(n/s.Shape.Drives, n%s.Shape.Drives)
		s.drives = append(s.drives, [2]rig.Drive{drive, drive.Copy()})
	}
	var allowed []rig.Failure
	if withEnclosure { // three strips of a stripe may then be out of reach, though none for good
		s.enclosure, s.drives, allowed = s.Enclosures[s.random.IntN(s.Shape.Enclosures)], s.drives[:1], []rig.Failure{rig.Failed}
	}
	for range faultsPerStorm {
		name, strike := s.pick()
		s.Phase(name, allowed...)
		strike()
		s.Sleep(time.Duration(s.random.Int64N(int64(longestLull))))
	}

	s.Phase("calm", allowed...)
	s.network.Heal()
	for _, n := range s.Nodes() {
		s.revive(n)
	}
	s.Await(s.Nodes()...)
	s.Work()
	s.AwaitRepair()
}

func (s *storm) pick() (name string, strike func()) {
	f, e := s.random.IntN(len(s.Frontends)), s.random.IntN(len(s.Enclosures))
	switch n := s.random.IntN(12); {
	case n < 3 && len(s.drives) > 0:
		return s.damage()
	case n < 5 && s.enclosure != nil:
		return s.disturb(s.enclosure)
	case n < 7:
		return s.disturb(s.Frontends[f])
	case n < 9:
		return s.disturb(s.ServerOfEach(s.server)...)
	case n < 11:
		return fmt.Sprintf("fe%d cut off from enc%d alone", f, e), func() { s.network.Heal(); s.network.CutEvenIfDown(f, e) }
	}
	return "everything killed and restarted", func() { s.Kill(s.Nodes()...); s.Launch(s.Nodes()...) }
}

func (s *storm) damage() (name string, strike func()) {
	drive, old := s.drives[0][0], s.drives[0][1]
	s.drives = s.drives[1:]
	decay := func() { drive.Decay(0, 64<<10) }
	if s.rot == onlySilent {
		return fmt.Sprint(drive, " decayed"), decay
	}
	switch s.random.IntN(4) {
	case 0:
		return fmt.Sprint(drive, " emptied"), drive.Empty
	case 1:
		return fmt.Sprint(drive, " replaced by an old copy"), func() { drive.Replace(old) }
	case 2:
		return fmt.Sprint(drive, " overwritten by an old copy"), func() { drive.Overwrite(old) }
	}
	if s.rot == silent {
		return fmt.Sprint(drive, " decayed"), decay
	}
	return fmt.Sprint(drive, " flipped"), func() { drive.Rot(0, 64<<10) }
}

func (s *storm) disturb(nodes ...*local.Node) (name string, strike func()) {
	name = nodes[0].Name
	if len(nodes) > 1 {
		name += " and its like"
	}
	switch s.random.IntN(3) {
	case 0:
		return name + " killed", func() { s.Kill(nodes...) }
	case 1:
		return name + " frozen", func() { s.Freeze(nodes...) }
	}
	return name + " killed and restarted", func() { s.Kill(nodes...); s.Launch(nodes...) }
}

func (s *storm) revive(n *local.Node) {
	if n.Running() {
		n.Thaw()
	} else {
		s.Launch(n)
	}
}
