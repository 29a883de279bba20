// Package cycle runs the main job, and checks the shape of the running system.
package cycle

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// The benchmark verifies its own bytes and listings. Recorded clients run beside it.
func TestTrainingSurvives(t *testing.T) {
	const checkpoint = 96 << 20
	for _, p := range rig.Protocols {
		t.Run(string(p), func(t *testing.T) {
			r := rig.Start(t, local.Options{Shape: local.Shape{BufferSize: 16 << 20}})
			r.StartLoad()
			r.Phase("a server of every enclosure dead")
			r.Kill(r.ServerOfEach(0)...)
			c := r.Client()
			before := c.Usage().FreeBytes

			trained := make(chan error, 1)
			go func() {
				trained <- r.Tool("bench", "train", "--protocol", string(p), "--size", fmt.Sprint(checkpoint), "--writers", "16",
					"--rounds", "3", "--interval", "500ms", "--files", "100", "--shards", "2", "--shard-size", "4MiB",
					"--sample-rate", "50", "--stream-rate", "4MiB")
			}()
			for len(trained) == 0 && c.Usage().FreeBytes+checkpoint > before {
				r.Sleep(10 * time.Millisecond)
			}
			r.Phase("a front-end killed midway", rig.Dropped)
			r.Kill(r.Frontends[1])
			if len(trained) > 0 {
				t.Error("the job ended before the front-end was killed")
			}
			if err := <-trained; err != nil {
				t.Error(err)
			}
			r.Restart(append(r.ServerOfEach(0), r.Frontends[1])...)
			r.Finish()
		})
	}
}

func TestEverythingKilled(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	for range 3 * rig.Rounds() {
		r.Phase("everything killed and restarted", rig.Dropped)
		r.Kill(r.Nodes()...)
		r.Restart(r.Nodes()...)
		r.Work()
	}
	r.Finish()
}

func TestTwoThousandWritersInOneDirectory(t *testing.T) {
	const writers, filesEach = 2000, 2
	r := rig.Start(t, local.Options{})
	c := r.Client()
	dir := c.Dir("storm")
	r.Together(writers, func(rank int, _ *rig.Client) {
		c := r.Client(rank % len(r.Frontends))
		for i := range filesEach {
			c.Must("put", c.Put(rig.Protocols[rank%2], rig.Key{Dir: dir, Name: fmt.Sprintf("rank%04d.%d", rank, i)}, 200))
		}
	})
	for _, p := range rig.Protocols {
		if names := c.List(p, dir); len(names) != writers*filesEach {
			t.Errorf("%s lists %d names", p, len(names))
		}
	}
	r.Finish()
}

// A front-end has open its log, its clients' connections, and connections to servers.
func TestFrontendsShareOnlyTheEnclosures(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	var servers []int
	for _, enclosure := range r.File.Enclosures {
		for _, server := range enclosure.Servers {
			servers = append(servers, port(server.Addr))
		}
	}
	for f, node := range r.Frontends {
		fe := r.File.Frontends[f]
		own, toServers := []int{port(fe.S3), port(fe.NFS), port(fe.Admin)}, 0
		files, sockets := rig.OpenFiles(node.PID()), tcpSockets()
		for _, file := range files {
			socket, connected := sockets[file]
			switch {
			case connected && slices.Contains(servers, socket.remotePort):
				toServers++
			case connected && !slices.Contains(own, socket.localPort):
				t.Errorf("%s has a connection to port %d", fe.Name, socket.remotePort)
			case strings.HasPrefix(file, "/") && file != node.Log && !isKernels(file):
				t.Errorf("%s has %s open", fe.Name, file)
			}
		}
		if toServers == 0 {
			t.Errorf("%s seems to have no connection to a server", fe.Name)
		}
	}
	r.Finish()
}

type tcpSocket struct{ localPort, remotePort int }

// tcpSockets lists the machine's TCP sockets, by their names in OpenFiles.
func tcpSockets() map[string]tcpSocket {
	table, _ := os.ReadFile("/proc/net/tcp")
	sockets := map[string]tcpSocket{}
	for line := range strings.Lines(string(table)) {
		var s tcpSocket
		var host uint32
		fields := strings.Fields(line)
		if _, err := fmt.Sscanf(fields[1]+" "+fields[2], "%x:%x %x:%x", &host, &s.localPort, &host, &s.remotePort); err == nil {
			sockets["socket:["+fields[9]+"]"] = s
		}
	}
	return sockets
}

func isKernels(path string) bool {
	return slices.Contains([]string{"dev", "proc", "sys"}, strings.Split(path, "/")[1])
}

func port(addr string) int {
	_, text, _ := net.SplitHostPort(strings.TrimPrefix(addr, "http://"))
	n, _ := strconv.Atoi(text)
	return n
}

// The enclosure and its servers know only the fabric, and plumbing that any program needs. The checker knows nothing at all.
func TestImports(t *testing.T) {
	for pattern, allowed := range map[string][]string{
		"shoal/internal/enclosure":  {"enclosure", "fabric", "bufpool", "crc32c", "pace"},
		"shoal/internal/server":     {"server", "fabric", "bufpool", "crc32c"},
		"shoal/test/faults/history": {},
	} {
		out, err := exec.Command("go", "list", "-deps", pattern).Output()
		if err != nil {
			t.Fatal(err)
		}
		for path := range strings.FieldsSeq(string(out)) {
			if name, ours := strings.CutPrefix(path, "shoal/internal/"); ours && !slices.Contains(allowed, strings.Split(name, "/")[0]) {
				t.Errorf("%s imports %s", pattern, path)
			}
		}
	}
}
