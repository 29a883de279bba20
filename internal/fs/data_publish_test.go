package fs_test

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// A write into a hole is published in two steps. If its front-end is lost between them, an older
// truncate must still be refused: the write's repetition finds its receipt, and stores nothing.
func TestAHeldTruncateSparesAWriteThatIsHalfPublished(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			stage(t, func(s *scene) {
				file := s.newFile("f")
				s.do(s.write("f", 0, string(pieces("o"))), s.truncate("f", 2*piece))
				s.scatter()
				s.expectPieces(s.a, file, "o.")
				s.hold(s.a, s.newFile("first"), 0, "x") // so that a has a segment
				s.a.FlushAll(s.Context())

				truncater := s.caller()
				time.Sleep(time.Second)
				writer := s.caller()
				_, err := s.a.WriteUnstable(s.Context(), writer, file, piece, pieces("a"), plenty())
				s.Must(err)
				sleeper := pause(s.a.Host, func() error {
					_, _, err := s.a.Commit(s.Context(), root, file)
					return err
				})
				s.a.Host.Kill()
				sleeper.Wake()

				_, truncateErr := s.b.SetAttr(s.Context(), truncater, file, fs.Change{Size: new(int64(piece))})
				writer.Arrived = time.Now()
				_, err = s.b.Write(s.Context(), writer, file, piece, pieces("a"))
				s.Must(err)
				s.Logf("the held truncate got %v", truncateErr)
				s.expectPieces(s.b, file, "oa")
			})
		})
	}
}
