package enclosure

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/test/openbug"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// overwrite changes a file in place.
func overwrite(t *testing.T, path string, offset int64, data []byte) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	_, err = f.WriteAt(data, offset)
	must(t, err)
}

func flipMapped(t *testing.T, path string, offset int64) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	page, err := unix.Mmap(int(f.Fd()), offset, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	page[0] ^= 1
	must(t, unix.Munmap(page))
}

// head returns the part of a file that these tests write to.
func head(t *testing.T, path string) []byte {
	f, err := os.Open(path)
	must(t, err)
	defer f.Close()
	data := make([]byte, 2*dataStart)
	_, err = f.ReadAt(data, 0)
	must(t, err)
	return data
}

func TestTampering(t *testing.T) {
	type path func(name string) string
	type old map[string][]byte
	type tampering struct {
		do    func(*testing.T, path, old)
		wipes bool
	}
	cases := map[string]tampering{
		"directory removed": {func(t *testing.T, p path, _ old) { must(t, os.RemoveAll(p(""))) }, true},
		"all rolled back": {func(t *testing.T, p path, o old) {
			for name, data := range o {
				overwrite(t, p(name), 0, data)
			}
		}, false},
	}
	for _, name := range []string{logName, fastName, bulkName} {
		cases[name+" rolled back"] = tampering{func(t *testing.T, p path, o old) { overwrite(t, p(name), 0, o[name]) }, false}
		cases[name+" has its version flipped"] = tampering{func(t *testing.T, p path, _ old) { overwrite(t, p(name), 12, []byte{9}) }, false}
		cases[name+" has a byte flipped"] = tampering{func(t *testing.T, p path, _ old) { overwrite(t, p(name), 1<<20, []byte{9}) }, false}
		cases[name+" has a byte flipped through a mapping"] = tampering{func(t *testing.T, p path, _ old) { flipMapped(t, p(name), 1<<20) }, false}
		cases[name+" replaced by a copy"] = tampering{func(t *testing.T, p path, _ old) {
			outside := p("../copy")
			must(t, os.WriteFile(outside, head(t, p(name)), 0o600))
			must(t, os.Truncate(outside, dataStart+testDriveSize))
			must(t, os.Rename(outside, p(name)))
		}, false}
	}
	for name, c := range cases {
		for _, when := range []string{"running", "unwatched", "stopped"} {
			if when == "unwatched" && strings.Contains(name, "a byte flipped") {
				continue // that is rot, which is left to the cluster's checksums
			}
			t.Run(name+"/"+when, func(t *testing.T) {
				t.Parallel()
				dir := filepath.Join(t.TempDir(), "drive")
				path := func(name string) string { return filepath.Join(dir, name) }
				patient := brisk
				patient.quiet = defaultTiming.quiet
				r := onHost(t, patient, dir)
				before, copies := r.drive(), old{}
				for _, name := range []string{logName, fastName, bulkName} {
					copies[name] = head(t, path(name))
				}
				r.expect(nil, write(fabric.Fast, at(0, "x")))
				r.expect(nil, write(fabric.Bulk, at(0, fill('x', blockSize))))
				for name, data := range copies {
					for string(head(t, path(name))[:sectorSize]) == string(data[:sectorSize]) {
						time.Sleep(brisk.patrol) // until it is stamped
					}
				}

				switch when {
				case "unwatched": // so that the patrol must notice
					for _, a := range r.slots[0].drive.Load().areas() {
						stopWatching(a.file)
					}
				case "stopped":
					r.stop()
				}
				c.do(t, path, copies)
				if when == "stopped" {
					r = onHost(t, calm, dir)
				}
				if after := r.awaitReopening(before); (after.Media != before.Media) != c.wipes {
					t.Fatalf("was %+v, is %+v", before, after)
				}
				r.expect(nil, write(fabric.Fast, at(0, "works")))
			})
		}
	}
}

// awaitFailure waits until the first drive is lost, for the given reason.
func (r *rig) awaitFailure(reason string) {
	r.Helper()
	fabrictest.Eventually(r, "the drive is lost because "+reason, func() bool {
		failure := r.slots[0].failure.Load()
		return r.drive().Lost && failure != nil && strings.Contains((*failure).Error(), reason)
	})
}

func TestADriveThatLacksAFileWaitsForTheOperator(t *testing.T) {
	for _, name := range []string{logName, fastName, bulkName} {
		for _, reason := range []string{"there is no " + name, name + " is too short"} {
			for _, when := range []string{"running", "unwatched", "stopped"} {
				for _, remedy := range []string{"put back", "emptied"} {
					t.Run(reason+"/"+when+"/"+remedy, func(t *testing.T) {
						t.Parallel()
						testMissingFile(t, name, reason, when, remedy)
					})
				}
			}
		}
	}
}

func testMissingFile(t *testing.T, name, reason, when, remedy string) {
	dir, neighbour := filepath.Join(t.TempDir(), "drive"), t.TempDir()
	path, kept := filepath.Join(dir, name), fill('k', blockSize)
	r := onHost(t, brisk, dir, neighbour)
	before := r.drive()
	r.expect(nil, write(fabric.Fast, at(0, kept)))
	r.expect(nil, write(fabric.Bulk, at(0, kept)))
	r.expectBytes(fabric.Fast, 0, []byte(kept))
	switch when {
	case "unwatched": // so that the patrol must notice
		for _, a := range r.slots[0].drive.Load().areas() {
			stopWatching(a.file)
		}
	case "stopped":
		r.stop()
	}

	info, err := os.Stat(path)
	must(t, err)
	elsewhere := filepath.Join(t.TempDir(), name)
	putBack := func() error { return os.Rename(elsewhere, path) }
	if strings.HasSuffix(reason, "too short") {
		must(t, os.Truncate(path, 1<<20))
		putBack = func() error { return os.Truncate(path, info.Size()) }
	} else {
		must(t, os.Rename(path, elsewhere))
	}
	if when == "stopped" {
		r = onHost(t, brisk, dir, neighbour)
	}
	r.awaitFailure(reason + ". Nothing has been erased")

	if remedy == "emptied" {
		must(t, os.Rename(dir, filepath.Join(t.TempDir(), "ruin"))) // and the enclosure makes another
		kept = fill(0, blockSize)
	} else {
		must(t, putBack())
	}
	if after := r.awaitReopening(before); (after.Media != before.Media) != (remedy == "emptied") {
		t.Fatalf("was %+v, is %+v", before, after)
	}
	r.expectBytes(fabric.Fast, 0, []byte(kept))
	r.expectBytes(fabric.Bulk, 0, []byte(kept))
	r.expect(nil, write(fabric.Fast, at(0, "works")))
}

// A patrol looks at the files, and then sets room aside. A file may be cut short between the two.
func TestSettingRoomAsideDoesNotHideThatAFileWasCutShort(t *testing.T) {
	dir := t.TempDir()
	fast := &onHost(t, calm, dir).slots[0].drive.Load().fast
	stopWatching(fast.file)
	must(t, os.Truncate(filepath.Join(dir, fastName), 1<<20))
	fast.setRoomAside()
	if fast.verify() == nil {
		t.Error("the file passes for whole, with zeros in the place of what was cut off")
	}
}

func TestOwnWritesAndOthersReadsAreNoIntrusion(t *testing.T) {
	dir := t.TempDir()
	r := onHost(t, calm, dir)
	before := r.drive()
	r.expect(nil, write(fabric.Fast, at(0, "x"), fabric.Patch{Offset: chunkSize, Zeros: chunkSize}))
	r.expect(nil, write(fabric.Bulk, at(0, fill('x', blockSize))))
	for _, name := range []string{logName, fastName, bulkName} {
		head(t, filepath.Join(dir, name))
	}
	time.Sleep(brisk.quiet)
	if after := r.drive(); after != before {
		t.Fatalf("was %+v, is %+v", before, after)
	}
}

func TestAMissingDirectoryIsALostDriveUntilItAppears(t *testing.T) {
	dir, unmounted := filepath.Join(t.TempDir(), "drive"), filepath.Join(t.TempDir(), "drive")
	r := onHost(t, calm, dir)
	r.expect(nil, write(fabric.Fast, at(0, "kept")))
	r.raise(7)
	before := r.drive()
	r.stop()
	must(t, os.Rename(dir, unmounted))

	o := testOptions(dir, t.TempDir())
	o.Create = false
	e, err := open(o, o.openHostDirectory, brisk)
	r = serve(t, e, err)
	r.expect(fabric.ErrDriveLost, write(fabric.Fast, at(0, "lost")))
	must(t, os.Rename(unmounted, dir))
	if after := r.awaitReopening(before); after.Epoch != 7 {
		t.Errorf("a drive that was only mounted late vouches for nothing: %+v", after)
	}
	r.expectBytes(fabric.Fast, 0, []byte("kept"))
}

func TestEitherSuperblockIsEnough(t *testing.T) {
	dir := t.TempDir()
	r := onHost(t, calm, dir)
	media := r.drive().Media
	for _, damaged := range [][]int{{0}, {1}, {0, 1}} {
		r.expect(nil, write(fabric.Fast, at(0, "kept")))
		r.stop()
		for _, which := range damaged {
			overwrite(t, filepath.Join(dir, logName), superblockOffset(which)+12, []byte{9})
		}
		r = onHost(t, calm, dir, t.TempDir())
		if len(damaged) == 2 {
			r.awaitFailure("no superblock is intact. Nothing has been erased")
		} else if r.drive().Media != media {
			t.Fatalf("with copy %v damaged: %+v", damaged, r.drive())
		} else {
			r.expectBytes(fabric.Fast, 0, []byte("kept"))
		}
	}
}

func TestRefusals(t *testing.T) {
	for want, prepare := range map[string]func(t *testing.T, dir string){
		"is in use": func(t *testing.T, dir string) { onHost(t, calm, dir) },
		"not Shoal's": func(t *testing.T, dir string) {
			must(t, os.WriteFile(filepath.Join(dir, "thesis.tex"), nil, 0o600))
		},
		"format version 2": func(t *testing.T, dir string) {
			onHost(t, calm, dir).stop()
			sector := seal(superblockMagic)
			le.PutUint32(sector[12:], 2)
			le.PutUint32(sector, checksum(sector[4:]))
			overwrite(t, filepath.Join(dir, logName), superblockOffset(1), sector)
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			prepare(t, dir)
			_, err := Open(testOptions(t.TempDir(), dir))
			if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), dir) {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func stopWatching(f file) {
	if spared, ok := f.(*sparedFile); ok {
		f = spared.file
	}
	f.(*hostFile).stopWatching()
}

func TestAReadThatFollowsAnotherProgramsWriteIsRefused(t *testing.T) {
	t.Parallel()
	for range 5 {
		dir := stoppedDrive(t)
		r := onHost(t, calm, dir)
		r.expectBytes(fabric.Fast, 2*blockSize, []byte{0})
		overwrite(t, filepath.Join(dir, fastName), dataStart, []byte("past"))
		r.expect(fabric.ErrDriveLost, &fabric.Op{Space: fabric.Fast, Into: make([]byte, len("past"))})
		r.stop()
	}
}

// A store into a mapping raises no event until the file is closed.
func TestAnotherProgramsBytesAreNeverServed(t *testing.T) {
	openbug.Certain(t, "LOG27", "the drive has served another program's bytes")
	dir := stoppedDrive(t)
	r := onHost(t, calm, dir)
	f, err := os.OpenFile(filepath.Join(dir, fastName), os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	mapping, err := unix.Mmap(int(f.Fd()), 0, dataStart+blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapping)
	copy(mapping[dataStart:], "past")

	read := &fabric.Op{Space: fabric.Fast, Into: make([]byte, len("kept"))}
	if err := <-r.start(read); err == nil && string(read.Into) != "kept" {
		t.Errorf("the drive has served another program's bytes: %q", read.Into)
	}
}
