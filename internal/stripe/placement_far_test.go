package stripe

import (
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
)

// claimWholeBuffer returns, for each segment in turn, whether it has a copy in the first enclosure.
func (r *rig) claimWholeBuffer() (usesFirst []bool) {
	f := r.join()
	time.Sleep(time.Second)
	m := f.session.Map()
	for {
		claimed, err := f.claim(r.ctx, m, buffer, forClients, 1)
		if errors.Is(err, errNoRoom) {
			return usesFirst
		}
		r.must(err)
		usesFirst = append(usesFirst, slices.ContainsFunc(claimed[0].strips, func(st strip) bool { return m.Drives[st.drive].Enclosure == 0 }))
	}
}

func TestTheBufferUsesAFarEnclosureLastAndLosesLittleRoomByThat(t *testing.T) {
	t.Parallel()
	o := clustertest.Options{Enclosures: 12, DriveSize: 64 * mib, BufferSize: 12 * mib}
	var even, uneven []bool
	inBubble(t, o, func(r *rig) { even = r.claimWholeBuffer() })
	inBubble(t, o, func(r *rig) {
		r.Enclosure(0).Detour(10*time.Millisecond, 10*time.Millisecond)
		uneven = r.claimWholeBuffer()
	})
	const firstFew = 10 // An arena has twelve.
	if !slices.Contains(even[:firstFew], true) || slices.Contains(uneven[:firstFew], true) {
		t.Errorf("it is used thus when it is near: %v; and when it is far: %v", even, uneven)
	}
	if len(uneven) < len(even)*(o.Enclosures-1)/o.Enclosures {
		t.Errorf("the buffer holds %d segments, where it held %d", len(uneven), len(even))
	}
}
