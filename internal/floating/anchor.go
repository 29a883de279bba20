package floating

import (
	"fmt"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// anchorFD is where an anchor's descriptor goes, if the process may have so many.
const anchorFD = 1<<17 - 1

// newAnchor returns a device that carries no traffic, only addresses, and that
// vanishes with them when its file is closed.
//
// An address on the real interface outlives a killed process. The kernel then
// closes the clients' connections and refuses their new ones, upon which Linux
// clients sleep for three seconds. But the kernel releases a dead process's files
// from the highest descriptor down. With the anchor above the sockets, the address
// goes first, and the clients hear nothing until its heir prompts them.
func newAnchor(iface string) (netlink.Link, *os.File, error) {
	for _, scope := range []string{"all", iface} {
		setting, err := os.ReadFile("/proc/sys/net/ipv4/conf/" + scope + "/arp_ignore")
		if err != nil {
			return nil, nil, err
		}
		if strings.TrimSpace(string(setting)) != "0" {
			return nil, nil, fmt.Errorf("net.ipv4.conf.%s.arp_ignore is set, so %s answers only for its own addresses", scope, iface)
		}
	}
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return nil, nil, err
	}
	tun := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "shoal%d"},
		Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_DEFAULTS, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(tun); err != nil {
		return nil, nil, fmt.Errorf("make a tun device: %w", err)
	}
	defer tun.Fds[0].Close()
	fd, err := unix.FcntlInt(tun.Fds[0].Fd(), unix.F_DUPFD_CLOEXEC, int(min(files.Cur-1, anchorFD)))
	if err != nil {
		return nil, nil, err
	}
	return tun, os.NewFile(uintptr(fd), tun.Name), nil
}
