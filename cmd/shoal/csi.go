package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/csi"
	"shoal/internal/csi/volume"
	"shoal/internal/frontend"
	"shoal/internal/fs"
)

type csiFlags struct {
	target
	node       csi.Node
	endpoint   string
	volumesDir string
}

func newCSICommand() *cobra.Command {
	var o csiFlags
	cmd := &cobra.Command{
		Use:   "csi --endpoint unix://PATH [--node-id NAME] [--cluster FILE]",
		Short: "Give Kubernetes volumes, as a CSI driver",
		Long: `Serves the Container Storage Interface. A volume is a project with a quota, which
any number of machines can mount at once.

With --cluster or --seed, this is the controller, which makes volumes and needs the
cluster's key. With --node-id, it mounts them on this machine, which needs no key.
Give both for one process that does both. Mounts outlive the driver.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.endpoint, "endpoint", "", "the socket to listen at, as unix://PATH")
	f.StringVar(&o.volumesDir, "volumes-dir", "/kubernetes", "the `directory` in the cluster that has the volumes")
	f.StringVar(&o.node.ID, "node-id", "", "this machine's `name` in Kubernetes")
	f.StringSliceVar(&o.node.Frontends, "frontends", nil, "NFS `addresses` to mount through (default those that ran when the volume was made)")
	// These two let mounts outlive the driver's container. They are off because a driver that is in
	// none should leave the machine's cgroups alone. Turn both on in a pod. See journal/design/csi.md.
	f.StringVar(&o.node.Host.Namespaces, "host-namespaces", "", "in a container: run mounts in the namespaces in this `directory`, such as /proc/1/ns")
	f.StringVar(&o.node.Host.Cgroup, "host-cgroup", "", "in a container: run mounts in this `cgroup`, such as /sys/fs/cgroup/shoal-mounts")
	o.target.register(cmd)
	// No file that happens to be there may make a node a controller.
	file := cmd.PersistentFlags().Lookup("cluster")
	o.file, file.DefValue, file.Usage = "", "", "the cluster's `file`"
	return cmd
}

func (o *csiFlags) run(cmd *cobra.Command) error {
	socket, isUnix := strings.CutPrefix(o.endpoint, "unix://")
	if !isUnix || socket == "" {
		return errors.New("give --endpoint a socket to listen at, such as unix:///csi/csi.sock")
	}
	controller, err := o.controller(cmd)
	if err != nil {
		return err
	}
	var node *csi.Node
	if o.node.ID != "" {
		node = &o.node
		if err := node.Host.Check(); err != nil {
			return fmt.Errorf("mounts could not be started: %w", err)
		}
	}
	if controller == nil && node == nil {
		return errors.New("there is nothing to serve; give --node-id, or a --cluster that names seeds, or both")
	}
	l, err := listenPrivately(socket)
	if err != nil {
		return err
	}
	slog.Info("serving", "endpoint", o.endpoint, "controller", controller != nil, "node", o.node.ID)
	return csi.Serve(cmd.Context(), l, controller, node)
}

// controller returns nil unless the flags lead to the enclosures. It tells the node of the front-ends in the cluster's file.
func (o *csiFlags) controller(cmd *cobra.Command) (*csi.Controller, error) {
	hasSeeds := len(o.seeds) > 0
	if o.file != "" {
		c, err := clusterfile.Load(o.file)
		if err != nil {
			return nil, err
		}
		hasSeeds = hasSeeds || len(c.Seeds) > 0
		if len(o.node.Frontends) == 0 {
			for _, fe := range c.Frontends {
				o.node.Frontends = append(o.node.Frontends, fe.NFS)
			}
		}
	}
	if !hasSeeds {
		return nil, nil
	}
	dir, err := pathInCluster(o.volumesDir)
	if err != nil {
		return nil, err
	}
	if dir == "/" {
		return nil, errors.New("volumes need a directory of their own; give --volumes-dir one below the root")
	}
	f, err := o.fabric()
	if err != nil {
		return nil, err
	}
	join := func(ctx context.Context) (*cluster.Session, *fs.FS, error) {
		stack, err := frontend.OpenWithin(ctx, toolJoinTimeout, f, o.sessionOptions(cmd, member), toolHints)
		if err != nil {
			return nil, nil, err
		}
		return stack.Session, stack.FS, nil
	}
	return csi.NewController(join, dir, parseStorageClass), nil
}

// parseStorageClass reads its parameters as the flags of "shoal mkdir" and "shoal project add".
func parseStorageClass(parameters map[string]string) (spec volume.Spec, err error) {
	var owner ownerFlags
	var settings settingsFlags
	class := new(cobra.Command)
	owner.register(class)
	settings.register(class)
	for name, value := range parameters {
		if class.Flags().Lookup(name) == nil {
			var known []string
			class.Flags().VisitAll(func(f *pflag.Flag) { known = append(known, f.Name) })
			return spec, fmt.Errorf("a StorageClass cannot have the parameter %q; choose among %s", name, strings.Join(known, ", "))
		}
		if err := class.Flags().Set(name, value); err != nil {
			return spec, err
		}
	}
	change, err := settings.change(class)
	if err != nil {
		return spec, err
	}
	change(&spec.Settings)
	spec.Owner, err = owner.change(class)
	return spec, err
}

// listenPrivately makes a socket that only this user can reach, in place of any that a killed driver has left.
func listenPrivately(socket string) (net.Listener, error) {
	if info, err := os.Lstat(socket); err == nil && info.Mode().Type() == os.ModeSocket {
		conn, err := net.Dial("unix", socket)
		if err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(socket)
		}
	}
	defer syscall.Umask(syscall.Umask(0o077))
	return listen("unix", socket, "endpoint")
}
