package siege_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// The units in deploy/ open this port of every enclosure and server to all, with no password.
func TestStrangersAtTheMetricsOfEnclosuresAndServers(t *testing.T) {
	binary := build(t)
	const scrape = "GET /metrics HTTP/1.1\r\nHost: x\r\n"
	longHeader := []byte(scrape)
	for i := 0; len(longHeader) < 1000<<10; i++ {
		longHeader = fmt.Appendf(longHeader, "%x:\n", i)
	}
	for _, role := range []string{"enclosure", "server"} {
		t.Run(role, func(t *testing.T) {
			addr, pid := startAlone(t, binary, role)
			attacks := []attack{
				{addr: addr, opening: longHeader},
				{addr: addr, opening: []byte(scrape + "\r\n")},
				{addr: addr, opening: []byte(scrape + "Content-Length: 100000\r\n\r\n"), trickle: true},
			}
			var ended sync.WaitGroup
			defer ended.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			for i := range 600 {
				ended.Go(func() { attacks[i%len(attacks)].persist(ctx, t, func() {}) })
			}
			for start := time.Now(); time.Since(start) < siegeTime; time.Sleep(100 * time.Millisecond) {
				if resident := peakResident(pid); resident > maxResidentForStrangers {
					t.Fatalf("it has taken %d MiB", resident/mebibyte)
				}
				if err := scrapeOnce(ctx, addr); err != nil {
					t.Fatalf("an honest scrape failed: %v", err)
				}
			}
		})
	}
}

func scrapeOnce(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, maxVisitTime)
	defer cancel()
	_, err := send(must(http.NewRequestWithContext(ctx, "GET", "http://"+addr+"/metrics", nil)))
	return err
}

// startAlone starts an enclosure or a server of no cluster, and returns its admin port.
func startAlone(t *testing.T, binary, role string) (addr string, pid int) {
	dir := t.TempDir()
	key := filepath.Join(dir, "key")
	if err := os.WriteFile(key, []byte("a key that is long enough for any cluster\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	// No other test uses this address, so nobody takes the port meanwhile.
	free := must(net.Listen("tcp", "127.0.77.1:0"))
	addr = free.Addr().String()
	free.Close()
	args := []string{role, "--key-file", key, "--admin", addr, "--socket", "@" + addr}
	if role == "enclosure" {
		args = append(args, "--create", "--drive-size", "256MiB", "--drive", filepath.Join(dir, "drive"))
	} else {
		args = append(args, "--listen", "127.0.0.1:0")
	}
	node := exec.Command(binary, args...)
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		node.Process.Kill()
		node.Wait()
	})
	for start := time.Now(); scrapeOnce(t.Context(), addr) != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("the %s does not answer", role)
		}
	}
	return addr, node.Process.Pid
}
