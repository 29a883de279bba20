package projects

// Restores of trees that an early mount left hidden, since files in them were open.

import (
	"errors"
	"path"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
)

// hideDir renames a directory to a hidden name beside it, and leaves its inode as early builds did.
func (l *lab) hideDir(from, to string) error {
	dir := l.attr(from).Ino
	err := l.b.rename(from, to)
	l.rewriteInodes(func(n *schema.Inode) {
		if n.Ino == dir {
			n.Name = []byte(fs.HiddenPrefix + "/" + path.Base(from))
		}
	})
	return err
}

// hideRun makes and removes /p/exp/run as such a mount did if its log is open. It returns what follows the close.
func (l *lab) hideRun() (closeLog func()) {
	const log, run = fs.HiddenPrefix + "1", "/p/exp/" + fs.HiddenPrefix + "2"
	l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "exp/ exp/run/ exp/run/w=1 exp/run/log=")))
	l.Must(errors.Join(l.b.remove("/p/exp/run/w"), l.b.rename("/p/exp/run/log", "/p/exp/run/"+log), l.hideDir("/p/exp/run", run)))
	return func() { l.Must(errors.Join(l.b.remove(run+"/"+log), l.b.rmdir(run))) }
}

func TestATreeThatAMountHasHiddenKeepsItsPathInTheTrash(t *testing.T) {
	play(t, func(l *lab) {
		l.hideRun()()
		l.Must(l.b.restore("/p/exp/run"))
		l.expect("/p/exp/run", fs.HiddenPrefix+"1= w=1")
	})
}

func TestATreeThatAMountHasHiddenCanBeRestoredWhileItsFileIsOpen(t *testing.T) {
	const log, logs, run = fs.HiddenPrefix + "1", fs.HiddenPrefix + "2", fs.HiddenPrefix + "3"
	t.Parallel()
	for _, madeAgain := range []string{"", "run/"} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "run/ run/w=1 run/logs/ run/logs/idle=2 run/logs/log=3")))
			l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.remove("/p/run/logs/idle"), l.b.rename("/p/run/logs/log", "/p/run/logs/"+log)))
			l.Must(errors.Join(l.hideDir("/p/run/logs", "/p/run/"+logs), l.hideDir("/p/run", "/p/"+run)))
			l.expectTrash("/p/run", "/p/run/logs/idle /p/run/w")
			l.Must(errors.Join(l.b.build("/p", madeAgain), l.b.restore("/p/run"), l.b.write("/p/run/logs/new", "4")))
			l.expect("/p/run", "logs/ logs/"+log+"=3 logs/idle=2 logs/new=4 w=1")
		})
	}
}

func TestARestoreOfAHiddenTreeBringsBackADirectoryThatHeldOnlyOpenFiles(t *testing.T) {
	const log, day, logs, run = fs.HiddenPrefix + "1", fs.HiddenPrefix + "2", fs.HiddenPrefix + "3", fs.HiddenPrefix + "4"
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "run/ run/w=1 run/logs/ run/logs/day/ run/logs/day/log=3")))
		l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.rename("/p/run/logs/day/log", "/p/run/logs/day/"+log), l.hideDir("/p/run/logs/day", "/p/run/logs/"+day)))
		l.Must(errors.Join(l.hideDir("/p/run/logs", "/p/run/"+logs), l.hideDir("/p/run", "/p/"+run), l.b.restore("/p/run")))
		l.expect("/p/run", "logs/ logs/day/ logs/day/"+log+"=3 w=1")
	})
}

// Nothing of the other directory of that name may come back with it.
func TestARestoreChoosesTheLaterOfAHiddenDirectoryAndOneInTheTrash(t *testing.T) {
	t.Parallel()
	makeAndRemove := func(l *lab) {
		l.Must(errors.Join(l.b.build("/p/exp", "run/ run/other=2"), l.b.remove("/p/exp/run/other"), l.b.rmdir("/p/exp/run")))
	}
	playWithoutUpkeep(t, func(l *lab) {
		l.hideRun()
		makeAndRemove(l)
		l.Must(l.b.restore("/p/exp/run"))
		l.expect("/p/exp/run", "other=2")
	})
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "exp/")))
		makeAndRemove(l)
		l.Must(errors.Join(l.b.build("/p/exp", "run/ run/w=1"), l.b.remove("/p/exp/run/w")))
		l.Must(errors.Join(l.hideDir("/p/exp/run", "/p/exp/"+fs.HiddenPrefix+"1"), l.b.restore("/p/exp/run")))
		l.expect("/p/exp", "run/ run/w=1")
	})
}

func TestAHiddenDirectoryDoesNotTakeThePlaceOfANewerOneInTheTrash(t *testing.T) {
	t.Parallel()
	for _, isRemovedAtOnce := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			closeLog := l.hideRun()
			l.Must(l.a.build("/p/exp", "run/ run/w=2"))
			if isRemovedAtOnce {
				l.Must(errors.Join(l.b.removeTree("/p/exp"), l.b.restore("/p/exp")))
			} else {
				l.Must(errors.Join(l.b.remove("/p/exp/run/w"), l.b.rmdir("/p/exp/run")))
				closeLog()
				l.Must(l.b.restore("/p/exp/run"))
			}
			l.expect("/p/exp/run", "w=2")
		})
	}
}

func TestAHiddenNameThatAnEarlyMountLeftIsNoLink(t *testing.T) {
	t.Parallel()
	const hidden = "/" + fs.HiddenPrefix + "1"
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.write("/f", "1"), l.b.link("/f", hidden)))
		l.rewriteInodes(func(n *schema.Inode) {
			if n.Kind == fs.Regular {
				n.HiddenLinks = 1
			}
		})
		expectLinks := func(want uint32) {
			if got := l.attr("/f").ShownLinks(0); got != want {
				l.Errorf("the file shows %d links, want %d", got, want)
			}
		}
		expectLinks(1)
		l.Must(l.b.rename(hidden, "/rescued"))
		expectLinks(2)
	})
}
