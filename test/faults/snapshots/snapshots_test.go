// Package snapshots makes snapshots and clones of busy files while nodes fail, and reads them back after drives have.
package snapshots

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/mount/mounttest"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	projectName = "project"
	projectPath = "/" + rig.Bucket + "/" + projectName
)

// fileSizes are those of a chain's files. They lie in the tree, in the buffer and in stripes.
var fileSizes = []int64{100, 200, 9000, 20_000, 300_000, 600_000}

// A chain replaces each of its files in turn, so a snapshot must show it after some number of steps.
// The even steps are PUTs. The odd ones, but for the first of each file, overwrite it in place over NFS.
type chain struct {
	id           int
	begun, acked atomic.Int64
}

// file returns the name and the content that a step writes.
func (c *chain) file(step int64) (name, content string) {
	index := step % int64(len(fileSizes))
	line := fmt.Sprintf("chain %d, step %d\n", c.id, step)
	size := int(fileSizes[index])
	return fmt.Sprintf("%d-%d", c.id, index), strings.Repeat(line, size/len(line)+1)[:size]
}

func (c *chain) step(client *rig.Client, dir rig.Dir) {
	step := c.begun.Add(1) - 1
	name, content := c.file(step)
	if step%2 == 0 || step < int64(len(fileSizes)) {
		_, err := rig.S3(client, func(ctx context.Context, s3 *s3client.Client) (string, error) {
			return s3.Put(ctx, rig.Bucket, dir.Prefix+name, []byte(content))
		})
		client.Must("put", err)
	} else {
		found, err := client.Lookup(dir, name)
		client.Must("look up", err)
		client.Must("write", client.WriteAt(found.Handle, 0, []byte(content)))
	}
	c.acked.Add(1)
}

// isShownAfter reports whether files has the chain as it was after so many steps.
func (c *chain) isShownAfter(steps int64, files map[string]string) bool {
	for step := steps - int64(len(fileSizes)); step < steps; step++ {
		if name, content := c.file(step); files[name] != content {
			return false
		}
	}
	return true
}

// A trial is a project, its writers, and what each of its snapshots showed at first.
type trial struct {
	*rig.Rig
	t         *testing.T
	dir       rig.Dir
	chains    []*chain
	snapshots map[string]map[string]string
}

// write starts the chains, and returns once all their files exist.
func (tr *trial) write() (stop func()) {
	var isOver atomic.Bool
	var writers sync.WaitGroup
	for id := range 3 {
		c, client := &chain{id: id}, tr.Client()
		tr.chains = append(tr.chains, c)
		for range fileSizes {
			c.step(client, tr.dir)
		}
		writers.Go(func() {
			for ; !isOver.Load(); tr.Sleep(5 * time.Millisecond) {
				c.step(client, tr.dir)
			}
		})
	}
	return func() {
		isOver.Store(true)
		writers.Wait()
	}
}

// snapshot makes one, and checks that it has all that was acked before, and nothing that was begun after.
func (tr *trial) snapshot() {
	name := fmt.Sprint(len(tr.snapshots))
	var acked, begun []int64
	for _, c := range tr.chains {
		acked = append(acked, c.acked.Load())
	}
	if err := tr.Tool("snapshot", "create", projectPath, name); err != nil {
		tr.t.Fatal(err)
	}
	for _, c := range tr.chains {
		begun = append(begun, c.begun.Load())
	}
	tr.snapshots[name] = tr.readOverNFS(name)
	for i, c := range tr.chains {
		steps := acked[i]
		for steps <= begun[i] && !c.isShownAfter(steps, tr.snapshots[name]) {
			steps++
		}
		if steps > begun[i] {
			tr.t.Errorf("snapshot %s shows chain %d after none of its steps %d to %d: %.24q", name, i, acked[i], begun[i], tr.snapshots[name])
		}
	}
}

// steadyFrontend is the one to which nothing bad happens.
const steadyFrontend = 2

func (tr *trial) readOverNFS(snapshot string) map[string]string {
	client, dir := tr.Client(steadyFrontend), tr.dir
	lookUp := func(name string) nfsclient.Object {
		found, err := client.Lookup(dir, name)
		client.Must("look up "+name, err)
		return found
	}
	dir.Handle = lookUp(".snapshot").Handle
	dir.Handle = lookUp(snapshot).Handle
	files := map[string]string{}
	for _, name := range client.ReadDir(dir) {
		file := lookUp(name)
		data, err := client.ReadAt(file.Handle, 0, int(file.Attr.Size))
		client.Must("read "+name, err)
		files[name] = string(data)
	}
	return files
}

func (tr *trial) readOverS3(snapshot string) map[string]string {
	client := tr.Client()
	files, err := rig.S3(client, func(ctx context.Context, s3 *s3client.Client) (map[string]string, error) {
		files := map[string]string{}
		page, err := s3.List(ctx, rig.Bucket, s3client.ListOptions{Prefix: tr.dir.Prefix + ".snapshot/" + snapshot + "/"})
		for _, object := range page.Objects {
			reply, err := s3.Get(ctx, rig.Bucket, object.Key)
			if err != nil {
				return nil, err
			}
			files[path.Base(object.Key)] = string(reply.Body)
		}
		return files, err
	})
	client.Must("read keys", err)
	return files
}

func (tr *trial) expectUnchanged(t *testing.T, read func(snapshot string) map[string]string) {
	for name, want := range tr.snapshots {
		if got := read(name); !maps.Equal(got, want) {
			t.Errorf("snapshot %s showed %.24q, and now shows %.24q", name, want, got)
		}
	}
}

// amidFaults calls act during each of a series of faults, and between them.
func amidFaults(r *rig.Rig, network *rig.Network, act func()) {
	act()

	r.Phase("a front-end is killed", rig.Dropped)
	r.Kill(r.Frontends[0])
	act()
	r.Restart(r.Frontends[0])

	r.Phase("a front-end is frozen")
	r.Freeze(r.Frontends[1])
	act()
	r.Thaw(r.Frontends[1])
	act()

	r.Phase("a front-end is cut off")
	network.CutEvenIfDown(1, 0, 1, 2, 3)
	act()
	network.Heal()
	act()

	enclosure := r.Drive(1, 0).Enclosure
	r.Phase("an enclosure is frozen")
	r.Freeze(enclosure)
	act()
	r.Thaw(enclosure)
	act()

	r.Phase("an enclosure is killed")
	r.Kill(enclosure)
	act()
	r.Restart(enclosure)
	act()
}

func TestSnapshotsAreOfOneInstantAndOutliveFaults(t *testing.T) {
	tr := &trial{Rig: rig.Start(t, local.Options{}), t: t, snapshots: map[string]map[string]string{}}
	network := tr.Interpose()
	tr.Phase("relayed", rig.Dropped)
	tr.dir = tr.Client().Dir(projectName)
	if err := tr.Tool("project", "add", projectPath); err != nil {
		t.Fatal(err)
	}
	stopWriting := tr.write()
	defer stopWriting()
	amidFaults(tr.Rig, network, tr.snapshot)
	stopWriting()
	tr.AwaitHealth()

	tr.Phase("two drives are emptied")
	tr.Drive(0, 0).Empty()
	tr.Drive(2, 1).Empty()
	tr.expectUnchanged(t, tr.readOverS3)
	tr.Fsck()
	tr.expectUnchanged(t, tr.readOverNFS)
	t.Run("mount", func(t *testing.T) {
		mounttest.Require(t)
		top := path.Join(tr.PrivateMount(0).Dir, projectPath, ".snapshot")
		tr.expectUnchanged(t, func(snapshot string) map[string]string { return readFiles(t, path.Join(top, snapshot)) })
	})

	for name := range tr.snapshots {
		if err := tr.Tool("snapshot", "delete", projectPath, name); err != nil {
			t.Fatal(err)
		}
	}
	tr.Eventually("the versions to go", func() error {
		var report struct{ Versions int }
		if err := tr.Report(&report, "fsck", "--json"); err != nil || report.Versions > 0 {
			return fmt.Errorf("fsck finds %d versions (%v)", report.Versions, err)
		}
		return nil
	})
}

func readFiles(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	files := map[string]string{}
	for _, e := range entries {
		data, err := os.ReadFile(path.Join(dir, e.Name()))
		if err != nil {
			t.Fatal(err)
		}
		files[e.Name()] = string(data)
	}
	return files
}
