package main

import (
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"shoal/internal/admin"
	"shoal/internal/local"
	"shoal/test/testtier"
)

func replaceByCopy(t *testing.T, dir string) {
	if output, err := exec.Command("sh", "-c", `cp -a "$0" "$0.copy" && rm -r "$0" && mv "$0.copy" "$0"`, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestARestoredDirectoryOpensOnceItsDrivesAreAdopted(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	dir := t.TempDir()
	up, o := startUp(t, dir, "--base-port", "0", "--frontends", "1", "--drive-size", "256MiB")
	o.store()
	up.Process.Signal(syscall.SIGTERM)
	up.Wait()
	replaceByCopy(t, dir)

	refused(t, "shoal adopt "+dir+"/enc*/drive*", "up", "--dir", dir)
	if output, err := exec.Command("sh", "-c", `"$0" adopt "$1"/enc*/drive*`, binary, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	startUp(t, dir)
	o.verify()
	o.await("")
}

func TestCopiesThatTheClusterNeedsWaitForAnOperator(t *testing.T) {
	testtier.Long(t)
	c, o := startCluster(t, local.Shape{Frontends: 1})
	drives := slices.Concat(o.file.Enclosures[0].Drives, o.file.Enclosures[1].Drives)
	o.store()
	for _, enclosure := range c.Enclosures[:2] {
		enclosure.Kill()
	}
	for _, drive := range drives {
		replaceByCopy(t, drive)
	}
	for _, enclosure := range c.Enclosures[:2] {
		if err := enclosure.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	status := o.await(admin.DriveCopied)
	if text := status.Text(false); !has(status, admin.NoQuorum) || !strings.Contains(text, "shoal adopt") || !strings.Contains(text, drives[0]) {
		t.Errorf("status says:\n%s", text)
	}
	o.refused("shoal adopt", "recover", "--yes")

	if stdout, stderr, ok := shoal(append([]string{"adopt"}, drives...)...); !ok || strings.Count(stdout, "Adopted") != len(drives) {
		t.Fatalf("the adoption says:\n%s%s", stdout, stderr)
	}
	o.await("")
	o.verify()
}
