package audit

import (
	"context"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

const (
	// slowAnswer is about what a failing drive takes, or an overloaded cluster.
	slowAnswer = 200 * time.Millisecond
	// slowPatience is hundreds of slow answers, where a request needs a few dozen.
	slowPatience = 90 * time.Second
)

// Each scene has the keys "f" and "d/f", and nobody else changes it.
var loneRequests = map[string]func(scene) call{
	"PUT":                    func(s scene) call { return s.put("f") },
	"PUT of new directories": func(s scene) call { return s.put("x/y/f") },
	"DELETE":                 func(s scene) call { return s.delete("f") },
	"DELETE of a last key":   func(s scene) call { return s.delete("d/f") },
	"WRITE":                  scene.write,
	"truncate":               scene.truncate,
	"REMOVE":                 func(s scene) call { return s.remove("f") },
	"RENAME of a file":       func(s scene) call { return s.rename("f", "g") },
	"RENAME of a directory":  func(s scene) call { return s.rename("d", "moved") },
	"SETATTR of a directory": func(s scene) call {
		return s.setAttr(s.dir.Handle, nfsclient.SetAttr{Mtime: &nfsclient.Time{Sec: 1}})
	},
}

func TestSlowDrivesRefuseNobodyForGood(t *testing.T) {
	r := rig.Start(t, local.Options{})
	insistOn(t, r, r.Interpose(), loneRequests)
	r.Finish()
}

func TestSlowDrivesLetATreeBeMovedIntoTheTrash(t *testing.T) {
	r := rig.Start(t, local.Options{})
	network := r.Interpose()
	command(t, r, "project", "add", "/"+rig.Bucket)
	trash := scene{Client: r.Client()}.lookup(r.Top, ".trash")
	insistOn(t, r, network, map[string]func(scene) call{"the move into .trash": func(s scene) call {
		return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
			change, _, err := n.Rename(ctx, s.dir.Handle, "d", trash, "d")
			return change, err
		})
	}})
	r.Finish()
}

// insistOn makes the drives slow, and sends each request until it succeeds. Meanwhile
// other clients keep reading what it is to change.
func insistOn(t *testing.T, r *rig.Rig, network *rig.Network, requests map[string]func(scene) call) {
	scenes, calls := map[string]scene{}, map[string]call{}
	for name, request := range requests {
		s := newScene(r)
		s.send(s.put("d/f"))
		scenes[name], calls[name] = s, request(s)
	}
	r.Phase("the drives are slow")
	network.SlowMetadata(slowAnswer)
	defer network.SlowMetadata(0)
	var clients sync.WaitGroup
	for name, request := range calls {
		ctx, stop := context.WithTimeout(t.Context(), slowPatience)
		for frontend := range r.Frontends {
			clients.Go(func() { keepReading(ctx, r.Link(frontend), scenes[name].dir) })
		}
		clients.Go(func() {
			defer stop()
			link, began := r.Link(0), time.Now()
			var failures []error
			for ctx.Err() == nil {
				err := request(ctx, link)
				if err == nil {
					t.Logf("%s took %.1f s, and failed %d times", name, time.Since(began).Seconds(), len(failures))
					return
				}
				failures = append(failures, err)
				time.Sleep(time.Second)
			}
			t.Errorf("%s never got through: it failed %d times, first with %v", name, len(failures), failures[0])
		})
	}
	clients.Wait()
}

func keepReading(ctx context.Context, l *rig.Link, dir rig.Dir) {
	for ctx.Err() == nil {
		l.S3.Head(ctx, rig.Bucket, dir.Prefix+"f")
		l.S3.Head(ctx, rig.Bucket, dir.Prefix+"d/f")
		time.Sleep(50 * time.Millisecond)
	}
}

// Each enclosure still has a server that is well, and with the other dead nothing would be amiss.
func TestSlowServersKeepNoFrontendOut(t *testing.T) {
	// That is too quick for a front-end to give the server up, and too slow for it to read a clock by.
	const lateBy = 130 * time.Millisecond
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: 6}})
	network := r.Interpose()
	r.Phase("the front-ends restart while one server of each enclosure is slow", rig.Dropped)
	r.Kill(r.Frontends...)
	network.SlowFirstServers(lateBy)
	r.Launch(r.Frontends...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var waits sync.WaitGroup
	for _, frontend := range r.Frontends {
		waits.Go(func() {
			if err := frontend.Await(ctx); err != nil {
				t.Errorf("%s does not serve: %v", frontend.Name, err)
			}
		})
	}
	waits.Wait()
	network.SlowFirstServers(0)
	r.Finish()
}
