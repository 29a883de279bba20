package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"shoal/internal/arrival"
	"shoal/internal/changelog"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/floating"
	"shoal/internal/flow"
	"shoal/internal/frontend"
	"shoal/internal/shed"
)

// minAdminToken is long enough to rule out guessing, which nothing else slows down.
const minAdminToken = 16

type frontendFlags struct {
	frontend.Options
	node                         nodeFlags
	fabricTLS                    bool
	s3, nfs, admin               string
	certFile, keyFile, tokenFile string
	floatingInterface            string
	clusterFile                  string
	floatingChecks, balancers    []string
	changeLog                    string
	unstableWrites               bool // is known only to be refused with its reason
}

func newFrontendCommand() *cobra.Command {
	o := frontendFlags{Options: frontend.Options{HintBytes: frontend.DefaultHints}}
	cmd := &cobra.Command{
		Use:   "frontend --seed ADDRESS...",
		Short: "Serve NFS and S3",
		Long: `Joins the cluster and serves NFS, S3 and the dashboard. A front-end keeps
nothing and needs no disk: start as many as you like, and stop any at any time.
SIGTERM answers the requests in flight first.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.readClusterFile(cmd); err != nil {
				return err
			}
			if !cmd.Flags().Changed("memory") {
				o.Memory = o.defaultMemory()
			}
			return o.run(cmd.Context())
		},
	}
	hostname, _ := os.Hostname()
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&o.Seeds, "seed", nil, seedUsage)
	f.StringVar(&o.clusterFile, "cluster", "", "instead of --seed: the cluster's `file`, which also names its key")
	cmd.MarkFlagsMutuallyExclusive("seed", "cluster")
	registerFabricTLS(f, &o.fabricTLS)
	f.StringVar(&o.Name, "name", hostname, "what status and logs call this front-end")
	f.StringVar(&o.nfs, "nfs", ":2049", "`address` for NFS and MOUNT")
	// --portmap lets Linux's NFS client take locks. Without locks, a counter that two clients shared reached
	// 249 of 400. It is off because port 111 needs privilege, and rpcbind may have it. Turn it on wherever NFS
	// clients lock, as the systemd unit does. See journal/design/locks.md.
	f.StringVar(&o.Portmap, "portmap", "", "`address` for a portmapper, such as :111, which NFS clients need for locks")
	// --behind-balancer lets an NLM lock be released through any front-end, and a slow front-end shed its clients
	// by closing their connections and through /healthz: see journal/design/shedding.md. It is off because one machine's mounts of two addresses
	// may then hold the same lock, and Linux before 6.10 may skip an O_TRUNC. Turn it on only behind a balancer. See
	// journal/bugs/mount3-nlm-owners-by-address.md and journal/bugs/user6-create-skips-truncation.md.
	f.BoolVar(&o.BehindBalancer, "behind-balancer", false, "clients come through a balancer; give it to all front-ends or to none")
	// --trust-balancer lets exports tell a balancer's clients apart; there is no gain to measure. It is off because only
	// an operator knows the balancers. Turn it on behind any that sends a PROXY header. See
	// journal/bugs/limit2-exports-behind-a-balancer.md.
	f.StringSliceVar(&o.balancers, "trust-balancer", nil, "`addresses` of balancers; exports judge the NFS clients that their PROXY headers name")
	f.StringVar(&o.s3, "s3", ":9000", "`address` for S3")
	// --s3-cert and --s3-cert-key encrypt S3, at a cost that was not measured. They are off because only the
	// operator can supply a certificate. Turn them on where the clients' network is not trusted. See
	// journal/design/unmeasured-switches.md.
	f.StringVar(&o.certFile, "s3-cert", "", "serve S3 over TLS, with the certificate chain in this `file`")
	f.StringVar(&o.keyFile, "s3-cert-key", "", "`file` that holds the certificate's key")
	f.StringVar(&o.Region, "s3-region", "us-east-1", "region that signatures must name")
	// --s3-domain serves clients that put the bucket in the host name; there is no gain to measure. It is off
	// because it needs DNS names for the buckets. Give it every host name that S3 clients use, in either
	// style. See journal/bugs/vhost1-virtual-host-taken-for-a-path.md.
	f.StringSliceVar(&o.Domains, "s3-domain", nil, "serve S3 under this `domain`, and find buckets in host names under it; other names with a dot are refused")
	// --shed-forcibly lets a slow front-end refuse S3 transfers that it has hardly begun. Nothing else shortens a checkpoint whose
	// writers send all their parts at once. It is off because the 503 fails a client that has no retries or cannot rewind a part.
	// Turn it on if all S3 clients are the SDKs' transfer managers with retries. See journal/design/shedding.md.
	f.BoolVar(&o.ShedsForcibly, "shed-forcibly", false, "when far behind the others, also refuse S3 parts and downloads; that fails clients which do not retry")
	// --floating-interface lets an NFS mount outlive its front-end: Linux's client waited 1.65 s after a kill.
	// It is off because it needs spare addresses, CAP_NET_ADMIN and CAP_NET_RAW. Turn it on where NFS clients
	// mount front-ends with no balancer between. See journal/design/floating-addresses.md.
	f.StringVar(&o.floatingInterface, "floating-interface", "", "hold a share of the floating addresses, for clients on this `interface`")
	// --floating-check tells which side of a partition the clients are on; there is no gain to measure. It has no
	// default because only an operator knows such hosts. Give it "none" only if no host there answers
	// pings. See journal/bugs/rim2-addresses-moved-to-the-cut-off.md.
	f.StringSliceVar(&o.floatingChecks, "floating-check", nil, "IPv4 `addresses` among the clients; floating ones go to front-ends that can ping any; or none")
	f.StringVar(&o.admin, "admin", "127.0.0.1:9002", "`address` for /healthz, /metrics and the dashboard")
	// --admin-token-file lets other machines use the dashboard, with a password; there is no gain to measure.
	// It is off because --admin is on loopback by default. Turn it on when --admin is not. See
	// journal/design/unmeasured-switches.md.
	f.StringVar(&o.tokenFile, "admin-token-file", "", "`file` that holds the dashboard's password; needed unless --admin is on loopback")
	// --change-log records who changed what. It is off because, in a storm of small creates, it cost a
	// front-end a sixth more CPU and at least a quarter of its rate. Turn it on, on every front-end, where
	// changes must be traced to their users. See journal/design/top.md.
	f.StringVar(&o.changeLog, "change-log", "", "append a line of JSON to this `file` for each change, with who made it; - is standard output")
	f.Var((*byteSize)(&o.Memory), "memory", "memory for requests in flight; the process may take three times this, besides --hints")
	f.Lookup("memory").DefValue = "512MiB to 4GiB, by the machine"
	f.Var((*byteSize)(&o.HintBytes), "hints", "memory for remembering pages of metadata")
	// --unstable-writes can no longer be turned on: the flag stays only so that run can say why it is refused.
	// See journal/bugs/ops1-unstable-writes-flag.md.
	f.BoolVar(&o.unstableWrites, "unstable-writes", false, "has been removed")
	f.MarkHidden("unstable-writes")
	o.node.registerDSCP(cmd)
	o.node.register(cmd)
	return cmd
}

// defaultMemory takes --cpus as the sign that other nodes share the machine.
func (o *frontendFlags) defaultMemory() int64 {
	if o.node.cpus > 0 {
		return flow.DefaultBudget
	}
	return flow.MachineBudget()
}

func (o *frontendFlags) readClusterFile(cmd *cobra.Command) error {
	if o.clusterFile == "" {
		return nil
	}
	c, err := clusterfile.Load(o.clusterFile)
	if err != nil {
		return err
	}
	o.Seeds = c.Seeds
	o.fabricTLS = o.fabricTLS || c.FabricTLS
	if c.KeyFile != "" && !cmd.Flags().Changed("key-file") {
		o.node.keyFile = c.KeyFile
	}
	return nil
}

func (o *frontendFlags) run(ctx context.Context) error {
	if o.unstableWrites {
		return errors.New("--unstable-writes has been removed: with it, Linux's close could succeed for bytes that a failed front-end had lost; " +
			"leave it out, and use 'shoal mount' where one writer must be fast")
	}
	if len(o.Seeds) == 0 {
		return errors.New("no way to find the cluster; give --seed the addresses of a few servers")
	}
	if err := checkServers(o.Seeds); err != nil {
		return err
	}
	if o.Memory < flow.MinBudget {
		return fmt.Errorf("--memory must be at least %dMiB", flow.MinBudget>>20)
	}
	for _, text := range o.balancers {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return fmt.Errorf("--trust-balancer %q is not an IP address", text)
		}
		address = address.Unmap().WithZone("")
		o.Balancers = append(o.Balancers, netip.PrefixFrom(address, address.BitLen()))
	}
	key, err := o.node.setUp(128 << 20)
	if err != nil {
		return err
	}
	o.ClusterKey = key
	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx)) // A drain must be watched too.
	defer stopWatching()
	o.Watchdog = arrival.NewWatchdog(watching)
	o.Shedder = &shed.Shedder{Ticks: shed.MachineTicks}
	o.Fabric = tcp.New(tcp.Options{Key: key, TLS: o.fabricTLS, OnSilence: o.Watchdog.NoteSilence, OnTransfer: o.Shedder.CountTransfer})
	if err := o.readSecrets(); err != nil {
		return err
	}
	if err := o.openChangeLog(); err != nil {
		return err
	}
	if err := o.listen(); err != nil {
		return err
	}
	if err := o.float(); err != nil {
		return err
	}
	return frontend.Run(ctx, o.Options)
}

// openChangeLog leaves the log open until the process ends.
func (o *frontendFlags) openChangeLog() (err error) {
	out := os.Stdout
	switch o.changeLog {
	case "":
		return nil
	case "-":
		// Otherwise the front-end would die with whatever reads its output.
		signal.Ignore(syscall.SIGPIPE)
	default:
		if out, err = os.OpenFile(o.changeLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return fmt.Errorf("%w; give --change-log a file that you can write to", err)
		}
	}
	o.Changes = changelog.New(out, o.Name, slog.Default())
	return nil
}

func (o *frontendFlags) readSecrets() error {
	if o.certFile != "" || o.keyFile != "" {
		certificate, err := tls.LoadX509KeyPair(o.certFile, o.keyFile)
		if err != nil {
			return fmt.Errorf("%w; give --s3-cert and --s3-cert-key a matching pair of PEM files", err)
		}
		o.S3TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	}
	if o.tokenFile != "" {
		token, err := os.ReadFile(o.tokenFile)
		if err != nil {
			return fmt.Errorf("%w; give --admin-token-file a file that holds a password", err)
		}
		o.AdminToken = strings.TrimSpace(string(token))
		if len(o.AdminToken) < minAdminToken {
			return fmt.Errorf("%s holds fewer than %d characters; make a token with 'head -c 18 /dev/urandom | base64'", o.tokenFile, minAdminToken)
		}
	}
	return nil
}

func (o *frontendFlags) float() (err error) {
	if o.floatingInterface == "" {
		if len(o.floatingChecks) > 0 {
			return errors.New("--floating-check needs --floating-interface")
		}
		return nil
	}
	if !o.NFS.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return fmt.Errorf("--nfs %s would not answer at floating addresses; give only a port, such as :2049", o.nfs)
	}
	if len(o.floatingChecks) == 0 {
		return errors.New("floating addresses could stay with a front-end that no client can reach; " +
			"give --floating-check a few hosts among the clients, or 'none' if none answers pings")
	}
	var checkHosts []netip.Addr
	for _, text := range o.floatingChecks {
		if text == "none" {
			continue
		}
		host, err := netip.ParseAddr(text)
		if err != nil || !host.Is4() || !host.IsGlobalUnicast() {
			return fmt.Errorf("--floating-check %q is not the IPv4 address of a host", text)
		}
		checkHosts = append(checkHosts, host)
	}
	o.Floating, err = floating.Open(o.floatingInterface, checkHosts, slog.Default())
	return err
}

func (o *frontendFlags) listen() error {
	for _, port := range []struct {
		flag, addr string
		listener   **net.TCPListener
	}{{"s3", o.s3, &o.S3}, {"nfs", o.nfs, &o.NFS}, {"admin", o.admin, &o.Admin}} {
		l, err := listen("tcp", port.addr, port.flag)
		if err != nil {
			return err
		}
		*port.listener = l.(*net.TCPListener)
		arrival.KeepSYNs(*port.listener)
	}
	if o.AdminToken == "" && !o.Admin.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return fmt.Errorf("--admin %s can be reached from other machines; give --admin-token-file too", o.admin)
	}
	return o.requireFiltering(arrival.CheckFiltering)
}

// requireFiltering fails unless the front-end could notice that a client's large packets are being lost. Loopback loses none.
func (o *frontendFlags) requireFiltering(check func() error) error {
	if o.S3.Addr().(*net.TCPAddr).IP.IsLoopback() && o.NFS.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil
	}
	if err := check(); err != nil {
		return fmt.Errorf("cannot filter sockets (%w), so a request whose packets were lost could overwrite newer data; "+
			"give the front-end CAP_NET_ADMIN, or give --nfs and --s3 loopback addresses", err)
	}
	if arrival.AlwaysUsesSYNCookies() {
		return errors.New("net.ipv4.tcp_syncookies is 2, and a connection that is made by a SYN cookie cannot be filtered, so every client would be reset; set it to 1")
	}
	return nil
}
