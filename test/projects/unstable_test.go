package projects

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

// plenty is an fs.Memory that never runs out.
type plenty struct{}

func (plenty) TryAcquire(int64) bool { return true }
func (plenty) Release(int64)         {}

// piece is the least write that can be unstable by itself.
const piece = 64 << 10

func TestAnUnstableWriteIsRefusedOverQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: piece}))
		l.Must(l.b.write("/p/f", ""))
		file, data := l.attr("/p/f").Ino, make([]byte, 2*piece)
		wrote, err := l.a.WriteUnstable(l.Context(), l.a.caller(), file, 0, data, plenty{})
		if l.Must(err); !wrote.Unstable {
			l.Fatal("the write was made durable")
		}
		time.Sleep(maxAge)
		l.refused(errorOf(l.a.WriteUnstable(l.Context(), l.a.caller(), file, 2*piece, data, plenty{})), fs.ErrQuota)
	})
}

// The writes are too many for one CAS, so the file can go into the trash between two.
func TestAFileGoesIntoTheTrashWhileItsWritesArePublished(t *testing.T) {
	const writes, stride = 70, 1 << 20
	data := bytes.Repeat([]byte("u"), piece)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{Trash: time.Hour}))
		l.Must(errors.Join(l.b.write("/p/f", "old"), l.a.write("/other", string(data))))
		file := l.attr("/p/f").Ino
		verifier := l.a.Verifier(file)
		for i := range int64(writes) {
			l.Must(errorOf(l.a.WriteUnstable(l.Context(), l.a.caller(), file, (1+i)*stride, data, plenty{})))
		}
		sleeper := pause(l.a.Host, func() error {
			l.a.FlushAll(l.Context())
			return nil
		})
		l.Must(l.b.remove("/p/f"))
		l.Must(sleeper.Wake())
		l.Must(l.b.restore("/p/f"))

		attr, committed, err := l.a.Commit(l.Context(), fs.Caller{}, file)
		l.Must(err)
		// Its size must tell of just those writes that an extension shows to be there.
		l.Must(l.b.change("/p/f", fs.Change{Size: new(int64((writes + 1) * stride))}))
		want := int64(len("old"))
		for offset, first := int64(stride), make([]byte, 1); offset <= writes*stride; offset += stride {
			_, _, err := l.b.Read(l.Context(), root, file, offset, first)
			l.Must(err)
			if first[0] != 0 {
				want = offset + piece
			} else if committed == verifier {
				l.Fatalf("the committed write at %d is missing", offset)
			}
		}
		if attr.Size != want {
			l.Fatalf("the file has %d bytes, want %d", attr.Size, want)
		}
		l.recount(l.a, l.b)
		l.expectUsage("/p", l.trueUsage("/p"))
		l.expectClean()
	})
}
