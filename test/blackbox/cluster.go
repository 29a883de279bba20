package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Each front-end and each enclosure has a network namespace, and all packets
// pass a router in another, which drops those that a cut forbids.
const (
	toolAddress  = "10.0.0.2" // of Shoal's commands and mounts
	clientNet    = "10.1.0.0/16"
	frontendNet  = "10.2.0.0/16"
	enclosureNet = "10.3.0.0/16"
	nfsPort      = "2049"
	s3Port       = "9000"
	bucket       = "audit"
)

// A run is one part under way, with its cluster and its record.
type run struct {
	mu sync.Mutex
	Record
	began     time.Time
	rng       *mathrand.Rand // for the goroutine that injects faults
	dir, logs string
	shoal     string
	disks     *rpc.Client          // if the drives can be made slow
	addresses []*node              // what clients connect to, if not the front-ends' own addresses
	clientIP  func(n int32) net.IP // if not in clientNet
	plant     bool                 // violations are planted, to show that the checks can fail

	frontends  []*node
	enclosures []*enclosure
	key        accessKey
	root, top  handle // of the cluster, and of the bucket
	clients    atomic.Int32
	held       sync.Map // promises that have been noted as tested

	mayRefuse, mayFail atomic.Bool // space is short; the faults are beyond the budget
}

type node struct {
	name, netns, ip string
	args            []string
	program         string // if not the build under test
	cmd             *exec.Cmd
	gone            chan struct{}
	mayExit         bool         // it has reason to refuse to run, with exit status 1
	meant           *atomic.Bool // its end was the audit's doing
}

type enclosure struct {
	*node
	servers [2]*node
	drives  []string
}

func (e *enclosure) paths() string { return e.ip + ":9100," + e.ip + ":9101" }

// abort ends a part that cannot go on.
type abort string

func (r *run) now() instant { return time.Since(r.began) }

func runPart(p part, seed uint64, dir, out string) {
	r := &run{Record: Record{Part: p.name, Seed: seed}, began: time.Now(), dir: dir,
		logs: filepath.Join(out, p.name+".logs"), shoal: os.Getenv("AUDIT_SHOAL"), plant: os.Getenv("AUDIT_PLANT") != ""}
	r.rng = r.random("faults")
	done := make(chan bool)
	go func() {
		defer close(done)
		r.guard(func() {
			defer r.noteTallies()
			if p.name != machinesPart {
				r.isolate()
			}
			p.run(r)
		})
	}()
	select {
	case <-done:
	case <-time.After(p.limit()):
		r.expect("P35", false, "the part did not end in %v", p.limit())
	}
	r.mu.Lock()
	r.Took = r.now()
	fatal(r.save(filepath.Join(out, p.name+".jsonl.gz")))
}

func (r *run) random(name string) *mathrand.Rand {
	return mathrand.New(mathrand.NewChaCha8([32]byte(content(r.Part+name, int64(r.Seed), 32))))
}

// guard turns a panic into trouble on the record.
func (r *run) guard(f func()) {
	defer func() {
		if v := recover(); v != nil {
			text := fmt.Sprint(v)
			if _, ok := v.(abort); !ok {
				text += "\n" + string(debug.Stack())
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			if len(r.Trouble) < 10 {
				r.Trouble = append(r.Trouble, text)
			}
		}
	}()
	f()
}

// together runs f(0) to f(n-1) at once, and waits for them.
func (r *run) together(n int, f func(i int)) {
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { r.guard(func() { f(i) }) })
	}
	wg.Wait()
}

func insist(err error) {
	if err != nil {
		panic(abort(err.Error()))
	}
}

func must[T any](v T, err error) T {
	insist(err)
	return v
}

func (r *run) report(f Finding, ops ...*Op) {
	if f.Held {
		if _, again := r.held.LoadOrStore(f.Promise, true); again {
			return
		}
		f, ops = Finding{Promise: f.Promise, Held: true}, nil
	}
	for _, op := range ops {
		if op != nil {
			f.Ops = append(f.Ops, op.ID)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Findings = append(r.Findings, f)
}

// expect records that a promise held, or how it was broken. Arguments of type *Op are shown with the breach.
func (r *run) expect(promise string, held bool, format string, a ...any) bool {
	return r.expectDespite("", promise, held, format, a...)
}

// expectDespite is expect for a breach that the documents admit.
func (r *run) expectDespite(exception, promise string, held bool, format string, a ...any) bool {
	var ops []*Op
	a = slices.DeleteFunc(slices.Clone(a), func(v any) bool {
		op, ok := v.(*Op)
		ops = append(ops, op)
		return ok
	})
	f := Finding{Promise: promise, Held: held, Exception: exception}
	if !held {
		f.Text = fmt.Sprintf(format, a...)
	}
	r.report(f, ops...)
	return held
}

func (r *run) note(format string, a ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Notes = append(r.Notes, fmt.Sprintf(format, a...))
}

func system(script string, a ...any) string {
	script = fmt.Sprintf(script, a...)
	out, err := exec.Command("bash", "-ec", script).CombinedOutput()
	if err != nil {
		panic(abort(fmt.Sprintf("%s: %v: %s", script, err, out)))
	}
	return string(out)
}

func (r *run) isolate() {
	insist(os.RemoveAll(r.logs))
	insist(os.MkdirAll(r.logs, 0o755))
	insist(syscall.Mount("proc", "/proc", "proc", 0, ""))
	insist(syscall.Mount("none", "/run", "tmpfs", 0, ""))
	if os.Getenv("AUDIT_DISK") == "" {
		insist(syscall.Mount("none", r.dir, "tmpfs", 0, "size=9g"))
	}
	system(`ip link set lo up; ip netns add router; ip netns exec router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
		ip link add name eth0 mtu 9000 type veth peer name clients mtu 9000 netns router
		ip addr add %[1]s/24 dev eth0; ip link set eth0 up; ip route add default via 10.0.0.1; ip route add local %[2]s dev lo
		ip -n router addr add 10.0.0.1/24 dev clients; ip -n router link set clients up; ip -n router route add %[2]s via %[1]s
		ip -n router rule add from %[3]s to %[3]s blackhole`, toolAddress, clientNet, frontendNet)
}

// machine makes a namespace with the address subnet.2.
func (r *run) machine(name, subnet string) *node {
	system(`ip netns add %[1]s; ip -n %[1]s link add name eth0 mtu 9000 type veth peer name %[1]s mtu 9000 netns router
		ip -n router addr add %[2]s.1/24 dev %[1]s; ip -n router link set dev %[1]s up; ip -n %[1]s link set lo up
		ip -n %[1]s addr add %[2]s.2/24 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s route add default via %[2]s.1`, name, subnet)
	return &node{name: name, netns: name, ip: subnet + ".2"}
}

func (r *run) file(name string) string { return filepath.Join(r.dir, name) }

func (r *run) addEnclosure(driveSize string) *enclosure {
	i := len(r.enclosures)
	e := &enclosure{node: r.machine(fmt.Sprint("enc", i), fmt.Sprint("10.3.", i))}
	e.args = []string{"enclosure", "--drive-size", driveSize}
	for d := range 3 {
		e.drives = append(e.drives, r.file(fmt.Sprintf("%s/drive%d", e.name, d)))
		e.args = append(e.args, "--drive", e.drives[d])
		if insist(os.MkdirAll(e.drives[d], 0o700)); r.disks != nil {
			insist(r.disks.Call("Disks.Mount", e.drives[d], new(bool)))
		}
	}
	for s := range e.servers {
		e.servers[s] = &node{name: fmt.Sprintf("%s-server%d", e.name, s), netns: e.netns,
			args: []string{"server", "--listen", fmt.Sprint(":", 9100+s)}}
	}
	r.enclosures = append(r.enclosures, e)
	r.start(e.node, e.servers[0], e.servers[1])
	return e
}

func (r *run) seeds() (seeds []string) {
	for _, e := range r.enclosures {
		seeds = append(seeds, strings.Split(e.paths(), ",")...)
	}
	return seeds
}

// A shape is how a cluster differs from the usual one.
type shape struct {
	frontends, enclosures int
	format, frontend      []string              // more flags
	wire                  func(i int, fe *node) // is called before a front-end first starts
	noExport, changeLog   bool
	disks                 bool // the drives lie on disks that can be slow, or hang
}

// up builds a cluster by the steps of docs/operating.md.
func (r *run) up(s shape) {
	if s.disks {
		r.disks, _ = helper("-disks")
	}
	for _, secret := range []string{"cluster.key", "admin.token"} {
		insist(os.WriteFile(r.file(secret), []byte(rand.Text()+rand.Text()+"\n"), 0o600))
	}
	format := append([]string{"format", "--yes", "--key-file", r.file("cluster.key"), "--buffer-size", "32MiB"}, s.format...)
	for range max(s.enclosures, 4) {
		format = append(format, r.addEnclosure("256MiB").paths())
	}
	var out string
	if !within(20*time.Second, func() bool {
		text, err := r.tool(format...)
		out = text
		return err == nil
	}) {
		panic(abort("format: " + out))
	}
	description := must(json.Marshal(map[string]any{"seeds": r.seeds(), "key_file": r.file("cluster.key")}))
	insist(os.WriteFile(r.file("cluster.json"), description, 0o600))
	for i := range max(s.frontends, 3) {
		fe := r.machine(fmt.Sprint("fe", i), fmt.Sprint("10.2.", i))
		fe.args = []string{"frontend", "--name", fe.name, "--seed", strings.Join(r.seeds(), ","), "--hints", "32MiB",
			"--s3-domain", s3Host, "--admin", ":9002", "--admin-token-file", r.file("admin.token")}
		if s.changeLog {
			fe.args = append(fe.args, "--change-log", r.file(fe.name+".changes"))
		}
		if fe.args = append(fe.args, s.frontend...); s.wire != nil {
			s.wire(i, fe)
		}
		r.frontends = append(r.frontends, fe)
	}
	r.start(r.frontends...)
	r.admit(s)
}

// admit makes the bucket, a key and an export, and waits until every front-end serves them.
func (r *run) admit(s shape) {
	r.mustTool("mkdir", "/"+bucket, "--mode", "777")
	r.key = r.newKey("root", 0, "*=read-write")
	if !s.noExport {
		r.mustTool("export", "add", "/", "--network", "10.0.0.0/8", "--any-port", "--no-root-squash")
	}
	r.awaitServing(r.frontends...)
	for _, fe := range r.frontends {
		c := r.client("setup").at(fe)
		if !s.noExport && !within(10*time.Second, func() bool {
			r.root, _ = c.mount("/")
			return r.root != ""
		}) {
			panic(abort("cannot mount: " + c.last.String()))
		} else if !s.noExport {
			r.top = must(c.lookup(r.root, bucket)).handle
		}
	}
}

func (r *run) newKey(name string, uid int, grants ...string) (k accessKey) {
	args := []string{"key", "create", name, "--json", "--uid", fmt.Sprint(uid), "--gid", fmt.Sprint(uid)}
	for _, g := range grants {
		args = append(args, "--grant", g)
	}
	insist(json.Unmarshal([]byte(r.mustTool(args...)), &k))
	return k
}

// tool runs a command of Shoal's, and returns its output, with its errors if it failed.
func (r *run) tool(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	var out, errs bytes.Buffer
	cmd := exec.CommandContext(ctx, r.shoal, args...)
	cmd.Env = append(os.Environ(), "SHOAL_CLUSTER="+r.file("cluster.json"), "GOMAXPROCS=2")
	cmd.Stdout, cmd.Stderr = &out, &errs
	err := cmd.Run()
	if err != nil {
		out.Write(errs.Bytes()[max(0, errs.Len()-1000):])
	}
	return out.String(), err
}

func (r *run) mustTool(args ...string) string {
	out, err := r.tool(args...)
	if err != nil {
		panic(abort(fmt.Sprintf("shoal %s: %v: %s", strings.Join(args, " "), err, out)))
	}
	return out
}

// trustsNetwork says whether the fabric goes without TLS. One seed in four has TLS.
func (r *run) trustsNetwork() bool { return r.Seed%4 != 2 }

func (r *run) start(nodes ...*node) {
	for _, n := range nodes {
		logFile := filepath.Join(r.logs, n.name+".log")
		log := must(os.OpenFile(logFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		fmt.Fprintf(log, "-- started at %s s of the record\n", seconds(r.now()))
		program := cmp.Or(n.program, r.shoal)
		cmd := exec.Command(program, n.args...)
		if n.netns != "" {
			args := n.args
			if args[0] == "server" && r.trustsNetwork() && program != os.Getenv("AUDIT_OLD") {
				args = append(slices.Clone(args), "--trusted-network")
			}
			cmd = exec.Command("nsenter", slices.Concat([]string{"--net=/run/netns/" + n.netns, program}, args,
				[]string{"--cpus", "2", "--key-file", r.file("cluster.key")})...)
		}
		cmd.Stdout, cmd.Stderr = log, log
		insist(cmd.Start())
		log.Close()
		gone, meant := make(chan struct{}), &atomic.Bool{}
		n.cmd, n.gone, n.meant = cmd, gone, meant
		mayExit := n.mayExit
		go func() {
			err := cmd.Wait()
			if close(gone); !meant.Load() && !(mayExit && cmd.ProcessState.ExitCode() == 1) {
				text, _ := os.ReadFile(logFile)
				if i := bytes.LastIndex(text, []byte("panic: ")); i >= 0 {
					text = text[i:min(i+1500, len(text))]
				}
				r.expect("P35", false, "%s ended by itself at %s: %v\n%s", n.name, seconds(r.now()), err, text[max(0, len(text)-1500):])
			}
		}()
	}
}

func (r *run) stop(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.meant.Store(true)
		n.cmd.Process.Signal(signal)
	}
	for _, n := range nodes {
		<-n.gone
	}
}

// within reports whether ready comes true in time.
func within(limit time.Duration, ready func() bool) bool {
	for deadline := time.Now().Add(limit); !ready(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

var web = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (n *node) adminStatus(path string) int {
	resp, err := web.Get("http://" + n.ip + ":9002" + path)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

func (r *run) awaitServing(frontends ...*node) {
	for _, fe := range frontends {
		serves := within(time.Minute, func() bool { return fe.adminStatus("/healthz") == 200 })
		if !r.expect("P35", serves, "%s does not serve a minute after the last fault ended", fe.name) {
			panic(abort(fe.name + " does not serve"))
		}
	}
}

// awaitHealthy waits until `shoal status` says that two drives can go.
func (r *run) awaitHealthy(promise string) {
	var out string
	healthy := within(2*time.Minute, func() bool {
		time.Sleep(400 * time.Millisecond)
		text, err := r.tool("status")
		out = text
		return err == nil || strings.Contains(text, "Serving slowly, fully protected. Any 2")
	})
	if !r.expect(promise, healthy, "two minutes after the last fault ended, status says:\n%s", out) {
		panic(abort("the cluster did not heal, so further faults would be beyond the budget"))
	}
}

func (r *run) fsck() {
	out, err := r.tool("fsck", "--json")
	if err != nil && strings.Contains(out, `"degraded"`) { // it may have met rot, or a rebuild under way
		r.awaitHealthy("P21")
		within(time.Minute, func() bool {
			out, err = r.tool("fsck", "--json")
			return err == nil
		})
	}
	r.expect("P105", err == nil, "fsck says: %.1500s", out)
}

// hardware is every enclosure and server.
func (r *run) hardware() (nodes []*node) {
	for _, e := range r.enclosures {
		nodes = append(nodes, e.node, e.servers[0], e.servers[1])
	}
	return nodes
}
