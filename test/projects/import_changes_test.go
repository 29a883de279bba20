package projects

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/importer"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Renaming a directory moves no ctime of its files, and files that are written within one tick of the clock have the same.
func TestAnImportSeesAnotherFileWithTheSameSizeAndTimes(t *testing.T) {
	play(t, func(l *lab) {
		d := l.newLocalDir("current/ next/ current/f=1 next/f=2")
		// Each change takes microseconds, so two soon fall within one tick.
		for range 1000 {
			var old, next unix.Stat_t
			l.Must(errors.Join(os.Chtimes(d.at("current/f"), time.Time{}, time.Unix(1e9, 0)), os.Chtimes(d.at("next/f"), time.Time{}, time.Unix(1e9, 0))))
			if l.Must(errors.Join(unix.Stat(d.at("current/f"), &old), unix.Stat(d.at("next/f"), &next))); old.Ctim == next.Ctim {
				break
			}
			d.write("current/f", "1") // Linux takes a finer time for the first change after a stat.
			d.write("next/f", "2")
		}
		l.expectImport(d.source(), 2, 0)
		l.Must(errors.Join(os.RemoveAll(d.at("current")), os.Rename(d.at("next"), d.at("current"))))
		l.expectImport(d.source(), 1, 0)
		if got, err := l.b.get("/in/current/f"); got != "2" {
			l.Errorf("the file has %q: %v", got, err)
		}
	})
}

// A walk of days meets inode numbers that have been freed and used again.
func TestAnImportLinksNoNameToAnInodesEarlierContent(t *testing.T) {
	play(t, func(l *lab) {
		d := l.newLocalDir("a/ b/ c/ a/old=1")
		outside := l.newLocalDir("")
		l.Must(os.Link(d.at("a/old"), outside.at("f")))
		l.expectImport(d.source(), 1, 0)
		d.write("b/.snapshot", "is reported between the two names")
		_, err := importer.Run(l.b.Session.Context(), l.b.FS, d.source(), "/in", importer.Options{Report: func(string, error) {
			outside.write("f", "newer")
			l.Must(os.Rename(d.at("a/old"), d.at("c/new")))
		}})
		l.expectError("the import", err, importer.ErrIncomplete)
		if got, err := l.b.get("/in/c/new"); got != "newer" {
			l.Errorf("the file has %q: %v", got, err)
		}
	})
}

func TestAnImportGoesOnAfterAnAttributeOfItsTopHasChanged(t *testing.T) {
	play(t, func(l *lab) {
		d := l.newLocalDir("")
		l.expectImport(d.source(), 0, 0)
		l.Must(l.a.setXattr("/in", "mine"))
		d.setXattr(".", "the source's")
		d.write("f", "1")
		var problems []string
		if _, err := unix.Getxattr(d.top, "user.a", nil); err == nil {
			problems = []string{"."}
		}
		l.expectImport(d.source(), 1, 0, problems...)
	})
}

// A restore uses the same Builder.
func TestABuilderMakesNoFileLongerThanTheLimit(t *testing.T) {
	play(t, func(l *lab) {
		builder, err := l.b.NewBuilder(l.Context())
		l.Must(err)
		defer builder.Close()
		_, err = builder.Make(schema.NameIn{Dir: fs.Root, Name: "f"}, &fs.Description{Kind: fs.Regular, Size: fs.MaxFileSize + 1}, nil)
		l.expectError("a file of holes", err, fs.ErrTooLarge)
	})
}

// The plain files are enough to share a stripe, and the transactions of their inodes and names.
func TestAnImportThatCatchesUpMayStopAtAnyWrite(t *testing.T) {
	every := 1
	if testtier.Quick() {
		every = 11
	}
	atEveryNthWrite(t, every, func(l *lab, pause stack.Pause) {
		const plainFiles = 12
		d := l.newLocalDir("first=old")
		l.Must(os.Link(d.at("first"), d.at("second")))
		l.expectImport(d.source(), 2, 0)
		d.write("first", "newer")
		for i := range plainFiles {
			d.write(fmt.Sprint(i), noise(uint64(i), 120_000))
		}
		importing := pause(l.a.Host, func() error {
			_, _, err := l.a.importTo("/in", d.source(), importer.Options{})
			return err
		})
		for _, name := range []string{"first", "second"} {
			if got, err := l.b.get("/in/" + name); got != "old" && got != "newer" {
				l.Errorf("%s has %q: %v", name, got, err)
			}
		}
		counts, reported, err := l.b.importTo("/in", d.source(), importer.Options{Verify: true})
		if err != nil || counts.Files+counts.Unchanged != plainFiles+2 {
			l.Fatalf("the second run did %+v, reported %q, and ended with %v", counts, reported, err)
		}
		d.expectEqual()
		_ = importing.Wake() // It may fail, but must undo nothing.
		l.expectImport(d.source(), 0, plainFiles+2)
		d.expectEqual()
	})
}
