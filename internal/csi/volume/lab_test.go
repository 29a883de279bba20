package volume

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

const quota = 1 << 20

var plain = Spec{Settings: project.Settings{Quota: quota}}

func from(o Origin) Spec { return Spec{Origin: o, Settings: plain.Settings} }

// A lab is a simulated cluster with one store, whose session also does the upkeep.
type lab struct {
	*stack.World
	*Store
}

func runLab(t *testing.T, test func(*lab)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		f := w.Start().WithUpkeep()
		test(&lab{w, must(Open(w.Context(), f.Session, f.FS, "/k"))})
	})
}

// rival returns a store in a session of its own.
func (l *lab) rival() (*Store, *sim.Host) {
	f := l.Start()
	return must(Open(l.Context(), f.Session, f.FS, "/k")), f.Host
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (l *lab) put(dir fs.Ino, content string) {
	l.Helper()
	file, _, err := l.files.Create(l.Context(), fs.Caller{}, dir, "file", fs.Spec{Kind: fs.Regular, Reuse: true, Attrs: fs.Change{Size: new(int64)}})
	l.Must(err)
	must(l.files.Write(l.Context(), fs.Caller{}, file.Ino, 0, []byte(content)))
}

// wantContent checks what put has left in the directory at a path.
func (l *lab) wantContent(dir, want string) {
	l.Helper()
	file, err := l.files.Find(l.Context(), fs.Caller{}, dir+"/file")
	l.Must(err)
	got := make([]byte, file.Size)
	if _, _, err := l.files.Read(l.Context(), fs.Caller{}, file.Ino, 0, got); err != nil || string(got) != want {
		l.Fatalf("%s has %.20q (%v), want %.20q", dir, got, err, want)
	}
}

func (l *lab) namesIn(dirs ...fs.Ino) (names []string) {
	for _, dir := range dirs {
		l.Must(l.eachName(l.Context(), dir, func(name string) error {
			names = append(names, name)
			return nil
		}))
	}
	return names
}

// wantNothingLeft is for when every volume has been deleted.
func (l *lab) wantNothingLeft() {
	l.Helper()
	l.Within(5*time.Minute, func() error {
		err := l.Sweep(l.Context())
		names := l.namesIn(l.dir, l.volumes, l.deleted, l.snapshots, l.drafts)
		if projects := must(l.files.Projects(l.Context())); len(projects) > 0 || !slices.Equal(names, []string{stateName}) {
			return fmt.Errorf("the names %q and the projects %v are left", names, projects)
		}
		return err
	})
}
