package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"shoal/internal/access"
	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/local"
	"shoal/internal/nfsclient"
)

// These tests are of what once misled a new operator.

func contains(t *testing.T, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("want %q in:\n%s", word, text)
		}
	}
}

func TestAnAddressWithNoPortIsRefusedBeforeAnythingIsDialled(t *testing.T) {
	for _, args := range [][]string{
		{"format", "enc0", "enc1", "enc2", "enc3"},
		{"format", "enc0:9100,", "enc1:9100", "enc2:9100"},
		{"grow", "enc4:9100,enc4:99999"},
		{"replace", "enc2", "--with", "enc4"},
		{"readdress", "enc2", "enc2:"},
		{"status", "--seed", "enc0"},
		{"frontend", "--seed", "enc0"},
	} {
		refused(t, "give a host and a port", args...)
	}
}

func TestMkdirAndChown(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	nfs, root := o.mount(0)
	attrOf := func(names ...string) nfsclient.Attr {
		t.Helper()
		handle := root
		for _, name := range names {
			found, err := nfs.Lookup(t.Context(), handle, name)
			o.must(err)
			handle = found.Handle
		}
		attr, err := nfs.GetAttr(t.Context(), handle)
		o.must(err)
		return attr
	}
	o.refused("shoal mkdir /teams/vision", "export", "add", "/teams/vision", "--network", "10.0.0.0/8")
	o.refused("not an absolute path", "mkdir", "teams")
	o.refused("in octal", "mkdir", "/teams", "--mode", "rwx")
	o.refused("too long", "mkdir", "/teams/"+strings.Repeat("x", 300))
	o.refused("does not exist", "chown", "/teams", "--uid", "1")

	o.run("mkdir", "/teams/vision", "--uid", "1000", "--gid", "50", "--mode", "2770")
	if above, made := attrOf("teams"), attrOf("teams", "vision"); above.UID != 0 || above.Mode != 0o755 || made.UID != 1000 || made.GID != 50 || made.Mode != 0o2770 {
		t.Errorf("made %+v in %+v", made, above)
	}
	o.run("export", "add", "/teams/vision", "--network", "10.0.0.0/8")
	o.refused("exists already", "mkdir", "/teams/vision", "--uid", "7")
	o.refused("nothing to change", "chown", "/teams/vision")
	o.run("chown", "/teams/vision", "--gid", "0")
	if changed := attrOf("teams", "vision"); changed.UID != 1000 || changed.GID != 0 {
		t.Errorf("chown left %+v", changed)
	}
}

func TestExportAddKeepsOtherNetworks(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	contains(t, o.run("export", "add", "/", "--network", "10.0.0.0/8", "--read-only"), "127.0.0.0/8", "10.0.0.0/8")
	o.mount(0)
	o.refused("shoal export list", "export", "remove", "/", "--network", "10.1.0.0/16")
	o.refused("is empty", "export", "remove", "/", "--network", "")
	o.run("export", "remove", "/", "--network", "10.0.0.0/8")
	if list := o.run("export", "list"); strings.Contains(list, "10.0.0.0/8") || !strings.Contains(list, "127.0.0.0/8") {
		t.Errorf("after one network is removed:\n%s", list)
	}
	if list := o.run("export", "add", "/", "--network", "10.0.0.0/8", "--replace"); strings.Contains(list, "127.0.0.0/8") {
		t.Errorf("after --replace:\n%s", list)
	}
}

func TestCommandsFailIfTheyLeaveWiderRightsThanTheyWereGiven(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	o.refused("grants add up", "key", "grant", "root", "corpus=none")
	o.run("key", "grant", "anonymous", "corpus=read")
	o.run("key", "grant", "anonymous", "corpus=none")

	o.run("mkdir", "/old", "--uid", "0", "--gid", "0")
	o.run("export", "add", "/old", "--network", "10.0.0.0/8")
	client, root := o.mount(0)
	_, _, err := client.Rename(t.Context(), root, "old", root, "new")
	o.must(err)
	o.refused("shoal export remove /old", "export", "add", "/new", "--network", "10.0.0.0/8", "--read-only", "--replace")
	o.refused("shoal export remove /old", "export", "remove", "/new")
	o.run("export", "remove", "/old")
}

func TestAGrantOnEveryBucketFailsIfItLeavesWiderRightsInOne(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	o.run("key", "grant", "anonymous", "corpus=read")
	o.refused("still has read rights in corpus", "key", "grant", "anonymous", "*=none")
	o.run("key", "grant", "anonymous", "corpus=none")
	o.run("key", "grant", "anonymous", "*=none")

	o.run("key", "grant", "root", "corpus=read-write")
	o.refused("still has read-write rights in corpus", "key", "grant", "root", "*=read")
	o.run("key", "grant", "root", "*=read-write")
}

func TestAnExportToANetworkThatMatchesNobodyIsRefused(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	o.refused("give 10.2.0.7/32", "export", "add", "/", "--network", "::ffff:10.2.0.7")
	o.refused("give 10.1.0.0/16", "export", "add", "/", "--network", "::ffff:10.1.0.0/112")
	o.refused("give 10.0.0.0/8", "export", "add", "/", "--network", "::ffff:10.0.0.0/8")
	o.refused("give 10.2.0.7/32", "export", "add", "/", "--network", "::ffff:10.2.0.7/64")
	o.run("export", "add", "/", "--network", "::/0")
}

// This follows "Changing the cluster's key" in docs/deploying.md.
func TestKeysGoByNameAndTheClustersKeyCanBeChanged(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()
	create := []string{"key", "create", "root", "--uid", "0", "--gid", "0", "--grant", "*=read", "--json"}
	o.refused("already exists, as "+o.file.AccessKey, create...)
	o.refused("twice", "key", "create", "twofold", "--uid", "1", "--gid", "1", "--grant", "corpus=read", "--grant", "corpus=write")
	o.refused("'shoal key list' shows them", "key", "revoke", "nobody")
	o.run("key", "grant", "root", "corpus=read-write")

	for _, n := range slices.Backward(c.Nodes()) {
		n.Stop()
	}
	o.must(clusterfile.WritePrivate(o.file.KeyFile, []byte(rand.Text()+rand.Text())))
	o.start(c.Nodes()...)
	o.run("key", "revoke", "root")
	var key access.Key
	o.must(json.Unmarshal([]byte(o.run(create...)), &key))
	o.file.AccessKey, o.file.SecretKey = key.ID, key.Secret
	o.verify()
}

func TestBenchFindsTheFrontendsAndSaysWhyItIsRefused(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 2})
	byHand := &operator{T: t, path: filepath.Join(t.TempDir(), clusterfile.Name)}
	o.must((&clusterfile.Cluster{Seeds: o.file.Seeds, KeyFile: o.file.KeyFile}).Save(byHand.path))
	bench := []string{"bench", "replace", "--duration", "100ms", "--writers", "2", "--frontends", "fe0,fe1"}

	byHand.run(append(bench, "--protocol", "nfs")...)
	t.Run("without a key", func(t *testing.T) {
		if os.Getenv("AWS_ACCESS_KEY_ID") != "" {
			t.Skip("the environment has a key")
		}
		refused(t, "AWS_ACCESS_KEY_ID", append(bench, "--protocol", "s3", "--cluster", byHand.path)...)
	})
	o.run("export", "add", "/", "--network", "127.0.0.0/8")
	byHand.refused("--any-port", append(bench, "--protocol", "nfs")...)
}

func TestHardwareShowsWhereEachDriveIsAndWhatIsWrong(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()
	contains(t, o.await("").Text(false), "Any 1 enclosure can be lost")
	o.refused("too little room for metadata", "drain", "enc3", "--yes")

	// A file in the directory's place is one that the enclosure cannot open again.
	broken := c.File.Enclosures[1].Drives[2]
	o.must(os.Rename(broken, broken+".out"))
	eventually(t, "the drive to be spoilt", func() bool {
		os.RemoveAll(broken) // The enclosure may have made it anew.
		return os.WriteFile(broken, nil, 0o600) == nil
	})
	sound := regexp.MustCompile(`enc0/drive1 +up +256 MiB +\d+% +` + regexp.QuoteMeta(c.File.Enclosures[0].Drives[1]))
	lost := regexp.MustCompile(`enc1/drive2 +lost .*` + regexp.QuoteMeta(broken) + ` \(.+\)`)
	eventually(t, "the list to show both drives", func() bool {
		stdout, _, _ := shoal("status", "--hardware", "--cluster", o.path)
		return sound.MatchString(stdout) && lost.MatchString(stdout)
	})
	contains(t, o.run("drain", "enc1/drive2", "--yes"), "100% done")
}

func TestServersMoveToOtherAddresses(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()
	enclosure := &c.File.Enclosures[3]
	addresses := []string{enclosure.Servers[0].Addr, enclosure.Servers[1].Addr}
	for s, node := range c.Servers[3] {
		_, port, _ := net.SplitHostPort(addresses[s])
		addresses[s] = net.JoinHostPort("127.0.0.2", port)
		servers := strings.Join(addresses, ",")
		o.refused("start it first", "readdress", "enc3", servers, "--yes")

		node.Stop()
		argv := slices.Clone(enclosure.Servers[s].Argv)
		argv[slices.Index(argv, "--listen")+1] = addresses[s]
		spawn(t, argv...)
		eventually(t, "the server to listen", func() bool {
			conn, err := net.Dial("tcp", addresses[s])
			return err == nil && conn.Close() == nil
		})
		o.refused("use 'shoal readdress'", "grow", servers, "--yes")
		o.refused("does not lead to the drives of enc2", "readdress", "enc2", addresses[s], "--yes")
		o.run("readdress", "enc3", servers, "--yes")
		o.verify()
		if status := o.await(""); status.Enclosures[3].Paths[s].Addr != addresses[s] || has(status, admin.DriveMisplaced) {
			t.Fatalf("after a move:\n%s", status.Text(false))
		}
	}
	o.refused("name its enclosure", "readdress", "enc3/drive0", addresses[0])
	if _, stderr, ok := shoal("key", "list", "--seed", addresses[0], "--key-file", o.file.KeyFile); !ok {
		t.Errorf("a new address is no good as a seed: %s", stderr)
	}
}

func TestOneServerUnderTwoNamesDoesNotPassForTwo(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	twice := func(address string) string {
		host, port, _ := net.SplitHostPort(address)
		return address + "," + net.JoinHostPort("::ffff:"+host, port)
	}
	o.refused("are the same server", "readdress", "enc3", twice(c.File.Enclosures[3].Servers[0].Addr), "--yes")

	var blank []string
	for range cluster.Copies {
		servers := startEnclosure(t, c.File.KeyFile)
		eventually(t, "a preview", func() bool {
			_, stderr, _ := shoal("grow", servers, "--cluster", c.Path)
			return strings.Contains(stderr, "add --yes")
		})
		blank = append(blank, servers)
	}
	first, _, _ := strings.Cut(blank[0], ",")
	o.refused("are the same server", "grow", twice(first), "--yes")
	refused(t, "are the same server", "format", "--key-file", c.File.KeyFile, twice(first), blank[1], blank[2])
}

// Without it, recent kernels refuse the filter by which a front-end notices that a request is being lost.
func TestTheFrontendsUnitLetsItFilterItsSockets(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/shoal-frontend.service")
	if err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`(?m)^AmbientCapabilities=.*CAP_NET_ADMIN`).Match(unit) {
		t.Error("it does not grant CAP_NET_ADMIN")
	}
}

// systemd cannot run here, so this checks what went wrong under it: a file that the
// unit's user cannot read, a user that nothing makes, and a node without metrics.
func TestSystemdUnits(t *testing.T) {
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join("../../deploy/systemd", name))
		if err != nil {
			t.Fatal(err)
		}
		return regexp.MustCompile(`(?m)^#.*`).ReplaceAllString(string(text), "")
	}
	find := func(pattern, text string) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		return found
	}
	frontend := read("shoal-frontend.service")
	contains(t, frontend, "$S3_TLS")
	for _, unit := range []string{read("shoal-enclosure.service"), read("shoal-server@.service"), frontend + read("s3-tls.conf")} {
		contains(t, unit, "--admin ")
		if strings.Contains(unit, "%d") {
			t.Errorf("%%d needs systemd 251, which Ubuntu 22.04 lacks, in:\n%s", unit)
		}
		credentials := find(`(?:\$\{CREDENTIALS_DIRECTORY\}|/run/credentials/%n)/([\w.]+)`, unit)
		if credentials == nil {
			t.Errorf("no key is named in:\n%s", unit)
		}
		for _, credential := range credentials {
			contains(t, unit, "LoadCredential="+credential+":")
		}
		for _, user := range find(`(?m)^User=(\w+)`, unit) {
			contains(t, read("shoal.sysusers"), "\nu "+user+" ")
		}
		command, _, err := newRootCommand().Find(find(`ExecStart=\S+ (\w+)`, unit))
		for _, flag := range find(`--([\w-]+)`, unit) {
			if command.Flags().Lookup(flag) == nil {
				err = errors.Join(err, errors.New("no flag --"+flag))
			}
		}
		if err != nil {
			t.Errorf("%v, in:\n%s", err, unit)
		}
	}
}
