package mount

import (
	"testing"

	"shoal/internal/nfsclient"
)

// Two front-ends whose clocks differ report the ctime of a busy file.
func TestACtimeThatGoesBackStandsForChanges(t *testing.T) {
	var own ownChanges
	for _, sec := range []uint32{10, 8, 9} {
		ctime := nfsclient.Time{Sec: sec}
		if isExplained, _ := own.explain(ctime); isExplained {
			t.Errorf("the pages would be kept at %d", sec)
		}
		own.noteShown(ctime, 0)
		if isExplained, _ := own.explain(ctime); !isExplained {
			t.Errorf("the pages would be dropped twice at %d", sec)
		}
	}
}
