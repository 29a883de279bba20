package cell

// The model check of pipelined updates. The page's first counter is 10, so with a depth of 5 the next four may be pipelined.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"shoal/internal/cluster"
	"shoal/test/testtier"
)

var pipelineScenarios = []string{
	"5>shared:p,p,r::0:3",
	"3>shared:p,t::1:5",
	"5>shared:p,p:L@0:0:3",
	// Each of these fails without some rule. journal/design/pipelined-updates.md has the list.
	"5>split:p,r::0:6",
	"5>piled:p:B@0,B@0:0:4",
	"3>shared:p,p:S@2,R@0,R@1:0:2",
	"5>piled:m:S,T,T:0:8",
	"5>piled:p:B@0,S@2,R@0,R@1:0:8",
}

var largePipelineScenarios = []string{
	"5>shared:p,p,0::0:2",
	"5>shared:p,p,p::0:3",
	"5>owned:u,p,p::0:3",
	"3>shared:p,p::1:5",
	"5>shared:p,p:RGZL:0:3",
	"5>shared:p,p:SPBEXCM:0:3",
	"5>shared:p,p,s:V:0:5",
	"5>shared:p,p:S,R,R:0:2",
	"5>map/shared:p,p:O@0:0:4",
	"5>piled:p:*L,*L:0:8",
	"5>split:p:*L,*L:0:8",
	"5>piled:p:SP,RT,RT:0:8",
	"5>piled:p:BS,RG:1:8",
	"5>piled:p,m:G@1.,S@2,T@0,T@1:0:5",
	"5>piled:p,r::1:6",
	"5>split:p,p::1:5",
	"5>piled:t,t:E:0:4",
	"5>piled:p,0:XBLZ:0:4",
	"5>split:r,r:RGZL:0:6",
	"5>map/piled:p:O@0,O@0,RB@.:0:6",
}

// The first member's drive must keep rule 2.
func TestTheModelFindsThatPipelinedUpdatesNeedADrivesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if s := "5>shared:p,p:A:0:4"; exhaust(t, plot(s)) == "" {
			t.Errorf("nothing was found in %s", s)
		}
	})
}

func TestRandomWalksWithPipelinedUpdates(t *testing.T) {
	testtier.Long(t)
	walkThroughEach(t, map[string]string{
		"sketched":    fmt.Sprintf("5>shared:ppt,pu0,1sp,pm2:%s:%d:60", strings.Repeat("*LLF,", 6), maxStrays),
		"from a fork": fmt.Sprintf("5>split:pp,rpr,mp,1p:%s:%d:60", strings.Repeat("*LLF,", 6), maxStrays),
		"real policy": fmt.Sprintf("5>map/shared:ppt,pu0,1sp,pr2:%s:%d:120", strings.Repeat("OOIIYWDNFSPKJHUBERGZL,", 12), maxStrays),
	})
}

// pileUp leaves the work of dead writers on the members. It would take three more sessions to get there, and too many states.
func (k *checker) pileUp(w *world) {
	g := group{m: (&puppet{machine: k.machine, at: step{chart: w.chart}}).Map(), addr: checked}
	g.Group = &g.m.Groups[0]
	update := func(member int, entry uint8, how pedigree) {
		drive := uint8(g.Members[member].Drive)
		d := &w.disks[drive]
		page := k.image(d.page).clone()
		counter := page.header().counter() + 1
		(&puppet{at: step{call: call{entry: entry}}}).edit(page.body())
		page.addReceipt(cluster.SessionID(entry), counter)
		page.seal(g, counter, cluster.SessionID(entry), how)
		if k.write(w, drive, k.bytesID(page[:])); k.drivesRemember {
			d.remembered = d.page
		}
		if d.epoch = uint8(g.m.Epoch); k.policy != sketched {
			d.mark = d.epoch
		}
	}
	update(0, 0xd, ordered|pipelined)
	update(0, 0xe, ordered|pipelined)
	if k.origin == split {
		update(1, 0xc, 0)
		update(2, 0xc, 0)
	}
}

// features returns others, with or without that of pipelined updates.
func (m *machine) features(others []cluster.Feature) []cluster.Feature {
	others = slices.DeleteFunc(others, func(f cluster.Feature) bool { return f == cluster.PipelinedUpdates })
	if m.pipelineDepth == 0 {
		return others
	}
	return append(others, cluster.PipelinedUpdates)
}
