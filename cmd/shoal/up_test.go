package main

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"shoal/internal/clusterfile"
	"shoal/internal/local"
)

// processesIn counts the processes whose arguments mention a directory.
func processesIn(dir string) (n int) {
	commandLines, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commandLines {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(dir)) {
			n++
		}
	}
	return n
}

func TestUpRefusesInOneLineAndLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	dir, foreign := t.TempDir(), t.TempDir()
	os.WriteFile(filepath.Join(foreign, "thesis.tex"), nil, 0o644)

	refused(t, "--help", "up", "--dir", dir, "--frontend", "3")
	refused(t, "such as 512MiB", "up", "--dir", dir, "--drive-size", "big")
	refused(t, "at least 256 MiB", "up", "--dir", dir, "--drive-size", "1MiB")
	refused(t, "from 1 to", "up", "--dir", dir, "--drives", "0")
	refused(t, "--dir", "up", dir)
	refused(t, "--base-port", "up", "--dir", dir, "--base-port", strconv.Itoa(taken.Addr().(*net.TCPAddr).Port))
	refused(t, "new or empty directory", "up", "--dir", foreign, "--base-port", "0")
	refused(t, "a cluster needs 3", "up", "--dir", dir, "--base-port", "0", "--enclosures", "2", "--drives", "1")
	refused(t, "unknown command", "upp")
	if n := processesIn(dir); n > 0 {
		t.Errorf("%d processes were left behind", n)
	}
	if entries, _ := os.ReadDir(foreign); len(entries) != 1 {
		t.Errorf("the foreign directory now holds %v", entries)
	}

	// A start that failed does not fix the directory's shape.
	stdout, stderr, ok := shoal("up", "--dir", dir, "--base-port", "0", "--frontends", "1", "--", "shoal", "status")
	if !ok || !strings.Contains(stdout, "HEALTHY") || processesIn(dir) > 0 {
		t.Errorf("up with a command:\n%s%s", stdout, stderr)
	}
}

func TestUpPrintsOnlyMountsThatSeeNewFilesAndWhoseLocksExclude(t *testing.T) {
	c := &local.Cluster{File: &clusterfile.Cluster{Frontends: []clusterfile.Frontend{{NFS: "127.0.0.1:9001"}}}}
	for _, want := range []string{",lookupcache=none,", ",sloppy,noalignwrite,"} {
		if text := howToConnect(c, local.Options{Portmap: ":111"}); !strings.Contains(text, want) {
			t.Errorf("%q is missing from:\n%s", want, text)
		}
	}
	if text := howToConnect(c, local.Options{Portmap: ":111"}); strings.Contains(text, "nolock") {
		t.Errorf("a cluster with a portmapper is mounted with nolock:\n%s", text)
	}
	if text := howToConnect(c, local.Options{}); strings.Contains(text, "mount -t nfs") {
		t.Errorf("a cluster with no portmapper is mounted by Linux's client:\n%s", text)
	}
}

func startUp(t *testing.T, dir string, flags ...string) (*exec.Cmd, *operator) {
	o := &operator{T: t, path: filepath.Join(dir, clusterfile.Name)}
	os.Remove(o.path)
	up := spawn(t, append([]string{binary, "up", "--dir", dir}, flags...)...)
	eventually(t, "cluster.json", func() bool {
		o.file, _ = clusterfile.Load(o.path)
		return o.file != nil
	})
	return up, o
}

func TestUpKeepsItsContract(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up, o := startUp(t, dir, "--base-port", "0", "--frontends", "1", "--drive-size", "256MiB")
	o.store()
	refused(t, "another 'shoal up'", "up", "--dir", dir)

	// A node that dies leaves the rest running, and its argv brings it back.
	key, _ := clusterfile.ReadKey(o.file.KeyFile)
	var restarted []*exec.Cmd
	for _, node := range []clusterfile.Process{o.file.Frontends[0].Process, o.file.Enclosures[1].Process, o.file.Enclosures[2].Servers[0].Process} {
		if line := strings.Join(node.Argv, " "); strings.Contains(line, string(key)) || strings.Contains(line, o.file.SecretKey) {
			t.Errorf("a secret is in %q", line)
		}
		syscall.Kill(node.PID, syscall.SIGKILL)
		restarted = append(restarted, spawn(t, node.Argv...))
	}
	o.verify()
	o.await("")

	for _, cmd := range append(restarted, up) {
		if cmd.Process.Signal(syscall.SIGTERM); cmd.Wait() != nil {
			t.Errorf("%s did not stop cleanly: %v", cmd.Args[1], cmd.ProcessState)
		}
	}
	if n := processesIn(dir); n > 0 {
		t.Fatalf("%d processes were left behind", n)
	}
	refused(t, "was formatted with", "up", "--dir", dir, "--enclosures", "5")

	os.RemoveAll(o.file.Enclosures[0].Drives[0])
	os.RemoveAll(o.file.Enclosures[3].Drives[1])
	os.Mkdir(o.file.Enclosures[3].Drives[1], 0o755)
	_, again := startUp(t, dir)
	if len(again.file.Frontends) != 1 || !slices.Equal(again.file.Frontends[0].Argv, o.file.Frontends[0].Argv) {
		t.Errorf("the shape or the ports have changed: %+v", again.file.Frontends)
	}
	o.verify()
	o.await("")
}
