package projects

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
	"shoal/test/openbug"
)

// makeBusy has new front-ends overwrite /p/f, until its mtime follows the clock. It returns them.
func (l *lab) makeBusy() []user {
	l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", noise(1, 4*schema.ChunkSize))))
	file := l.attr("/p/f").Ino
	for i := range int64(4) { // A large file has its chunks in other leaves than its inode.
		chunk, _ := file.ChunkSpan(i*schema.ChunkSize, (i+1)*schema.ChunkSize)
		l.Must(l.b.DB.Cut(l.Context(), chunk))
	}
	var writers []user
	for range 4 {
		u := user{l.Start(), root}
		u.Host.Delay(time.Millisecond, time.Millisecond) // so that they lose races
		writers = append(writers, u)
	}
	for range 100 {
		l.Must(parallel.Each([]int64{0, 1, 2, 3}, len(writers), func(n int64) (err error) {
			u := writers[n]
			for i := 0; i < 10 && err == nil; i++ {
				_, err = u.Write(l.Context(), u.caller(), file, n*schema.ChunkSize, []byte(fmt.Sprint(i)))
			}
			return err
		}))
		before := l.attr("/p/f").Mtime
		if time.Sleep(10 * time.Millisecond); l.attr("/p/f").Mtime > before {
			return writers
		}
	}
	l.Fatal("the file has not become busy")
	return nil
}

// In the control, the term is ended between the snapshots, which changes the inode.
func TestADiffHasAFileWhoseMtimeHasRunOn(t *testing.T) {
	openbug.OnRequest(t, "DIFF2", `the diff by marks is \[\]`)
	for name, between := range map[string]func(writers []user){
		"control": func([]user) { time.Sleep(5 * time.Second) },
		"at once": func([]user) { time.Sleep(time.Millisecond) },
		"long after its writers have died": func(writers []user) {
			for _, u := range writers {
				u.Host.Kill()
			}
			time.Sleep(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				writers := l.makeBusy()
				l.Must(l.b.snapshot("/p", "v1"))
				between(writers)
				l.Must(l.b.snapshot("/p", "v2"))
				want := []fs.Difference{{Change: fs.Changed, Path: "f"}}
				if full := l.diff("v1", "v2", fs.DiffOptions{Full: true}); !slices.Equal(full, want) {
					l.Fatalf("the full comparison is %v", full)
				}
				if got := l.diff("v1", "v2", fs.DiffOptions{}); !slices.Equal(got, want) {
					l.Errorf("the diff by marks is %v", got)
				}
			})
		})
	}
}

// No mark leads the second run to the file. So its copy must tell the mtime from what the first has stored.
func TestACopyHasTheMtimeThatHasRunOn(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		for _, u := range l.makeBusy() {
			u.Host.Kill()
		}
		store := new(replicatest.Store)
		var portraits []map[string]string
		for range 2 {
			l.Must(errorOf(l.b.replicate(store, replica.Options{})))
			snapshots, err := l.b.Snapshots(l.Context(), l.attr("/p").Ino)
			l.Must(err)
			portraits = append(portraits, l.portrait("/p/.snapshot/"+snapshots[len(snapshots)-1].Name))
			time.Sleep(5 * time.Second)
		}
		if portraits[0]["/f"] == portraits[1]["/f"] {
			l.Fatal("the mtime has not run on")
		}
		for i, want := range portraits {
			l.expectCopy(store, uint64(i+1), want)
		}
	})
}
