package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/test/testtier"
)

func TestAStalledLogKeepsItsFirstLinesInOrder(t *testing.T) {
	reader, writer := io.Pipe()
	q := newLogQueue(writer)
	for i := range 2 * maxQueuedLines {
		fmt.Fprintln(q, i)
	}
	if dropped := q.dropped.Swap(0); dropped < maxQueuedLines-1 {
		t.Errorf("only %d lines were dropped", dropped)
	}
	lines := bufio.NewScanner(reader)
	for i := range maxQueuedLines {
		if !lines.Scan() || lines.Text() != fmt.Sprint(i) {
			t.Fatalf("line %d is %q", i, lines.Text())
		}
	}
}

func TestAFrontendServesWhileNobodyReadsItsLog(t *testing.T) {
	testtier.Long(t)
	c, o := startCluster(t, local.Shape{Frontends: 1})
	o.store()
	c.Frontends[0].Stop()

	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	if err != nil {
		t.Fatal(err)
	}
	writer.Write(make([]byte, capacity))

	argv := slices.Concat(o.file.Frontends[0].Argv, []string{"--log-file="})
	frontend := exec.Command(argv[0], argv[1:]...)
	frontend.Stderr = writer
	if err := frontend.Start(); err != nil {
		t.Fatal(err)
	}
	defer frontend.Wait()
	defer frontend.Process.Kill()
	o.await("")
	o.verify()
}
