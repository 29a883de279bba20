package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// It must exit, so that its supervisor starts the new binary.
func TestAnOldFrontendThatSleptThroughAnUpgradeExits(t *testing.T) {
	next := buildNextRelease(t)
	o := operator{rig.Start(t, local.Options{Shape: local.Shape{Frontends: 1}}), t}
	old := o.File.Frontends[0].Argv[0]
	o.restartFrontend(0, next)
	awaitFrontends := func(want int) {
		o.Eventually(fmt.Sprint(want, " front-ends have sessions"), func() error {
			var s struct{ Frontends []struct{ State string } }
			if err := o.Report(&s, "status"); len(s.Frontends) != want || want > 1 && s.Frontends[0] != s.Frontends[1] {
				return fmt.Errorf("they are %v: %w", s.Frontends, err)
			}
			return nil
		})
	}

	ctx, kill := context.WithCancel(t.Context())
	var log strings.Builder
	sleeper := exec.CommandContext(ctx, old, "frontend", "--name", "sleeper", "--key-file", o.File.KeyFile, "--seed", o.File.Seeds[0],
		"--s3", "127.0.0.1:0", "--nfs", "127.0.0.1:0", "--admin", "127.0.0.1:0")
	sleeper.Stderr = &log
	must(t, sleeper.Start())
	defer sleeper.Wait()
	defer kill()
	awaitFrontends(2)
	time.Sleep(time.Second) // for it to finish starting
	must(t, sleeper.Process.Signal(syscall.SIGSTOP))
	awaitFrontends(1)
	if out, err := o.run(next, "upgrade", "--yes"); err != nil {
		t.Fatalf("upgrade: %v\n%s", err, out)
	}

	must(t, sleeper.Process.Signal(syscall.SIGCONT))
	defer time.AfterFunc(30*time.Second, kill).Stop()
	if err := sleeper.Wait(); sleeper.ProcessState.ExitCode() != 1 || !strings.Contains(log.String(), nextFeature) {
		t.Errorf("it ended with %v:\n%s", err, &log)
	}
}
