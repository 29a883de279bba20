// Package background runs a mount in a process of its own, which outlives the one that started it.
package background

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

const (
	// variable is in the child's environment, and has the number of files that it is given.
	variable = "SHOAL_MOUNT_IN_BACKGROUND"
	// reportDescriptor is the first of them. The child says there how mounting went.
	reportDescriptor = 3
	mountedReport    = "mounted"
)

// Start runs a "shoal mount" command, detached, and returns once that has mounted or failed.
// The child keeps the command's ExtraFiles open until then, even if this process dies.
func Start(ctx context.Context, child *exec.Cmd) error {
	reports, report, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reports.Close()
	child.Args[0] = "shoal"
	child.ExtraFiles = append([]*os.File{report}, child.ExtraFiles...)
	child.Env = append(child.Environ(), fmt.Sprintf("%s=%d", variable, len(child.ExtraFiles)))
	child.SysProcAttr = cmp.Or(child.SysProcAttr, new(syscall.SysProcAttr))
	child.SysProcAttr.Setsid = true
	err = child.Start()
	report.Close()
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	defer context.AfterFunc(ctx, func() { child.Process.Signal(syscall.SIGTERM) })()
	outcome, _ := io.ReadAll(reports)
	switch string(outcome) {
	case mountedReport:
		return nil
	case "":
		return fmt.Errorf("the mount's process ended (%v); run it with --foreground to see why", <-ended)
	}
	return errors.New(string(outcome))
}

// IsChild reports whether Start has started this process.
func IsChild() bool { return os.Getenv(variable) != "" }

// Refuse returns an error that keeps this process from mounting. A child also reports it to Start.
func Refuse(err error) error {
	if !IsChild() {
		return err
	}
	return Serve(func(func()) error { return err })
}

// Serve is the child's side of Start. serve must call mounted once it has mounted.
func Serve(serve func(mounted func()) error) error {
	count, _ := strconv.Atoi(os.Getenv(variable))
	var given []*os.File
	for i := range max(count, 1) {
		syscall.CloseOnExec(reportDescriptor + i)
		given = append(given, os.NewFile(uintptr(reportDescriptor+i), "given"))
	}
	report := given[0]
	os.WriteFile("/proc/self/comm", []byte(os.Args[0]), 0) // One that was started through /proc would be listed as "exe".
	err := serve(func() {
		os.Chdir("/") // so as to keep no other file system busy
		io.WriteString(report, mountedReport)
		for _, file := range given {
			file.Close()
		}
	})
	if err != nil {
		io.WriteString(report, err.Error())
	}
	return err
}
