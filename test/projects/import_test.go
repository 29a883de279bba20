package projects

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/importer"
	"shoal/internal/parallel"
	"shoal/test/stack"
)

// A localDir is a source on this machine.
type localDir struct {
	*lab
	top string
}

// newLocalDir takes names, of which those that end in a slash are directories, and the rest are NAME=CONTENT.
func (l *lab) newLocalDir(picture string) localDir {
	d := localDir{l, l.TempDir()}
	for word := range strings.FieldsSeq(picture) {
		if name, content, isFile := strings.Cut(word, "="); isFile {
			d.write(name, content)
		} else {
			l.Must(os.Mkdir(d.at(name), 0o755))
		}
	}
	return d
}

func (d localDir) at(name string) string { return filepath.Join(d.top, name) }

// write must give a file another size, since the importer's wait for the kernel's clock is in virtual time.
func (d localDir) write(name, content string) {
	d.Must(os.WriteFile(d.at(name), []byte(content), 0o644))
}

// setXattr does nothing where the machine has none.
func (d localDir) setXattr(name, value string) {
	if err := unix.Setxattr(d.at(name), "user.a", []byte(value), 0); !errors.Is(err, unix.ENOTSUP) {
		d.Must(err)
	}
}

func (d localDir) source() importer.Source {
	source, err := importer.Directory(d.top)
	d.Must(err)
	return source
}

// importTo also returns the paths that were reported, in order.
func (u user) importTo(to string, source importer.Source, o importer.Options) (counts importer.Counts, reported []string, err error) {
	o.Report = func(path string, _ error) { reported = append(reported, path) }
	counts, err = importer.Run(u.Session.Context(), u.FS, source, to, o)
	slices.Sort(reported)
	return counts, reported, err
}

// expectImport imports to /in, and verifies.
func (l *lab) expectImport(source importer.Source, files, unchanged int64, problems ...string) {
	l.Helper()
	got, reported, err := l.b.importTo("/in", source, importer.Options{Verify: true})
	if got.Files != files || got.Unchanged != unchanged || !slices.Equal(reported, problems) || errors.Is(err, importer.ErrIncomplete) != (problems != nil) {
		l.Fatalf("the import did %+v, reported %q, and ended with %v", got, reported, err)
	}
	if problems == nil {
		l.Must(err)
	}
}

// expectEqual compares /in with all that an import must keep of the directory.
func (d localDir) expectEqual() {
	d.Helper()
	ctx, twins := d.Context(), map[uint64]fs.Ino{}
	d.Must(filepath.WalkDir(d.top, func(local string, _ os.DirEntry, err error) error {
		var st unix.Stat_t
		d.Must(errors.Join(err, unix.Lstat(local, &st)))
		p := "/in" + strings.TrimPrefix(local, d.top)
		a := d.attr(p)
		got, want := fmt.Sprintln(a.Mode, a.UID, a.GID, int64(a.Mtime)), fmt.Sprintln(st.Mode&0o7777, st.Uid, st.Gid, st.Mtim.Nano())
		var gotBody, wantBody string
		switch st.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			page, err := d.b.ReadDir(ctx, root, a.Ino, 0, 1<<20)
			names, localErr := os.ReadDir(local)
			d.Must(errors.Join(err, localErr))
			gotBody, wantBody = fmt.Sprint(len(page.Entries)), fmt.Sprint(len(names))
		case unix.S_IFLNK:
			gotBody, _, _ = d.b.Readlink(ctx, a.Ino)
			wantBody, _ = os.Readlink(local)
		case unix.S_IFREG:
			buffer := make([]byte, st.Size+1)
			data, err := os.ReadFile(local)
			n, _, readErr := d.b.Read(ctx, root, a.Ino, 0, buffer)
			d.Must(errors.Join(err, readErr))
			gotBody, wantBody = string(buffer[:n]), string(data)
			if twins[st.Ino] == 0 {
				twins[st.Ino] = a.Ino
			}
			got, want = got+fmt.Sprint(a.Links, a.Ino, a.Holes > 0), want+fmt.Sprint(st.Nlink, twins[st.Ino], st.Blocks*512 < st.Size/2)
		default:
			gotBody, wantBody = fmt.Sprint(a.Kind), fmt.Sprint(fs.FIFO)
		}
		value := make([]byte, 100)
		n, _ := unix.Lgetxattr(local, "user.a", value)
		kept, _ := d.b.GetXattr(ctx, root, a.Ino, "user.a")
		if got != want || gotBody != wantBody || string(kept) != string(value[:max(n, 0)]) {
			d.Errorf("%s is %q %.20q %q, want %q %.20q", p, got, gotBody, kept, want, wantBody)
		}
		return nil
	}))
}

// addOddFiles adds six names.
func (d localDir) addOddFiles() {
	d.write("d/sparse", "start")
	d.write("d/first", "linked")
	d.Must(errors.Join(os.Truncate(d.at("d/sparse"), 1<<20), os.Link(d.at("d/first"), d.at("second")), os.Symlink("/etc", d.at("link")),
		unix.Mkfifo(d.at("fifo"), 0o600)))
	d.write("noted", "x")
	d.setXattr("noted", "of a file")
	d.setXattr("d", "of a directory")
}

func TestAnImportEqualsItsDirectoryAndCatchesUp(t *testing.T) {
	play(t, func(l *lab) {
		d := l.newLocalDir("d/ d/plain/ d/plain/f=1 empty= program=2 \xff=3")
		d.addOddFiles()
		d.write("large", noise(1, 9<<20+1))
		if os.Getuid() == 0 {
			l.Must(errors.Join(os.Chown(d.at("program"), 7, 8), os.Chown(d.at("d"), 9, 10), os.Lchown(d.at("link"), 11, 12)))
		}
		l.Must(errors.Join(unix.Chmod(d.at("program"), 0o6750), unix.Chmod(d.at("d"), 0o2770)))
		l.expectImport(d.source(), 11, 0)
		d.expectEqual()
		l.expectImport(d.source(), 0, 11)

		d.write("d/plain/f", "longer")
		d.write("second", "both names change")
		d.write("d/new", "4")
		l.Must(errors.Join(os.Link(d.at("second"), d.at("a third")), os.Chmod(d.at("d/plain"), 0o700)))
		l.Must(errors.Join(os.Remove(d.at("link")), os.Symlink("elsewhere", d.at("link"))))
		d.write("noted", "keeps its attribute")
		sparse, err := os.OpenFile(d.at("d/sparse"), os.O_WRONLY, 0)
		l.Must(err)
		for piece := range int64(200) {
			l.Must(errorOf(sparse.WriteAt([]byte("piece"), piece<<15)))
		}
		l.Must(sparse.Close())
		l.expectImport(d.source(), 8, 5)
		d.expectEqual()
		l.Idle(5 * time.Second)
		d.expectEqual()
	})
}

func TestAnImportSparesWhatUsersHave(t *testing.T) {
	play(t, func(l *lab) {
		const imported = "written=1 chmodded=1 noted=1 moved=1 target=1 gone=1"
		d := l.newLocalDir(imported)
		l.Must(l.b.build("/", "in/ in/own=mine in/isDir/ in/isFile=mine in/open/"))
		top := l.attr("/in")
		l.expectImport(d.source(), 6, 0)
		l.Must(errors.Join(l.a.write("/in/written", "2"), l.a.change("/in/chmodded", fs.Change{Mode: new(uint32(0o600))}),
			l.a.setXattr("/in/noted", "mine"), l.a.rename("/in/moved", "/in/target"), os.Remove(d.at("gone")), os.Remove(d.at("moved"))))
		l.Must(errors.Join(os.Mkdir(d.at("isFile"), 0o755), os.Mkdir(d.at("open"), 0o700), os.Mkdir(d.at(".snapshot"), 0o755)))
		for name := range strings.FieldsSeq("written chmodded noted target own isDir isFile/f open/secret") {
			d.write(name, "newer")
		}
		before, err := l.b.readTree("/in")
		l.Must(err)
		l.expectImport(d.source(), 0, 0, ".snapshot", "chmodded", "isDir", "isFile", "noted", "open", "own", "target", "written")
		l.expectImport(l.newLocalDir("gone=another").source(), 0, 0, "gone")
		if after, err := l.b.readTree("/in"); err != nil || !maps.Equal(before, after) || l.attr("/in").Mode != top.Mode {
			l.Errorf("%v has become %v: %v", before, after, err)
		}
	})
}

func TestAWriteDuringAnImportIsKept(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		d := l.newLocalDir("f=old")
		l.expectImport(d.source(), 1, 0)
		d.write("f", "newer")
		old := l.attr("/in/f").Ino
		importing := pause(l.a.Host, func() error {
			_, _, err := l.a.importTo("/in", d.source(), importer.Options{})
			return err
		})
		writeErr := l.b.writeHandle(old, 0, "own")
		wasInPlace := writeErr == nil && l.attr("/in/f").Ino == old
		err := importing.Wake()
		if got, _ := l.b.get("/in/f"); wasInPlace && (got != "own" || err == nil) {
			l.Errorf("the file has %q, and the import ended with %v", got, err)
		}
	})
}

func TestAnImportResumesAfterAKill(t *testing.T) {
	atEveryNthWrite(t, stride(), func(l *lab, pause stack.Pause) {
		d := l.newLocalDir("d/")
		d.addOddFiles()
		ctx, stop := context.WithCancel(l.a.Session.Context())
		defer stop()
		pause(l.a.Host, func() error { return errorOf(importer.Run(ctx, l.a.FS, d.source(), "/in", importer.Options{})) })
		l.a.Host.Kill()
		counts, reported, err := l.b.importTo("/in", d.source(), importer.Options{Verify: true})
		if err != nil || counts.Files+counts.Unchanged != 6 {
			l.Fatalf("the second run did %+v, reported %q, and ended with %v", counts, reported, err)
		}
		d.expectEqual()
	})
}

func TestImportersShareASource(t *testing.T) {
	play(t, func(l *lab) {
		d := l.newLocalDir("d/ e/ e/f/")
		d.addOddFiles()
		const files = 1200
		for i := range files {
			d.write(fmt.Sprint([]string{"d/", "e/f/"}[i%2], i), fmt.Sprint(i))
		}
		importers := []user{l.a, l.b}
		counts, err := parallel.Map([]int{1, 2}, 2, func(number int) (importer.Counts, error) {
			counts, _, err := importers[number-1].importTo("/in", d.source(), importer.Options{Part: importer.Part{Number: number, Of: 2}})
			return counts, err
		})
		if l.Must(err); counts[0].Files+counts[1].Files != files+6 || min(counts[0].Files, counts[1].Files) < files*4/10 {
			l.Errorf("they did %+v", counts)
		}
		d.expectEqual()
	})
}

func TestNothingIsImportedWithoutTheFeature(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 3, Without: []cluster.Feature{cluster.Imports}}, func(w *stack.World) {
		l := &lab{World: w, b: user{w.Start(), root}}
		_, _, err := l.b.importTo("/in", l.newLocalDir("f=1").source(), importer.Options{})
		l.expectError("an import", err, importer.ErrNoFeature)
		l.expectError("its top", errorOf(l.b.find("/in")), fs.ErrNotFound)
	})
}
