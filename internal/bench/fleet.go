package bench

import (
	"context"
	"errors"
	"math"
	"net/url"
	"slices"
	"sync"

	"shoal/internal/clusterfile"
	"shoal/internal/failover"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

// A dialer returns a store that tries the given front-ends in order. The store
// connects when it is first used.
type dialer func(route []int) store

// A connector prepares to reach the cluster over a protocol.
type connector func(ctx context.Context, protocol string, policy failover.Policy, traffic *traffic) (dialer, error)

// maxUnsent keeps thousands of NFS writers from copying a whole checkpoint into
// fresh kernel memory at once, on the cores that are being measured.
const maxUnsent = 128 << 10

var errNoEndpoint = errors.New("the cluster file has no endpoint for this protocol")

// connector returns the connector for real front-ends.
func (o *Options) connector(frontends []clusterfile.Frontend) connector {
	var mounts, nfs, s3 []string
	for _, f := range frontends {
		mounts, nfs, s3 = append(mounts, f.Mount), append(nfs, f.NFS), append(s3, f.S3)
	}
	var balancer *failover.Balancer
	var started sync.Once
	var balancerErr error
	return func(ctx context.Context, protocol string, policy failover.Policy, traffic *traffic) (dialer, error) {
		if o.Balanced {
			started.Do(func() { balancer, balancerErr = startBalancer(ctx, frontends) })
			if balancerErr != nil {
				return nil, balancerErr
			}
			policy.Balancer = balancer
		}
		if protocol == S3 {
			return o.s3Dialer(s3, policy, traffic)
		}
		if slices.Contains(nfs, "") || slices.Contains(mounts, "") {
			return nil, errNoEndpoint
		}
		mount, err := newMount(ctx, o.Cluster.Export, mounts, nfs, policy)
		if err != nil {
			return nil, err
		}
		mount.writeSize = min(mount.writeSize, o.WriteSize)
		template := nfsStore{mount: mount, depth: o.Depth, isAlone: o.isAlone, traffic: traffic}
		if o.AsMount {
			return nativeDialer(ctx, template, nfs, o.Cluster.Export), nil
		}
		return func(route []int) store {
			transport := nfsclient.NewFailover(o.pick(nfs, route), traffic.policyAt(route[0], policy))
			if !o.isAlone {
				transport.MaxUnsent = maxUnsent
			}
			s := template
			s.Client = nfsclient.Client{Transport: transport, Cred: nfsclient.Cred{UID: o.UID, GID: o.UID, Resends: o.Unstable}}
			if o.AsLinux {
				return newLinuxStore(s)
			}
			return &s
		}, nil
	}
}

// startBalancer returns one that works until ctx ends.
func startBalancer(ctx context.Context, frontends []clusterfile.Frontend) (*failover.Balancer, error) {
	addresses := map[string][]string{}
	for _, f := range frontends {
		s3, err := url.Parse(f.S3)
		if err != nil {
			return nil, err
		}
		if f.Admin == "" || addresses[f.Admin] != nil {
			return nil, errors.New(`--balanced checks /healthz, so the cluster file must give each front-end its own "admin"`)
		}
		addresses[f.Admin] = []string{f.NFS, f.Mount, s3.Host}
	}
	balancer := failover.NewBalancer(ctx, addresses)
	if !slices.ContainsFunc(frontends, func(f clusterfile.Frontend) bool { return balancer.TakesClients(f.NFS) }) {
		return nil, errors.New("--balanced has found no front-end whose /healthz says 200; check that this machine can reach their --admin addresses")
	}
	return balancer, nil
}

func (o *Options) s3Dialer(endpoints []string, policy failover.Policy, traffic *traffic) (dialer, error) {
	if slices.Contains(endpoints, "") {
		return nil, errNoEndpoint
	}
	open := func(endpoints []string, policy failover.Policy) (*s3client.Client, error) {
		return s3client.New(s3client.Config{
			Endpoints: endpoints, Policy: policy,
			AccessKey: o.Cluster.AccessKey, SecretKey: o.Cluster.SecretKey, Region: o.Cluster.Region,
		})
	}
	_, err := open(endpoints, policy)
	return func(route []int) store {
		client, _ := open(o.pick(endpoints, route), traffic.policyAt(route[0], policy)) // the endpoints were checked above
		return &s3Store{Client: client, depth: o.Depth, partSize: o.PartSize, traffic: traffic}
	}, err
}

func (o *Options) pick(all []string, route []int) []string {
	if o.Pinned {
		route = route[:1]
	}
	picked := make([]string, len(route))
	for i, n := range route {
		picked[i] = all[n]
	}
	return picked
}

// A fleet is this machine's simulated clients. Each has a home front-end, and
// a twin with another home, which checks what it wrote.
type fleet struct {
	clients []store
	twins   []func() store // made on first use
	// homes and twinHomes are the front-ends that those try first.
	homes, twinHomes []int

	mu     sync.Mutex
	opened []store
}

// newFleet makes count clients, numbered from first among those of all machines.
func newFleet(dial dialer, frontends int, skew float64, first, count int) *fleet {
	f := new(fleet)
	open := func(route []int) store {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.opened = append(f.opened, dial(route))
		return f.opened[len(f.opened)-1]
	}
	for i, home := range homes(frontends, skew, first+count)[first:] {
		route := route(frontends, home, (first+i)/frontends)
		f.homes, f.twinHomes = append(f.homes, home), append(f.twinHomes, route[1%frontends])
		f.clients = append(f.clients, open(route))
		f.twins = append(f.twins, sync.OnceValue(func() store { return open(slices.Concat(route[1:], route[:1])) }))
	}
	return f
}

func (f *fleet) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.opened {
		s.Close()
	}
}

// homes deals clients to front-ends, the k'th of which has a share of 1/k^skew.
// It is a smooth weighted round robin, so any run of clients has those shares.
func homes(frontends int, skew float64, clients int) []int {
	weights, credit, total := make([]float64, frontends), make([]float64, frontends), 0.0
	for k := range weights {
		weights[k] = math.Pow(float64(k+1), -skew)
		total += weights[k]
	}
	homes := make([]int, clients)
	for i := range homes {
		for k, weight := range weights {
			credit[k] += weight
		}
		homes[i] = slices.Index(credit, slices.Max(credit))
		credit[homes[i]] -= total
	}
	return homes
}

// route is home and then the other front-ends. Clients with the same home take
// different turns, so that a dead front-end's load is shared by all the rest.
func route(frontends, home, turn int) []int {
	route := []int{home}
	for i := range frontends - 1 {
		route = append(route, (home+1+(turn+i)%(frontends-1))%frontends)
	}
	return route
}
