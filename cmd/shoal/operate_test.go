package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/access"
	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/local"
	"shoal/internal/s3client"
	"shoal/test/testtier"
)

func TestKeysAndExports(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()

	o.refused("--uid is missing", "key", "create", "reader", "--gid", "0", "--grant", "corpus=read")
	o.refused("--gid is missing", "key", "create", "reader", "--uid", "0", "--grant", "corpus=read")
	o.refused("--grant is missing", "key", "create", "reader", "--uid", "0", "--gid", "0")
	var key access.Key
	json.Unmarshal([]byte(o.run("key", "create", "reader", "--uid", "0", "--gid", "0", "--grant", "corpus=read", "--json")), &key)
	client := o.s3(key.ID, key.Secret)
	expect := func(read, write int) {
		t.Helper()
		_, readErr := client.Get(t.Context(), "corpus", "inline")
		_, writeErr := client.Put(t.Context(), "corpus", "new", nil)
		if (readErr == nil) != (read == 0) || s3client.StatusOf(writeErr) != write {
			t.Errorf("read: %v; write: %v", readErr, writeErr)
		}
	}
	expect(0, http.StatusForbidden)
	o.run("key", "grant", key.ID, "corpus=read-write")
	expect(0, 0)
	if list := o.run("key", "list"); !strings.Contains(list, "corpus=read-write") || strings.Contains(list, key.Secret) {
		t.Errorf("key list:\n%s", list)
	}
	o.refused("with its last slash", "key", "grant", key.ID, "corpus/alice=read")
	o.refused("grants add up", "key", "grant", key.ID, "corpus/year=2027/=read")
	o.refused("want more than 0", "key", "expire", key.ID, "0d")
	o.run("key", "expire", "reader", "90d")
	if list := o.run("key", "list"); !strings.Contains(list, "corpus/year=2027/=read until ") {
		t.Errorf("key list:\n%s", list)
	}
	o.run("key", "revoke", key.ID)
	expect(http.StatusForbidden, http.StatusForbidden)

	o.refused("--network", "export", "add", "/corpus")
	o.run("export", "add", "/corpus", "--network", "10.1.0.0/16,10.2.0.7", "--read-only")
	if list := o.run("export", "list"); !strings.Contains(list, "10.1.0.0/16 10.2.0.7/32") {
		t.Errorf("export list:\n%s", list)
	}
	o.run("export", "remove", "/corpus")
	o.refused("no such export", "export", "remove", "/corpus")
}

func TestStatusFollowsTheClusterDown(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 2})
	o.store()
	if s := o.status(); !s.Healthy || len(s.Frontends) != 2 {
		t.Fatalf("a new cluster is:\n%s", s.Text(false))
	}

	// Status forgets a front-end once it is evicted. On a busy machine that can come before its first look.
	c.Frontends[1].Kill()
	eventually(t, string(admin.FrontendDown), func() bool {
		s := o.status()
		isSeen := has(s, admin.FrontendDown)
		if isSeen && !s.Healthy {
			t.Errorf("losing a front-end matters:\n%s", s.Text(false))
		}
		if !isSeen && len(s.Frontends) == 1 {
			if err := c.Frontends[1].Start(t.Context()); err != nil {
				t.Fatal(err)
			}
			c.Frontends[1].Kill()
		}
		return isSeen
	})
	c.Servers[1][0].Kill()
	if s := o.status(); s.Healthy || !has(s, admin.ServerDown) {
		t.Errorf("with a dead server:\n%s", s.Text(false))
	}
	c.Frontends[0].Stop()
	o.await(admin.NoFrontend)

	// With no front-end to mend the map, only the enclosure knows.
	os.RemoveAll(c.File.Enclosures[2].Drives[0])
	if s := o.status(); !has(s, admin.DriveLost) && !has(s, admin.DriveRestarted) {
		t.Errorf("just after a drive has gone:\n%s", s.Text(false))
	}
	c.Enclosures[0].Kill()
	c.Enclosures[1].Freeze()
	if s := o.await(admin.NoQuorum); !has(s, admin.EnclosureDown) {
		t.Errorf("without a quorum:\n%s", s.Text(false))
	}
	c.Stop()
	o.await(admin.ClusterUnreachable)
}

func TestEvictedFrontendDropsItsClientsAndJoinsAgain(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 2})
	o.store()
	first := o.status().Frontends[0].Session
	client, err := net.Dial("tcp", c.File.Frontends[0].NFS)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	o.verify() // by now the connection has been accepted

	c.Frontends[0].Freeze()
	eventually(t, "the eviction", func() bool { return len(o.status().Frontends) == 1 })
	c.Frontends[0].Thaw()
	client.SetDeadline(time.Now().Add(patience))
	if _, err := client.Read(make([]byte, 1)); err == nil || os.IsTimeout(err) {
		t.Error("the connection has outlived its session")
	}
	o.verify()
	if s := o.status(); len(s.Frontends) != 2 || s.Frontends[0].Session == first {
		t.Errorf("front-ends are %+v", s.Frontends)
	}
}

// startEnclosure starts a blank enclosure by hand, and returns its servers.
func startEnclosure(t *testing.T, keyFile string) string {
	socket := "@shoal/test/" + rand.Text()
	spawn(t, binary, "enclosure", "--key-file", keyFile, "--socket", socket, "--drive-size", "256MiB", "--drive", t.TempDir(), "--drive", t.TempDir(), "--drive", t.TempDir())
	var servers []string
	for range 2 {
		address := reserveAddress(t)
		spawn(t, binary, "server", "--key-file", keyFile, "--socket", socket, "--listen", address)
		servers = append(servers, address)
	}
	return strings.Join(servers, ",")
}

// reserveAddress returns one at which a node can listen. Its socket stays bound, or the
// kernel could pick the same port for the next node before this one had started.
func reserveAddress(t *testing.T) string {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Close(socket) })
	bindErr := unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 2}})
	bound, nameErr := unix.Getsockname(socket)
	if err := errors.Join(bindErr, nameErr, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.2:", bound.(*unix.SockaddrInet4).Port)
}

func TestReplaceAnEnclosure(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1, Enclosures: 3})
	o.store()
	o.refused("add hardware first", "drain", "enc1", "--yes")
	o.refused("still answers", "declare-lost", "enc1", "--yes")
	o.refused("needs no recovery", "recover", "--yes")
	o.refused("has no enc1/drive3", "drain", "enc1/drive3")

	servers := startEnclosure(t, c.File.KeyFile)
	eventually(t, "a preview", func() bool {
		stdout, stderr, ok := shoal("grow", servers, "--cluster", c.Path)
		return !ok && strings.Contains(stdout, "is added") && strings.Contains(stderr, "add --yes")
	})
	if s := o.status(); len(s.Enclosures) != 3 {
		t.Fatalf("a preview has changed the cluster:\n%s", s.Text(false))
	}

	stdout := o.run("replace", "enc1", "--with", servers, "--yes")
	contains(t, stdout, "will then stop if it loses an enclosure")
	if jargon := regexp.MustCompile("group|witness|strip").FindString(stdout); jargon != "" {
		t.Errorf("a preview speaks of a %s:\n%s", jargon, stdout)
	}
	c.Enclosures[1].Kill()
	if s := o.status(); !s.Healthy || slices.ContainsFunc(s.Enclosures, func(e admin.Enclosure) bool { return e.Name == "enc1" }) {
		t.Errorf("the old enclosure is still needed:\n%s", s.Text(false))
	}
	o.verify()
}

func powerCut(c *local.Cluster) {
	local.Freeze(c.Nodes()...)
	for _, n := range c.Nodes() {
		n.Kill()
	}
}

func (o *operator) start(nodes ...*local.Node) {
	o.Helper()
	for _, n := range nodes {
		if err := n.Start(o.Context()); err != nil {
			o.Fatal(err)
		}
	}
}

func TestDeclareLostAfterAPowerCut(t *testing.T) {
	testtier.Heavy(t)
	c, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()
	powerCut(c)
	o.start(slices.Concat(c.Enclosures[:3], slices.Concat(c.Servers...))...)
	c.Frontends[0].Launch()

	o.await(admin.MetadataUnavailable)
	_, stderr, ok := shoal("fsck", "--patience", "4s", "--cluster", o.path)
	if ok || !strings.Contains(stderr, "unfinished: "+string(admin.MetadataUnavailable)) {
		t.Errorf("fsck does not say what it has waited for:\n%s", stderr)
	}
	o.run("declare-lost", "enc3", "--yes")
	o.verify()
	// Nine drives are left for the metadata of twelve, so only one more can go.
	lacksOnlySpareRoom := func(s admin.Status) bool {
		isWorse := func(p admin.Problem) bool { return p.Severity != admin.Notice && p.Code != admin.SpareRoomLow }
		return has(s, admin.SpareRoomLow) && *s.CanLose == 1 && !slices.ContainsFunc(s.Problems, isWorse)
	}
	eventually(t, "the rebuild", func() bool { return lacksOnlySpareRoom(o.status()) })
	o.run("drain", "enc3", "--yes")
	if s := o.status(); s.Healthy || len(s.Problems) != 1 || !lacksOnlySpareRoom(s) {
		t.Errorf("in the end:\n%s", s.Text(false))
	}
}

func TestRecoverFromTheLossOfThreeWitnesses(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()
	key, _ := clusterfile.ReadKey(c.File.KeyFile)
	in, err := cluster.Inspect(t.Context(), tcp.New(tcp.Options{Key: key}), c.File.Seeds)
	if err != nil {
		t.Fatal(err)
	}
	powerCut(c)
	// The first three lie in two enclosures, so every group keeps a copy.
	for _, id := range slices.Sorted(slices.Values(in.Map.Witnesses))[:3] {
		d := in.Map.Drives[id]
		os.RemoveAll(c.File.Enclosures[d.Enclosure].Drives[d.Slot])
	}
	o.start(slices.Concat(c.Enclosures, slices.Concat(c.Servers...))...)

	o.await(admin.NoQuorum)
	o.refused("add --yes", "recover")
	o.run("recover", "--yes")
	o.start(c.Frontends...)
	o.objects = map[string][]byte{"inline": o.objects["inline"]} // stripes may have lost three strips
	o.verify()
}

func TestFormatByHand(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	o := &operator{T: t, path: filepath.Join(dir, clusterfile.Name), file: &clusterfile.Cluster{KeyFile: filepath.Join(dir, "key")}}
	os.WriteFile(o.file.KeyFile, []byte(rand.Text()), 0o600)
	format := []string{"format", "--key-file", o.file.KeyFile}
	for range 3 {
		format = append(format, startEnclosure(t, o.file.KeyFile))
	}
	o.file.Seeds = strings.Split(format[len(format)-1], ",")
	o.file.Save(o.path)

	stdout, stderr, ok := shoal(format...)
	if !ok {
		t.Fatal(stderr)
	}
	contains(t, stdout, "9 drives", "write buffer", "a smaller --buffer-size", "will stop if it loses an enclosure")
	refused(t, `"fabric_tls": true`, "key", "list", "--cluster", o.path, "--fabric-tls")
	refused(t, "already holds a cluster", format...)
	if s := o.status(); len(s.Problems) != 1 || !has(s, admin.NoFrontend) {
		t.Errorf("a new cluster is:\n%s", s.Text(false))
	}

	frontend := []string{"frontend", "--seed", o.file.Seeds[0], "--s3", "127.0.0.1:0", "--nfs", "127.0.0.1:0", "--admin", "127.0.0.1:0",
		"--key-file", o.file.KeyFile, "--log-file", filepath.Join(dir, "log")}
	refused(t, "--admin-token-file", append(frontend, "--admin", ":0")...)
	shortToken := filepath.Join(t.TempDir(), "token")
	os.WriteFile(shortToken, []byte("x\n"), 0o600)
	refused(t, "fewer than 16", append(frontend, "--admin-token-file", shortToken)...)
	refused(t, "does not hold the cluster's key", append(frontend, "--key-file", o.path)...)
	spawn(t, append([]string{binary}, frontend...)...)
	o.await("")
}

func TestDashboard(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium")
	}
	c, o := startCluster(t, local.Shape{Frontends: 2})
	o.store()
	browserFiles := t.TempDir()
	shows := func(words ...string) func() bool {
		return func() bool {
			var log strings.Builder
			browser := exec.CommandContext(t.Context(), chromium, "--headless", "--no-sandbox", "--user-data-dir="+t.TempDir(),
				"--disable-background-networking", "--enable-logging=stderr", "--virtual-time-budget=1500", "--dump-dom", c.File.Frontends[0].Admin)
			browser.Env = append(os.Environ(), "TMPDIR="+browserFiles) // It leaves some behind.
			browser.Stderr = &log
			page, err := browser.Output()
			if err != nil || strings.Contains(log.String(), ":CONSOLE") {
				t.Fatalf("the browser complains: %v\n%s", err, &log)
			}
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(string(page), word) })
		}
	}
	eventually(t, "a healthy page", shows("<title>Shoal: healthy", "<canvas", "read 0 B/s", "fe1", "enc3/drive2: up", "or any 1 enclosure"))
	eventually(t, "the page to say who is busy", func() bool {
		o.verify()
		return shows(`<td title="127.0.0.1">`, `<td title="`+o.file.AccessKey+`">root`)()
	})
	c.Servers[2][1].Kill()
	eventually(t, "a degraded page", shows("<title>Shoal: degraded", "SERVER_DOWN", c.File.Enclosures[2].Servers[1].Addr+": down"))
}
