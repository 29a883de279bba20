package projects

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
)

func TestASnapshotCountsNoLinkInARemovedTree(t *testing.T) {
	openbug.OnRequest(t, "SUSPECT1", `has one name, and 2 links`)
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "f=1 old/"), l.b.link("/p/f", "/p/old/f")))
		l.Must(errors.Join(l.b.removeTree("/p/old"), l.b.snapshot("/p", "v1")))
		if file, err := l.b.locate("/p/.snapshot/v1/f"); err != nil || file.Links != 1 {
			l.Errorf("the file has one name, and %d links (%v)", file.Links, err)
		}
	})
}

func TestAnUploadOutlivesTheReservationOfANameInItsKey(t *testing.T) {
	openbug.OnRequest(t, "KEEPER5", `a snapshot cannot be changed`)
	play(t, func(l *lab) {
		l.Must(l.b.build("/", "p/"))
		up, err := l.b.startUpload("/p/.snapshot/f")
		l.Must(err)
		l.Must(errors.Join(up.putPart(1, "part"), l.b.addProject("/p", project.Settings{})))
		l.Must(up.complete())
	})
}

// GNU mv looks at each new name but the last.
func TestATreeIsFoundInTheDropBoxJustAfterItsMove(t *testing.T) {
	openbug.OnRequest(t, "WEEK5", `it is not in the drop box`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/"), l.b.rename("/p/d", "/p/.trash/d")))
		if _, err := l.b.find("/p/.trash/d"); errors.Is(err, fs.ErrNotFound) {
			l.Error("it is not in the drop box")
		}
	})
}

// tar takes a directory whose times have moved for one that has changed.
func TestTheListOfSnapshotsKeepsItsTimes(t *testing.T) {
	openbug.OnRequest(t, "PUB8", `its ctime has moved`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.snapshot("/p", "v1")))
		before, err := l.b.locate("/p/.snapshot")
		l.Must(err)
		time.Sleep(time.Second)
		after, err := l.b.locate("/p/.snapshot")
		l.Must(err)
		if after.Ctime != before.Ctime {
			l.Error("its ctime has moved")
		}
	})
}

func TestARestoreLeavesTheJournalOfAYoungDatabase(t *testing.T) {
	openbug.OnRequest(t, "WEEK1", `the journal has come back`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "db=1 journal=old"), l.b.remove("/p/journal")))
		time.Sleep(3 * time.Second)
		l.Must(l.b.remove("/p/db"))
		_, refusal := l.b.undo("/p", 0)
		if _, err := l.b.find("/p/journal"); refusal == nil && err == nil {
			l.Error("the journal has come back")
		}
	})
}
