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
		"real policy": fmt.Sprintf("5>map/shared:ppt,pu0,1sp,pr2:%s:%d:120", strings.Repeat("OOIIYWDNFSPKJHUBERGZL,", 12), maxStrays),
	})
}

// features returns others, with or without that of pipelined updates.
func (m *machine) features(others []cluster.Feature) []cluster.Feature {
	others = slices.DeleteFunc(others, func(f cluster.Feature) bool { return f == cluster.PipelinedUpdates })
	if m.pipelineDepth == 0 {
		return others
	}
	return append(others, cluster.PipelinedUpdates)
}
