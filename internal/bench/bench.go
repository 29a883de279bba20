// Package bench loads a storage cluster as a training job would, and checks
// every answer. It uses only NFS, S3 or system calls, so it runs against any server.
//
// A workload is a series of phases. In each, workers act through simulated
// clients (the fleet), whose stores hide the protocol. Workers have ranks, which
// are dealt out in turn to the machines of the team.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"shoal/internal/clusterfile"
)

// The protocols.
const (
	NFS   = "nfs"
	S3    = "s3"
	POSIX = "posix" // system calls below Options.Mounts
)

const minPartSize = 5 << 20 // S3's rule

// Options are what all workloads have in common.
type Options struct {
	Cluster  *clusterfile.Cluster
	Protocol string
	// Mounts are directories that show the same files. With POSIX they take the place of
	// front-ends, and Cluster may be nil.
	Mounts []string
	// Frontends names those to use; empty means all.
	Frontends []string
	// Skew gives the k'th front-end a share of 1/k^Skew of the clients.
	Skew float64
	// Pinned keeps each client to its first front-end's address. Balanced puts a failover.Balancer before the front-ends.
	// With neither, a client whose connection is broken or ended tries the next.
	Pinned, Balanced bool
	// Connections is the number of simulated clients; zero means one for each worker.
	Connections int
	// Depth is how many transfers of one file are in flight.
	Depth int
	// WriteSize bounds each WRITE over NFS, and PartSize each PUT or GET over S3.
	WriteSize, PartSize int64
	// Unstable makes NFS clients declare that they resend lost writes before they close a
	// file, as shoal mount does. Without it they are served as Linux's client is.
	Unstable bool
	// UID is the user, and the group, that NFS clients act as.
	UID uint32
	// AsMount makes NFS clients choose front-ends, and create, rename and remove files, as shoal mount does.
	AsMount bool
	// AsLinux makes NFS clients make the calls of Linux's own, with credentials that a server takes for its.
	AsLinux bool
	isAlone bool // the workload has only one client

	// Timeout and Patience are as in failover.Policy.
	Timeout, Patience time.Duration
	// Deadline bounds the whole run, and Wait each wait for another machine.
	Deadline, Wait time.Duration

	// Dir is an existing bucket or directory to work in; empty means a new bucket.
	Dir  string
	Keep bool

	// Clients machines run together, each with its own ClientIndex and the same RunID.
	Clients, ClientIndex int
	RunID                string

	Timeline bool
	Log      io.Writer
	// Progress keeps a line up to date on Log, which must be a terminal.
	Progress bool
}

// DefaultOptions lacks only a Cluster.
func DefaultOptions() Options {
	return Options{
		Protocol: NFS, Depth: 4, WriteSize: maxTransfer, PartSize: 8 << 20, Clients: 1, Log: io.Discard,
		Timeout: 10 * time.Second, Patience: time.Minute, Deadline: 2 * time.Hour, Wait: 10 * time.Minute,
	}
}

// A Workload is a *Train, *Creates, *Read, *Single, *Metadata, *Overwrite or *Replace.
// Its numbers are totals over all machines.
type Workload interface {
	name() string
	// workers is the most that run at once.
	workers() int
	check() error
	run(ctx context.Context, r *run) error
}

// Run runs a workload. In a team, only client 0 gets a Result.
func Run(ctx context.Context, o Options, w Workload) (*Result, error) {
	_, o.isAlone = w.(*Single)
	frontends, connect, err := o.reach()
	if err != nil {
		return nil, err
	}
	return execute(ctx, o, w, frontends, connect)
}

// Clean removes directories that runs have kept or left behind.
func Clean(ctx context.Context, o Options, dirs []string) error {
	frontends, connect, err := o.reach()
	if err = cmp.Or(err, o.check()); err != nil {
		return err
	}
	ctx, cancel := o.bound(ctx)
	defer cancel()
	r, err := newRun(ctx, o, cleaners, frontends, connect)
	if err != nil {
		return err
	}
	defer r.close()
	for _, dir := range dirs {
		if dir = strings.Trim(path.Clean(dir), "/"); !strings.HasPrefix(path.Base(dir), dirPrefix) {
			return fmt.Errorf("%s is not a benchmark's directory: their names start with %q", dir, dirPrefix)
		}
		if err := r.removeTree(ctx, dir); errors.Is(err, errMissing) {
			return fmt.Errorf("%s does not exist, or something else is removing it", dir)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func execute(ctx context.Context, o Options, w Workload, frontends int, connect connector) (*Result, error) {
	err := cmp.Or(o.check(), w.check(),
		require(w.workers() >= o.Clients, "there are fewer workers than --clients"))
	if err != nil {
		return nil, err
	}
	o.RunID = cmp.Or(o.RunID, strings.ToLower(rand.Text()[:8]))
	ctx, cancel := o.bound(ctx)
	defer cancel()
	r, err := newRun(ctx, o, w.workers(), frontends, connect)
	if err != nil {
		return nil, err
	}
	defer r.close()

	if err := r.claim(ctx); err != nil {
		return nil, err
	}
	if err = r.begin(ctx, w); err == nil {
		err = w.run(ctx, r)
	}
	if err == nil {
		err = r.end(ctx)
	}
	if err != nil {
		return nil, r.abandon(ctx, cmp.Or(context.Cause(ctx), err))
	}
	if !r.team.leads() {
		return nil, nil
	}
	if o.Keep {
		r.logf("kept %s; 'shoal bench clean %[1]s' removes it", r.root)
		return r.result, nil
	}
	return r.result, r.removeTree(ctx, r.root)
}

func (o *Options) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, o.Deadline, fmt.Errorf("not finished within the --deadline of %v", o.Deadline))
}

// reach returns how many front-ends or mounts the clients are spread over, and how to connect to them.
func (o *Options) reach() (int, connector, error) {
	if (o.Protocol == POSIX) != (len(o.Mounts) > 0) {
		return 0, nil, errors.New("--protocol posix needs --mounts, and no other protocol takes that")
	}
	if o.Protocol == POSIX {
		return len(o.Mounts), o.connectToMounts, nil
	}
	frontends, err := o.frontends()
	return len(frontends), o.connector(frontends), err
}

func (o *Options) frontends() ([]clusterfile.Frontend, error) {
	all := o.Cluster.Frontends
	if len(o.Frontends) == 0 {
		return all, require(len(all) > 0, "the cluster file lists no front-end")
	}
	var chosen []clusterfile.Frontend
	for _, name := range o.Frontends {
		i := slices.IndexFunc(all, func(f clusterfile.Frontend) bool { return f.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("the cluster file has no front-end %q", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// validName matches what may end the name of a bucket, or nothing.
var validName = regexp.MustCompile(`^([a-z0-9-]{0,39}[a-z0-9])?$`)

func (o *Options) check() error {
	return cmp.Or(
		oneOf("--protocol", []string{o.Protocol}, NFS, S3, POSIX),
		require(!o.AsMount || (o.Protocol == NFS && len(o.Frontends) == 0 && o.Skew == 0), "--as-mount needs --protocol nfs, and chooses front-ends by itself"),
		require(!o.AsLinux || (o.Protocol == NFS && !o.AsMount && !o.Unstable), "--as-linux needs --protocol nfs, and goes with neither --as-mount nor --unstable"),
		require(!o.Balanced || (o.Protocol != POSIX && !o.AsMount && !o.Pinned), "--balanced needs --protocol nfs or s3, and goes with neither --as-mount nor --pinned"),
		require(o.Depth > 0, "--depth must be at least 1"),
		require(0 < o.WriteSize && o.WriteSize <= maxTransfer, "--write-size must be at most 1MiB"),
		require(o.PartSize >= minPartSize, "--part-size must be at least 5MiB"),
		require(o.Skew >= 0, "--skew must not be negative"),
		require(o.Timeout > 0 && o.Deadline > 0 && o.Wait > 0, "--timeout, --deadline and --wait must be positive"),
		require(0 <= o.ClientIndex && o.ClientIndex < o.Clients, "--client-index must be at least 0 and less than --clients"),
		require(o.Connections == 0 || o.Connections >= o.Clients, "--connections must be at least --clients"),
		require(o.Clients == 1 || o.RunID != "", "--clients needs a --run-id, the same on every machine"),
		require(validName.MatchString(o.RunID), "--run-id must be up to 40 lower-case letters, digits and inner dashes"),
	)
}

func require(ok bool, otherwise string) error {
	if ok {
		return nil
	}
	return errors.New(otherwise)
}

func oneOf(flag string, values []string, allowed ...string) error {
	for _, v := range values {
		if !slices.Contains(allowed, v) {
			return fmt.Errorf("%s takes %s, not %q", flag, strings.Join(allowed, " or "), v)
		}
	}
	return nil
}
