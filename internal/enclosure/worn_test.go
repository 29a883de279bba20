package enclosure

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric/tcp"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/upkeep"
	"shoal/test/testtier"
)

// A wornCluster is four enclosures on fake disks, and a front-end with all its upkeep.
type wornCluster struct {
	*testing.T
	*frontend.Stack
	enclosures []*Enclosure
	disks      []*fakeDisk // by DriveID
}

func startWornCluster(t *testing.T) *wornCluster {
	c := &wornCluster{T: t}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(func() {
		stop()
		running.Wait()
		for _, e := range c.enclosures {
			e.Close()
		}
	})
	var addresses [][]string
	for range 4 {
		o := testOptions()
		o.DriveSize = 128 << 20
		for range 3 {
			o.Drives = append(o.Drives, strconv.Itoa(len(c.disks)))
			c.disks = append(c.disks, newFakeDisk(1))
		}
		disks := c.disks
		e, err := open(o, func(name string) (directory, error) {
			n, _ := strconv.Atoi(name)
			return disks[n].open(name)
		}, defaultTiming)
		must(t, err)
		c.enclosures = append(c.enclosures, e)
		var servers []string
		for range 2 {
			ln, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			running.Go(func() { e.Serve(ctx, ln) })
			servers = append(servers, ln.Addr().String())
		}
		addresses = append(addresses, servers)
	}
	network := tcp.New(tcp.Options{Key: testKey})
	must(t, cluster.Format(ctx, network, cluster.FormatOptions{Enclosures: addresses, BufferSize: 24 << 20}))
	var err error
	c.Stack, err = frontend.Open(ctx, network, cluster.Options{Name: "fe", Seeds: addresses[0], Logger: slog.New(slog.DiscardHandler)}, 4<<20)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	running.Go(func() { upkeep.Run(c.Session.Context(), c.Session, c.DB, c.Data, c.FS, nil) })
	return c
}

const (
	wornObjects = 600
	// The first few objects have a MiB each. The rest are empty, and only fill pages.
	wornLargeObjects = 6
)

func wornKey(n int) string { return fmt.Sprintf("%0100d", n) }

func wornContent(n int) []byte {
	if n >= wornLargeObjects {
		return nil
	}
	content := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{byte(n)}).Read(content)
	return content
}

func (c *wornCluster) put(n int) error {
	content := wornContent(n)
	draft, err := c.FS.Stage(c.Context(), bytes.NewReader(content), int64(len(content)), nil)
	if err != nil {
		return err
	}
	defer draft.Discard()
	_, err = c.FS.Put(c.Context(), fs.Caller{}, "bucket", wornKey(n), draft, fs.Label{}, nil)
	return err
}

func (c *wornCluster) expectObjects() {
	c.DB.Cells().ForgetHints()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	for n := range wornObjects {
		var got bytes.Buffer
		_, body, err := c.FS.Get(ctx, fs.Caller{}, "bucket", wornKey(n), func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
		if err == nil {
			_, err = body.WriteTo(&got)
		}
		if err != nil || !bytes.Equal(got.Bytes(), wornContent(n)) {
			c.Fatalf("object %d has %d bytes: %v", n, got.Len(), err)
		}
	}
}

// fullestGroup returns the group in which most pages hold objects, and those pages.
func (c *wornCluster) fullestGroup(m *cluster.Map) (group cluster.Group, pages []cell.Addr) {
	for id, g := range m.Groups {
		tract := cell.Tracts(m, cluster.GroupID(id))[0]
		ledger, err := c.DB.Cells().Read(c.Context(), tract.Ledger)
		must(c.T, err)
		used := slices.DeleteFunc(tract.Written(ledger.Body()), func(a cell.Addr) bool {
			page, err := c.DB.Cells().Read(c.Context(), a)
			must(c.T, err)
			return !bytes.Contains(page.Body(), []byte(wornKey(0)[:90]))
		})
		if len(used) > len(pages) {
			group, pages = g, used
		}
	}
	return group, pages
}

// blockOf finds some of an object's bytes on a disk that is not excluded.
func (c *wornCluster) blockOf(n int, excluded ...*fakeDisk) (disk *fakeDisk, offset int64) {
	content := wornContent(n)
	for _, disk := range c.disks {
		disk.locked(func() {
			for index, p := range disk.names[bulkName].cache {
				if offset == 0 && p != nil && !slices.Contains(excluded, disk) && bytes.Contains(content, p[:32]) {
					offset = index * blockSize
				}
			}
		})
		if offset != 0 {
			return disk, offset
		}
	}
	c.Fatalf("object %d is on no other disk", n)
	return nil, 0
}

// Three drives are at fault, but no page and no stripe has more than two of them.
func TestADeadDriveAndTwoBadSectorsLoseNothing(t *testing.T) {
	if testtier.Quick() {
		t.Skip("its front-end keeps real time")
	}
	for name, wear := range map[string]func(*wornCluster) (dead *fakeDisk){
		"in different pages": func(c *wornCluster) *fakeDisk {
			m := c.Session.Map()
			group, pages := c.fullestGroup(m)
			if len(pages) < 2 {
				c.Fatal("no group has two pages of objects")
			}
			for i, x := range group.Members[:2] {
				c.disks[x.Drive].wearOut(fastName, dataStart+m.Layout.SlabOffset(x.Slab)+int64(uint32(pages[i]))*cell.Size+blockSize)
			}
			return c.disks[group.Members[2].Drive]
		},
		"in different stripes": func(c *wornCluster) *fakeDisk {
			first, offset := c.blockOf(1)
			first.wearOut(bulkName, offset)
			second, offset := c.blockOf(4, first)
			second.wearOut(bulkName, offset)
			dead, _ := c.blockOf(1, first, second)
			return dead
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWornCluster(t)
			_, _, err := c.FS.Create(t.Context(), fs.Caller{}, fs.Root, "bucket", fs.Spec{Kind: fs.Directory})
			must(t, err)
			var puts errgroup.Group
			for n := range wornObjects {
				if n < wornLargeObjects {
					must(t, c.put(n)) // in a stripe of its own
				} else {
					puts.Go(func() error { return c.put(n) })
				}
			}
			must(t, puts.Wait())

			dead := wear(c)
			worn := slices.DeleteFunc(slices.Clone(c.disks), func(d *fakeDisk) bool { return d.badPages() == 0 })
			dead.setIntercept(func(string, string) error { return syscall.EIO })
			c.expectObjects()
			for start := time.Now(); slices.ContainsFunc(worn, func(d *fakeDisk) bool { return d.badPages() > 0 }); time.Sleep(50 * time.Millisecond) {
				if time.Since(start) > 2*time.Minute {
					t.Fatal("a bad sector has not been written again")
				}
			}
			c.expectObjects()
			for id, disk := range c.disks {
				if failure := c.enclosures[id/3].slots[id%3].failure.Load(); failure != nil && disk != dead {
					t.Errorf("drive %d was lost: %v", id, *failure)
				}
			}
		})
	}
}
