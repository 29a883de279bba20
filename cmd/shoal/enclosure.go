package main

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"shoal/internal/enclosure"
	"shoal/internal/fabric/socket"
	"shoal/internal/local"
)

func newEnclosureCommand() *cobra.Command {
	var node nodeFlags
	var socket, admin string
	o := enclosure.Options{DriveSize: local.DefaultShape.DriveSize}
	cmd := &cobra.Command{
		Use:   "enclosure --drive DIR...",
		Short: "Own the drives of one enclosure",
		Long: `Owns some drives, and offers read, write and compare-and-swap on them to the two
servers on the same machine. Each drive is a directory, best one inside a file
system of its own. Keep their order: a drive remembers its place, and in any other
it is left untouched, and 'shoal status' says where it belongs.

An empty directory is a blank drive, which the cluster fills. A missing one is a
lost drive until it appears, since its device may just not be mounted.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if len(o.Drives) == 0 {
				return errors.New("no drives; give --drive a directory for each")
			}
			if o.Key, err = node.setUp(64 << 20); err != nil {
				return err
			}
			e, err := enclosure.Open(o)
			if err != nil {
				return err
			}
			if err := serveMetrics(cmd.Context(), admin, e.Metrics()...); err != nil {
				return errors.Join(err, e.Close())
			}
			l, err := listenForServers(socket)
			if err == nil {
				slog.Info("enclosure serves", "socket", l.Addr(), "drives", len(o.Drives))
				err = e.Serve(cmd.Context(), l)
			}
			return errors.Join(err, e.Close())
		},
	}
	f := cmd.Flags()
	f.StringArrayVar(&o.Drives, "drive", nil, "`directory` that stands for a drive; repeat for each")
	// --create saves making the drives' directories; there is no gain to measure. It is off because a device
	// that is not mounted would be taken for a blank drive. Turn it on only where drives are plain
	// directories, as 'shoal up' does. See journal/runs/final-audit.md.
	f.BoolVar(&o.Create, "create", false, "take a missing directory for a blank drive, and make it")
	f.Var((*byteSize)(&o.DriveSize), "drive-size", "size to give a blank drive")
	f.StringVar(&socket, "socket", defaultSocket, "unix `socket` for the servers; @NAME is abstract")
	registerMetricsAddress(f, &admin)
	node.register(cmd)
	return cmd
}

func listenForServers(name string) (net.Listener, error) {
	removeDeadSocket(name)
	l, err := listen("unix", name, "socket")
	if err == nil {
		return l, nil
	}
	standIn, standInErr := socket.ListenInstead(name)
	if standIn == nil {
		return nil, errors.Join(err, standInErr)
	}
	slog.Warn("another user has taken the socket's name; servers that run as this enclosure's user will find its stand-in", "socket", name)
	return standIn, nil
}

// removeDeadSocket removes the file that a killed enclosure left behind.
func removeDeadSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	if conn, err := net.Dial("unix", path); err == nil {
		conn.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		os.Remove(path)
	}
}
