package volume

import (
	"errors"
	"strings"
	"testing"
	"testing/quick"

	"shoal/internal/fs"
	"shoal/internal/project"
)

func TestAnyNameGivesIDsThatFitAndParse(t *testing.T) {
	holds := func(chosen string, top uint64) bool {
		k := key{storedName(chosen), fs.Ino(top)}
		id := k.String() + "/" + k.name
		parsed, name, isValid := parseSnapshotID(id)
		return len(id) <= 128 && isValid && parsed == k && name == k.name && name[0] != '.'
	}
	if err := quick.Check(holds, nil); err != nil {
		t.Error(err)
	}
	for _, chosen := range []string{"..", ".csi", "a/b", "/a", "a@1", "a\n", strings.Repeat("a", maxName), strings.Repeat("a", 128)} {
		if !holds(chosen, 1<<63) {
			t.Errorf("%q becomes %q", chosen, storedName(chosen))
		}
	}
	if hashed := storedName("a/b"); storedName(hashed) == hashed {
		t.Error("two names have become one")
	}
}

func TestWhatTheDriverDidNotMakeIsNeverChanged(t *testing.T) {
	runLab(t, func(l *lab) {
		ctx := l.Context()
		// An operator moves a volume aside, and gives its name to a project of their own.
		moved := must(l.Create(ctx, "theirs", plain))
		l.put(moved.top.Ino, "kept")
		_, _, err := l.files.Rename(ctx, fs.Caller{}, l.dir, "theirs", l.dir, "aside")
		l.Must(err)
		top := fs.Ino(must(l.files.AddProject(ctx, "/k/theirs", func(s *project.Settings) { s.Quota = quota })).ID)
		l.put(top, "precious")
		must(l.files.CreateSnapshot(ctx, top, "v1"))
		must(l.ensureDirectory(ctx, l.dir, "empty", 0o755))

		for _, name := range []string{"theirs", "empty"} {
			if _, err := l.Create(ctx, name, plain); !errors.Is(err, ErrConflict) {
				l.Errorf("a volume named %s: %v", name, err)
			}
		}
		forged := key{"theirs", top}.String()
		for _, id := range []string{forged + "/v1", "/k/theirs/.snapshot/v1"} {
			l.DeleteSnapshot(ctx, id)
		}
		l.Must(l.files.DeleteSnapshot(ctx, top, "v1"))
		for _, id := range []string{moved.ID, forged, key{"aside", moved.top.Ino}.String(), "theirs", "../k/theirs", "/k/theirs", "/k", "/", "."} {
			if _, err := l.Grow(ctx, id, 2*quota); err == nil {
				l.Errorf("%s has grown", id)
			}
			if err := l.Delete(ctx, id); IsStatic(id) != errors.Is(err, ErrStatic) {
				l.Errorf("delete %s: %v", id, err)
			}
			l.Must(l.Sweep(ctx))
			l.wantContent("/k/theirs", "precious")
			l.wantContent("/k/aside", "kept")
		}
	})
}

func TestAnOperatorsSnapshotKeepsADeletedVolumeUntilItGoes(t *testing.T) {
	runLab(t, func(l *lab) {
		ctx := l.Context()
		v := must(l.Create(ctx, "v", plain))
		must(l.files.CreateSnapshot(ctx, v.top.Ino, "nightly"))
		if _, err := l.CreateSnapshot(ctx, "nightly", v.ID); !errors.Is(err, ErrConflict) {
			l.Errorf("a snapshot of the same name: %v", err)
		}
		l.Must(l.DeleteSnapshot(ctx, v.ID+"/nightly"))
		l.Must(l.Delete(ctx, v.ID))
		l.Must(l.Sweep(ctx))
		l.Must(l.files.DeleteSnapshot(ctx, v.top.Ino, "nightly"))
		l.wantNothingLeft()
	})
}

func TestASnapshotOutlivesItsVolumeAndACopyOutlivesBoth(t *testing.T) {
	runLab(t, func(l *lab) {
		ctx, content := l.Context(), strings.Repeat("old", 10_000)
		v := must(l.Create(ctx, "v", plain))
		l.put(v.top.Ino, content)
		snapshot := must(l.CreateSnapshot(ctx, "s", v.ID))
		l.put(v.top.Ino, "new")
		l.Must(l.Delete(ctx, v.ID))
		if volumes, snapshots := must(l.List(ctx)), must(l.Snapshots(ctx)); len(volumes) != 0 || len(snapshots) != 1 {
			l.Errorf("it lists %v and %v", volumes, snapshots)
		}

		small := from(Origin{FromSnapshot: snapshot.ID})
		small.Settings.Quota = 100
		if _, err := l.Create(ctx, "copy", small); !errors.Is(err, ErrTooSmall) {
			l.Errorf("a volume of 100 bytes: %v", err)
		}
		restored := must(l.Create(ctx, "copy", from(Origin{FromSnapshot: snapshot.ID})))
		l.Must(l.DeleteSnapshot(ctx, snapshot.ID))
		l.wantContent(restored.Path, content)
		l.Must(l.Delete(ctx, restored.ID))
		l.wantNothingLeft()
	})
}

func TestRecordsThatAUserCouldHaveWrittenAreRefused(t *testing.T) {
	runLab(t, func(l *lab) {
		ctx := l.Context()
		state := must(l.files.Find(ctx, fs.Caller{}, "/k/.csi"))
		must(l.files.SetAttr(ctx, fs.Caller{}, state.Ino, fs.Change{UID: new(uint32(1000))}))
		if _, err := Open(ctx, l.session, l.files, "/k"); err == nil {
			l.Error("the store has opened")
		}
	})
}

func TestAVolumeThatIsPutBackKeepsItsRecord(t *testing.T) {
	runLab(t, func(l *lab) {
		v := must(l.Create(l.Context(), "v", plain))
		dirs := []fs.Ino{v.top.Ino}
		for range 1030 {
			made, _, err := l.files.Create(l.Context(), fs.Caller{}, dirs[len(dirs)-1], "d", fs.Spec{Kind: fs.Directory})
			dirs = append(dirs, must(made, err).Ino)
		}
		if err := l.Delete(l.Context(), v.ID); !errors.Is(err, ErrBusy) {
			l.Fatalf("the delete of a volume that is too deep: %v", err)
		}
		must(l.Get(l.Context(), v.ID))

		_, _, err := l.files.Rename(l.Context(), fs.Caller{}, dirs[500], "d", v.top.Ino, "shallow")
		l.Must(err)
		l.Must(l.Delete(l.Context(), v.ID))
		l.wantNothingLeft()
	})
}

func TestASnapshotFitsTheSizeThatItsVolumeHad(t *testing.T) {
	runLab(t, func(l *lab) {
		v := must(l.Create(l.Context(), "v", plain))
		_, _, err := l.files.Create(l.Context(), fs.Caller{}, v.top.Ino, "file", fs.Spec{Kind: fs.Regular, Attrs: fs.Change{Size: new(int64(quota + 1))}})
		l.Must(err)
		before := must(l.CreateSnapshot(l.Context(), "before", v.ID))
		must(l.Grow(l.Context(), v.ID, 4*quota))
		after := must(l.CreateSnapshot(l.Context(), "after", v.ID))
		must(l.Create(l.Context(), "fits", from(Origin{FromSnapshot: before.ID})))
		if _, err := l.Create(l.Context(), "small", from(Origin{FromSnapshot: after.ID})); !errors.Is(err, ErrTooSmall) {
			l.Errorf("a snapshot of the grown volume, at the old size: %v", err)
		}
	})
}
