package mount

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// Its pages may have come long before its end, and its parent may reap it between two looks.
func TestADescendantLeavesOnlyIfItIsKilled(t *testing.T) {
	var system unix.Utsname
	var major, minor int
	unix.Uname(&system)
	fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	if major*100+minor < 615 {
		t.Skip("this kernel does not tell how a process ended once it has been reaped")
	}
	for _, isKilled := range []bool{false, true} {
		child := exec.Command("cat")
		input, _ := child.StdinPipe()
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		own := family{members: map[uint32]*descendant{}}
		found := own.list(uint32(os.Getpid()), func() nfsclient.Date { return 1 }, 1)
		if isKilled {
			child.Process.Kill()
		}
		input.Close()
		child.Wait()
		time.Sleep(presenceTrust)
		if len(found) != 1 || (found[0].LeftAt() != 0) != isKilled {
			t.Errorf("of a child that was killed (%v), the mount knows %+v", isKilled, found)
		}
	}
}

// Before Linux 6.15 a helper that ends unseen counts as killed. Its parent's later pages must not suffer for that.
func TestAnEndedDescendantDatesOnlyPagesThatMayHaveWaited(t *testing.T) {
	const seenAt, endedAt, cameAt = nfsclient.Date(10 * time.Second), nfsclient.Date(20 * time.Second), nfsclient.Date(21 * time.Second)
	const noProcess = 1<<32 - 1
	dateOfPage := func(drainedAt nfsclient.Date) nfsclient.Date {
		helper := &descendant{id: noProcess, seenAt: seenAt, endedAt: endedAt, isKilled: true, hasEnded: true}
		own := family{members: map[uint32]*descendant{helper.id: helper}}
		return own.list(noProcess, func() nfsclient.Date { return cameAt }, drainedAt)[0].LeftAt()
	}
	if date := dateOfPage(endedAt); date < cameAt {
		t.Errorf("without a backlog, a page is dated %v before it came", time.Duration(cameAt-date))
	}
	if date := dateOfPage(seenAt - 1); date != seenAt {
		t.Errorf("after a backlog, a page is dated %v after the helper was last seen", time.Duration(date-seenAt))
	}
}
