package projects

// Restores of keys that end in a slash.

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/testtier"
)

func TestKeysThatEndInASlashComeBackFromTheTrash(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		l.Must(l.b.withDraft("", func(d *fs.Draft) error {
			return errorOf(l.b.Put(l.Context(), root, "p", "d/", d, fs.Label{Tag: []byte("tag"), Meta: []byte("meta")}, nil))
		}))
		l.Must(errors.Join(l.b.put("/p/d/f", "1"), l.b.deleteKey("/p/d/")))
		l.refused(errorOf(l.b.Head(l.Context(), root, "p", "d/")), fs.ErrNotFound)
		l.Must(errors.Join(l.b.deleteKey("/p/d/f"), l.b.restore("/p")))
		marker, err := l.b.Head(l.Context(), root, "p", "d/")
		if l.Must(err); string(marker.Tag) != "tag" || string(marker.Meta) != "meta" {
			l.Fatalf("the key has come back with %+v", marker.Label)
		}
	})
}

func TestAFilesRestoreDoesNotBringBackItsDirectorysKey(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/d/", ""), l.b.put("/p/d/f", "1")))
		l.Must(errors.Join(l.b.deleteKey("/p/d/"), l.b.deleteKey("/p/d/f"), l.b.restore("/p/d/f")))
		l.refused(errorOf(l.b.Head(l.Context(), root, "p", "d/")), fs.ErrNotFound)
	})
}

func TestTheKeyOfADirectoryThatStayedComesBackFromTheTrash(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.put("/p/d/", ""), l.b.put("/p/d/f", "1"), l.b.deleteKey("/p/d/")))
		l.either(l.b.restore("/p/d"), fs.ErrNotFound)
		if _, err := l.b.Head(l.Context(), root, "p", "d/"); err != nil {
			l.Error("the key has not come back:", err)
		}
	})
}

func TestTheKeyOfADirectoryThatStayedIsAnItemOfTheTrash(t *testing.T) {
	testtier.Heavy(t)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Minute}), l.b.put("/p/d/f", "1")))
		for _, end := range []func(){
			func() { l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p"))) },
			func() { l.Must(l.b.restore("/p")) },
			func() { time.Sleep(15 * time.Minute) },
		} {
			l.Must(errors.Join(l.b.put("/p/d/", ""), l.b.deleteKey("/p/d/")))
			l.expectTrash("/p", "/p/d/")
			end()
			time.Sleep(maxAge)
			l.expectTrash("/p", "")
			l.expectUsage("/p", project.Usage{Bytes: 1, Files: 1})
		}
		l.expect("/p", "d/ d/f=1")
		l.expectClean()
	})
}
