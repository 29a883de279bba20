// Package races sends conflicting requests through different front-ends at once.
package races

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// A track is a loaded cluster with a client at each front-end.
type track struct {
	*rig.Rig
	*rig.Client
	runners []*rig.Client
	dir     rig.Dir
}

func newTrack(t *testing.T) track {
	r := rig.Start(t, local.Options{})
	k := track{Rig: r, Client: r.Client()}
	for f := range r.Frontends {
		k.runners = append(k.runners, r.Client(f))
	}
	k.dir = k.Dir("race")
	r.StartLoad()
	return k
}

// race starts each move through another front-end, a moment apart, and returns their errors.
func (k track) race(moves ...func(*rig.Client) error) []error {
	const spread = 2 * time.Millisecond
	errs := make([]error, len(moves))
	k.Together(len(moves), func(i int, _ *rig.Client) {
		c := k.runners[i]
		time.Sleep(time.Duration(c.Int64N(int64(spread))))
		errs[i] = moves[i](c)
	})
	return errs
}

func (k track) mkdir(parent rig.Dir, name string) rig.Dir {
	dir, err := k.Mkdir(parent, name)
	k.Must("MKDIR", err)
	return dir
}

func laps(n int) int {
	if rig.Cramped() {
		n = (n + 2) / 3
	}
	return n * rig.Rounds()
}

// Put over NFS is a rename, so this is both rename against read and PUT against GET.
func TestReplaceAgainstRead(t *testing.T) {
	k := newTrack(t)
	key := rig.Key{Dir: k.dir, Name: "manifest"}
	k.Must("put", k.Put(rig.OverS3, key, 100))
	k.Together(8, func(i int, c *rig.Client) {
		for range laps(100) {
			if i < 3 {
				c.Must("put", c.Put(c.Either(), key, 100<<c.IntN(15)))
			} else if i == 3 {
				c.List(c.Either(), k.dir)
			} else {
				c.Get(c.Either(), key)
			}
		}
	})
	k.Finish()
}

func TestRmdirAgainstCreate(t *testing.T) {
	k := newTrack(t)
	for lap := range laps(200) {
		name := fmt.Sprint("dir", lap)
		dir := k.mkdir(k.dir, name)
		if lap%20 == 0 { // a directory that has spread over many leaves
			k.Together(30, func(i int, c *rig.Client) {
				for j := range 10 {
					_, err := c.Create(dir, fmt.Sprint(i, "-", j))
					c.Must("CREATE", errors.Join(err, c.Remove(dir, fmt.Sprint(i, "-", j))))
				}
			})
		}
		_, err := k.Create(k.dir, name+".file")
		k.Must("CREATE", err)
		errs := k.race(
			func(c *rig.Client) error { return c.Rmdir(k.dir, name) },
			func(c *rig.Client) error { _, err := c.Create(dir, "created"); return err },
			func(c *rig.Client) error { return c.Rename(k.dir, name+".file", dir, "moved") },
		)
		gone := func(err error) bool { return errors.Is(err, nfsclient.ErrStale) || errors.Is(err, nfsclient.ErrNoEnt) }
		_, lookup := k.Lookup(k.dir, name)
		_, source := k.Lookup(k.dir, name+".file")
		switch {
		case errs[0] == nil && gone(errs[1]) && gone(errs[2]) && gone(lookup) && source == nil:
		case errors.Is(errs[0], nfsclient.ErrNotEmpty) && errs[1] == nil && errs[2] == nil && lookup == nil && gone(source) && len(k.ReadDir(dir)) == 2:
		default:
			t.Fatalf("RMDIR, CREATE and RENAME gave %v; then the directory gave %v, and the renamed file's old name %v", errs, lookup, source)
		}
	}
	k.Finish()
}

// Three moves would close a ring, so one must be refused, and everything stay reachable.
func TestCrossedDirectoryMoves(t *testing.T) {
	k := newTrack(t)
	for lap := range laps(120) {
		top, ring := k.mkdir(k.dir, fmt.Sprint(lap)), 2+lap%2
		var homes, insides []rig.Dir
		var moves []func(*rig.Client) error
		for i := range ring {
			home, name := k.mkdir(top, fmt.Sprint("home", i)), fmt.Sprint("dir", i)
			homes, insides = append(homes, home), append(insides, k.mkdir(k.mkdir(home, name), "inside"))
			moves = append(moves, func(c *rig.Client) error { return c.Rename(homes[i], name, insides[(i+1)%ring], name) })
		}
		errs := k.race(moves...)
		refused := slices.DeleteFunc(slices.Clone(errs), func(err error) bool { return err == nil })
		reachable := 0
		k.Walk(top, func(rig.Key, nfsclient.Object) { reachable++ })
		if len(refused) != 1 || !errors.Is(refused[0], nfsclient.ErrInval) || reachable != 3*ring {
			t.Fatalf("the moves gave %v, and %d of %d directories are reachable", errs, reachable, 3*ring)
		}
	}
	k.Finish()
}

// The file must end as one order or the other leaves it. Growing it afterwards
// must show zeros, and not what was cut off.
func TestTruncateAgainstWrite(t *testing.T) {
	k := newTrack(t)
	for lap := range laps(150) {
		scale := 256 << k.IntN(12)
		if lap%10 == 0 { // so that the extents are far from the inode
			scale = 4 << 20
		}
		old := history.Content(k.NewValue(), history.MinSize+k.IntN(2*scale))
		data := history.Content(k.NewValue(), history.MinSize+k.IntN(min(scale, 512<<10)))
		offset, cut := k.IntN(2*scale), k.IntN(len(old))
		file, err := k.Create(k.dir, "file")
		k.Must("CREATE", err)
		k.Must("WRITE", k.WriteAt(file.Handle, 0, old))

		k.Must("race", errors.Join(k.race(
			func(c *rig.Client) error { return c.Truncate(file.Handle, uint64(cut)) },
			func(c *rig.Client) error { return c.WriteAt(file.Handle, offset, data) },
		)...))
		got, err := k.ReadAt(file.Handle, 0, 4*scale)
		k.Must("READ", err)
		if !bytes.Equal(got, written(old, offset, data)[:cut]) && !bytes.Equal(got, written(old[:cut], offset, data)) {
			t.Fatalf("a file of %d bytes, cut at %d while %d were written at %d, fits neither order: it has %d", len(old), cut, len(data), offset, len(got))
		}
		k.Must("SETATTR", k.Truncate(file.Handle, uint64(4*scale)))
		grown, err := k.ReadAt(file.Handle, 0, 4*scale)
		k.Must("READ", err)
		if !bytes.Equal(grown, written(got, 4*scale, nil)) {
			t.Fatalf("a file of %d bytes, cut at %d while %d were written at %d, shows old bytes when it grows", len(old), cut, len(data), offset)
		}
		k.Must("REMOVE", k.Remove(k.dir, "file"))
	}
	k.Finish()
}

func written(file []byte, offset int, data []byte) []byte {
	result := make([]byte, max(len(file), offset+len(data)))
	copy(result, file)
	copy(result[offset:], data)
	return result
}

// Half the ranks run mkdir -p, and half PUT keys that imply the same directories.
func TestRanksMakeTheSameDirectories(t *testing.T) {
	const ranks = 64
	k := newTrack(t)
	for lap := range laps(8) {
		path := []string{fmt.Sprint("run", lap), "step", "model"}
		winners := make([]atomic.Int64, len(path))
		descend := func(c *rig.Client) rig.Dir {
			dir := k.dir
			for depth, name := range path {
				made, err := c.Mkdir(dir, name)
				if errors.Is(err, nfsclient.ErrExist) {
					found, err := c.Lookup(dir, name)
					c.Must("LOOKUP of what exists", err)
					made.Handle = found.Handle
				} else {
					c.Must("MKDIR", err)
					winners[depth].Add(1)
				}
				dir = made
			}
			return dir
		}
		k.Together(ranks, func(rank int, c *rig.Client) {
			p, dir := rig.OverS3, rig.Dir{Prefix: fmt.Sprintf("%s%s/%s/%s/", k.dir.Prefix, path[0], path[1], path[2])}
			if rank%2 == 0 {
				p, dir = rig.OverNFS, descend(c)
			}
			c.Must("put", c.Put(p, rig.Key{Dir: dir, Name: fmt.Sprint("rank", rank)}, 1000))
		})
		for _, p := range rig.Protocols {
			k.List(p, descend(k.Client))
		}
		for depth := range winners {
			if n := winners[depth].Load(); n > 1 {
				t.Fatalf("%d ranks made %s", n, path[depth])
			}
		}
	}
	k.Finish()
}

func TestExclusiveCreateHasOneWinner(t *testing.T) {
	k := newTrack(t)
	for lap := range laps(200) {
		name := fmt.Sprint("lock", lap)
		var doubtful atomic.Bool // a conditional PUT that is repeated may lose to itself
		ways := []func(*rig.Client) error{
			func(c *rig.Client) error { _, err := c.Create(k.dir, name); return err },
			func(c *rig.Client) error {
				verifier := nfsclient.Verifier(k.NewValue())
				_, err := rig.NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
					return n.CreateExclusive(ctx, k.dir.Handle, name, verifier)
				})
				return err
			},
			func(c *rig.Client) error {
				var sent atomic.Bool
				return c.Send(func(ctx context.Context, l *rig.Link) error {
					if sent.Swap(true) {
						doubtful.Store(true)
					}
					_, err := l.S3.Put(ctx, rig.Bucket, k.dir.Prefix+name, []byte("mine"), s3client.IfNoneMatch("*"))
					return err
				})
			},
		}
		errs, winners := k.race(ways[k.IntN(3)], ways[k.IntN(3)], ways[k.IntN(3)]), 0
		for _, err := range errs {
			if err == nil {
				winners++
			} else if !errors.Is(err, nfsclient.ErrExist) && s3client.StatusOf(err) != http.StatusPreconditionFailed {
				t.Fatal(err)
			}
		}
		if winners > 1 || winners == 0 && !doubtful.Load() {
			t.Fatalf("%d winners: %v", winners, errs)
		}
	}
	k.Finish()
}
