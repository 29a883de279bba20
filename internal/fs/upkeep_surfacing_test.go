package fs_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/keyspace"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A front-end dies with a change on just one drive, which is then swapped for an older
// copy of itself. The cleaner and the sweep free what that change points at. When the
// drive is put back, the change must not take effect, or the file would be unreadable.
func TestSafetyASurfacingChangeLosesNothingAcked(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	old, unacked := strings.Repeat("o", 100<<10), strings.Repeat("u", 100<<10)
	for _, what := range []string{"write", "split"} {
		for n, caught := 1, true; caught; n++ {
			t.Run(fmt.Sprint(what, "/", n), func(t *testing.T) {
				stage(t, func(s *scene) {
					for i := range 200 {
						if s.do(s.put(fmt.Sprint("k", i), "x")); i == 100 {
							s.do(s.put("f", old))
						}
					}
					s.b.WithUpkeep()
					time.Sleep(30 * time.Second)
					ino, write := s.ino("f"), s.write("f", 0, unacked)
					before := map[*sim.Drive]sim.Snapshot{}
					for id := range s.b.Session.Map().Drives {
						d := s.Enclosure(id / 3).Drive(id % 3)
						before[d] = d.Snapshot()
					}
					var enclosure, slot int
					nth := sim.Nth(n)
					trap := s.a.Host.PauseAfter(func(e int, op *fabric.Op) bool {
						enclosure, slot = e, int(op.Slot)
						return len(op.Patches) > 0 && len(op.Compare.Data) == 24 && nth(e, op)
					})
					caught = stack.Interrupt(s.a.Host, trap, func() error {
						if what == "split" {
							return s.a.DB.Cut(s.Context(), codec.Writer{keyspace.Inodes}.Word(uint64(ino)))
						}
						return write(s.a, s.caller())
					}).Caught
					if s.a.Host.Kill(); !caught {
						return
					}
					drive := s.Enclosure(enclosure).Drive(slot)
					itself := drive.Snapshot()
					drive.RollBack(before[drive])
					time.Sleep(90 * time.Second)
					drive.RollBack(itself)
					time.Sleep(30 * time.Second)
					got := make([]byte, len(old))
					if _, _, err := s.Start().Read(s.Context(), root, ino, 0, got); err != nil || !bytes.Equal(got, []byte(old)) && !bytes.Equal(got, []byte(unacked)) {
						report, _ := s.b.Fsck(s.Context(), false)
						s.Fatalf("an acked file cannot be read: %v; fsck: %s, %d problems", err, report.Verdict, len(report.Problems))
					}
				})
			})
		}
	}
}
