package main

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
	"shoal/internal/fabric/tcp"
)

const (
	driveSize     = 2 * twinDistance
	startPatience = 30 * time.Second
)

// An enclosure is the processes of one, and links to it.
type enclosure struct {
	dir       string
	processes []*exec.Cmd // the enclosure's, and then its servers'
	links     []fabric.Link
}

func (e *enclosure) start(isCold bool) (err error) {
	if e.dir, err = os.MkdirTemp(*dir, "shoal-flood"); err != nil {
		return err
	}
	key := []byte(rand.Text() + rand.Text())
	if err := os.WriteFile(e.path("key"), key, 0o600); err != nil {
		return err
	}
	argv := []string{*shoal, "enclosure", "--create", "--drive-size", fmt.Sprint(driveSize)}
	for drive := range drives {
		argv = append(argv, "--drive", e.path(fmt.Sprint("drive", drive)))
	}
	run := func() error { return e.run(argv...) }
	if isCold {
		err = hidingTheCache(run)
	} else {
		err = run()
	}
	if err != nil {
		return err
	}
	// A loopback address of its own keeps it clear of other programs' ports.
	host := fmt.Sprintf("127.%d.%d.2", 1+mathrand.IntN(250), mathrand.IntN(250))
	servers := []string{host + ":21900", host + ":21901"}
	for _, address := range servers {
		if err := e.run(*shoal, "server", "--listen", address, fmt.Sprint("--fabric-tls=", *useTLS)); err != nil {
			return err
		}
	}
	for range *frontends {
		link := tcp.New(tcp.Options{Key: key, TLS: *useTLS}).Dial(servers)
		e.links = append(e.links, link)
		if err := e.awaitBothServers(link); err != nil {
			return err
		}
	}
	return nil
}

func (e *enclosure) path(name string) string { return filepath.Join(e.dir, name) }

func (e *enclosure) run(argv ...string) error {
	argv = append(argv, "--key-file", e.path("key"), "--log-file", e.path("log"), "--socket", "@"+e.dir)
	if *cores != "" {
		argv = slices.Insert(argv, 0, "taskset", "-c", *cores)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	e.processes = append(e.processes, cmd)
	return nil
}

func (e *enclosure) awaitBothServers(link fabric.Link) error {
	for began := time.Now(); time.Since(began) < startPatience; time.Sleep(20 * time.Millisecond) {
		if report, err := link.Probe(); err == nil && !slices.Contains(report.Paths, false) {
			return nil
		}
	}
	log, _ := os.ReadFile(e.path("log"))
	return fmt.Errorf("the enclosure does not answer; its log says:\n%s", log)
}

func (e *enclosure) cpuSeconds() (enclosure, servers float64) {
	used := func(cmd *exec.Cmd) float64 {
		var t unix.Timespec
		unix.ClockGettime(int32(^cmd.Process.Pid<<3|2), &t) // the clock that clock_getcpuclockid(3) names
		return float64(t.Nano()) / 1e9
	}
	return used(e.processes[0]), used(e.processes[1]) + used(e.processes[2])
}

func (e *enclosure) stop() {
	for _, link := range e.links {
		link.Close()
	}
	for _, cmd := range e.processes {
		cmd.Process.Kill()
		cmd.Wait()
	}
	os.RemoveAll(e.dir)
}
