package restart

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// No upkeep runs, so the avoided enclosure has the only copy of what was in the root's group before.
func TestWhatWasAckedSurvivesTwoDrivesBesideAnAvoidedEnclosure(t *testing.T) {
	for seed := range uint64(3) {
		stack.Run(t, clustertest.Options{Seed: seed + 1, Enclosures: 5}, func(w *stack.World) {
			f := w.Start()
			m := f.Session.Map()
			members := m.Groups[0].Members
			slow := m.Drives[members[seed].Drive].Enclosure
			random := rand.NewChaCha8([32]byte{byte(seed)})
			var contents [][]byte
			save := func() {
				content := make([]byte, []int{100, 8 << 10, 300 << 10}[len(contents)%3])
				random.Read(content)
				attr, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, fmt.Sprint(len(contents)), fs.Spec{Kind: fs.Regular})
				w.Must(err)
				_, err = f.Write(w.Context(), fs.Caller{}, attr.Ino, 0, content)
				w.Must(err)
				contents = append(contents, content)
			}
			for avoidedFor := 0; avoidedFor < 6; save() {
				avoidedFor += len(f.Session.Map().Avoided())
				if len(contents) == 6 {
					w.Enclosure(int(slow)).Stutter(450*time.Millisecond, time.Millisecond)
				}
				if len(contents) == 50 {
					w.Fatal("the enclosure is not avoided")
				}
			}

			for _, x := range slices.DeleteFunc(slices.Clone(members), func(x cluster.Member) bool { return x == members[seed] }) {
				w.Drive(m, x.Drive).Empty()
			}
			reader := w.Start()
			for name, content := range contents {
				attr, _, err := reader.Lookup(w.Context(), fs.Caller{}, fs.Root, fmt.Sprint(name))
				w.Must(err)
				found := make([]byte, len(content))
				_, _, err = reader.Read(w.Context(), fs.Caller{}, attr.Ino, 0, found)
				if w.Must(err); !bytes.Equal(found, content) {
					w.Errorf("file %d has other bytes", name)
				}
			}
		})
	}
}
