package mount

import (
	"fmt"
	"os"
	"testing"
	"time"

	"shoal/test/openbug"
)

// It takes about seven minutes, and does not show the bug in every run.
func TestALimitOfBandwidthFailsNoSave(t *testing.T) {
	openbug.OnRequest(t, "SOCKET2", `a save has failed: .*input/output error`)
	const savers = 16
	s, _ := newLoneDistantScene(t)
	s.enterProject("--bandwidth", "256KiB")
	time.Sleep(6 * time.Second) // for the front-end to learn of the limit
	ends := make(chan error, savers)
	for i := range savers {
		go func() { ends <- os.WriteFile(fmt.Sprint(s.there, "/", i), randomBytes(6<<20), 0o644) }()
	}
	for i := range savers {
		if err := <-ends; err != nil {
			t.Errorf("a save has failed: %v", err)
			s.operate("project", "add", s.path, "--bandwidth", "1GiB")
			for range savers - i - 1 {
				<-ends
			}
			return
		}
	}
}
