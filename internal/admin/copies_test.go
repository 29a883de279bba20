package admin

import (
	"strings"
	"sync"
	"testing"

	"shoal/internal/fabric"
)

// A copiedEnclosure is behind every seed, and has one drive, whose path is the seed's name.
type copiedEnclosure struct{ seed string }

func (copiedEnclosure) Dial(servers []string) fabric.Link { return copiedEnclosure{servers[0]} }

func (copiedEnclosure) Start(op *fabric.Op, done *sync.WaitGroup) {
	op.End(fabric.ErrDriveLost)
	done.Done()
}

func (copiedEnclosure) Probe() (fabric.Report, error) {
	return fabric.Report{Drives: []fabric.DriveReport{{Lost: true, Owner: 1, Incarnation: 1}}}, nil
}

func (e copiedEnclosure) Describe() (fabric.Description, error) {
	return fabric.Description{Drives: []fabric.DriveDescription{{Path: "/srv/" + e.seed}}}, nil
}

func (copiedEnclosure) Close() {}

func TestStatusNamesTheDrivesOfAClusterThatWasCopiedWhole(t *testing.T) {
	m := Monitor{Fabric: copiedEnclosure{}, Seeds: []string{"a:1", "b:1"}}
	s := m.Status(t.Context())
	if p := s.Problems[0]; s.Healthy || p.Code != DriveCopied || !strings.Contains(p.Message, "/srv/a:1") || !strings.Contains(p.Message, "/srv/b:1") {
		t.Errorf("got %+v", s.Problems)
	}
}
