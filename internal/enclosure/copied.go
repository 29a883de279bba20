package enclosure

// A copy of a drive's files has the original's place in the cluster. If both served, each could
// vote for another map, and the cluster would split. So a copy serves nothing until it is adopted.
//
// Each label has the time at which its file was born. No program can set that, so it differs in
// a copy, and stays the same through a rename, a remount or a reboot.
//
// A copy is reported as lost, and its files are left as they are. A front-end adopts it if the
// cluster can do without it (see package cluster), and otherwise an operator may.

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"shoal/internal/fabric"
)

// A copiedError says that a drive's files are a copy, which has not been adopted.
type copiedError struct{ report fabric.DriveReport }

func (copiedError) Error() string { return fabric.ErrCopied.Error() }

func (copiedError) Unwrap() error { return fabric.ErrCopied }

func (a *area) knowsBirth() bool { return a.born != 0 && a.label.born != 0 }

// checkOriginal fails if the files are a copy, other than the one with the adopted name.
func (s *store) checkOriginal(adopted uint64) error {
	if s.super.owner == 0 {
		return nil // It has no place in a cluster.
	}
	var name uint64
	for _, a := range s.areas() {
		if !a.knowsBirth() {
			continue
		}
		if a.born == a.label.born {
			return nil // No other original can run without this file.
		}
		name = a.born
	}
	if name == 0 || name == adopted {
		return nil
	}
	return copiedError{fabric.DriveReport{Lost: true, Incarnation: name, Owner: s.super.owner}}
}

// unopenedCopy returns the report of a copy that is in the slot.
func (slot *driveSlot) unopenedCopy() (_ fabric.DriveReport, found bool) {
	var copied copiedError
	if failure := slot.failure.Load(); failure == nil || !errors.As(*failure, &copied) {
		return fabric.DriveReport{}, false
	}
	if copied.report.Incarnation == slot.adopted.Load() {
		copied.report.Incarnation = 0
	}
	return copied.report, true
}

// adopt lets the slot's copy open, if it has the given name.
func (slot *driveSlot) adopt(name uint64) {
	if report, _ := slot.unopenedCopy(); report.IsCopy() && report.Incarnation == name {
		slot.adopted.Store(name)
		slot.log.Info("the cluster has adopted the copy, and will verify it")
	}
}

// IsCopy reports whether the drive in a directory, which no enclosure is serving, waits to be adopted.
func IsCopy(path string) bool {
	isCopy, _ := withCopy(path, func(*store) error { return nil }) // Its enclosure will tell of any failure.
	return isCopy
}

// Adopt makes an original of the copy in a directory. If the drive is no copy, it changes nothing.
func Adopt(path string) (wasCopy bool, _ error) {
	return withCopy(path, func(s *store) error {
		// One label is enough, and the next opening writes the others.
		a := s.areas()[slices.IndexFunc(s.areas(), (*area).knowsBirth)]
		modified, err := a.file.Modified()
		if err != nil {
			return err
		}
		if err := a.stamp(); err != nil {
			return err
		}
		// Otherwise the drive would give up its epoch, by which copies of different ages are noticed.
		if err := a.file.SetModified(modified); err != nil {
			return err
		}
		return a.file.Sync()
	})
}

// withCopy calls use with the files of a drive, if they are a copy.
func withCopy(path string, use func(*store) error) (isCopy bool, _ error) {
	dir, err := Options{}.openHostDirectory(path)
	if errors.Is(err, errInUse) {
		return false, checkServedOriginal(path)
	} else if err != nil {
		return false, err
	}
	defer dir.Close()
	s := newStore(dir, slog.New(slog.DiscardHandler))
	defer s.close()
	if err := s.openFiles(false); err != nil {
		return false, fmt.Errorf("cannot be opened: %w", err)
	}
	if s.checkOriginal(0) == nil {
		return false, nil
	}
	return true, use(s)
}

var errBeingOpened = errors.New("its enclosure is still opening it: try again")

// checkServedOriginal fails if the files that an enclosure has locked may yet turn out to be a copy.
func checkServedOriginal(dir string) error {
	if slices.ContainsFunc(fileNames, func(name string) bool { return passesForOriginal(filepath.Join(dir, name)) }) {
		return nil
	}
	return errBeingOpened
}

// passesForOriginal only reads the file, so a running drive takes no alarm.
func passesForOriginal(path string) bool {
	opened, err := os.Open(path)
	if err != nil {
		return false
	}
	defer opened.Close()
	a := area{file: &hostFile{File: opened, path: path, fd: int(opened.Fd())}}
	if a.born, err = a.file.Born(); err != nil {
		return false
	}
	if _, err := opened.ReadAt(a.seen[:], 0); err != nil {
		return false
	}
	intact, _ := unseal(a.seen[:], labelMagic, a.label.words()...)
	return intact && (!a.knowsBirth() || a.born == a.label.born)
}
