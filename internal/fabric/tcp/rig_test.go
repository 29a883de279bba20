package tcp_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"shoal/internal/enclosure"
	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
	"shoal/internal/server"
)

// The test binary doubles as an enclosure or a server, so that faults are real
// signals to real processes.
const roleVariable = "SHOAL_TEST_ROLE"

var key = []byte("the cluster's key")

type role struct {
	Network, Address string
	Enclosure        *enclosure.Options
	Server           *server.Options
	FrontEndOf       []string // servers
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(roleVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, play(encoded))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

// play prints its address when it is ready, and runs until its parent is gone.
func play(encoded string) error {
	var r role
	if err := json.Unmarshal([]byte(encoded), &r); err != nil {
		return err
	}
	ctx := context.Background()
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(1) }()
	if r.FrontEndOf != nil {
		return writeUntilTrouble(r.FrontEndOf)
	}
	ln, err := net.Listen(r.Network, r.Address)
	if err != nil {
		return err
	}
	if r.Server != nil {
		fmt.Println(ln.Addr())
		return server.Serve(ctx, ln, *r.Server)
	}
	e, err := enclosure.Open(*r.Enclosure)
	if err != nil {
		return err
	}
	fmt.Println(ln.Addr())
	return e.Serve(ctx, ln)
}

// writeUntilTrouble keeps a counter rising on the first drive.
func writeUntilTrouble(servers []string) error {
	link := tcp.New(tcp.Options{Key: key}).Dial(servers)
	fmt.Println("ready")
	for n := uint64(1); ; n++ {
		op := fabric.Op{Verb: fabric.Write, Patches: []fabric.Patch{{Data: binary.BigEndian.AppendUint64(nil, n)}}}
		if fabrictest.Do(link, &op) != nil || op.Resent {
			return fmt.Errorf("got %v, resent %v", op.Err, op.Resent)
		}
	}
}

type process struct {
	t    testing.TB
	role role
	cmd  *exec.Cmd
}

func startProcess(t testing.TB, r role) *process {
	p := &process{t: t, role: r}
	t.Cleanup(p.Kill)
	p.Restart()
	return p
}

func (p *process) Restart() {
	p.Kill()
	encoded, _ := json.Marshal(p.role)
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), roleVariable+"="+string(encoded)), p.t.Output()
	cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		p.t.Fatal(err)
	}
	p.cmd = cmd
	if _, err := fmt.Fscanln(bufio.NewReader(out), &p.role.Address); err != nil {
		p.t.Fatal("a process did not start: ", err)
	}
}

func (p *process) Kill() {
	if p.cmd != nil {
		p.cmd.Process.Kill()
		p.cmd.Wait()
		p.cmd = nil
	}
}

func (p *process) Freeze() {
	p.cmd.Process.Signal(syscall.SIGSTOP)
	syscall.Wait4(p.cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
}

func (p *process) Thaw() { p.cmd.Process.Signal(syscall.SIGCONT) }

type rig struct {
	useTLS    bool
	enclosure *process
	servers   [2]*process
}

func newRig(t testing.TB, drives int, driveSize int64, useTLS bool) *rig {
	opts := &enclosure.Options{Create: true, DriveSize: driveSize, Key: key}
	for dir := t.TempDir(); len(opts.Drives) < drives; {
		opts.Drives = append(opts.Drives, filepath.Join(dir, fmt.Sprint("drive", len(opts.Drives))))
	}
	socket := "@shoal-test-" + rand.Text()
	r := &rig{useTLS: useTLS, enclosure: startProcess(t, role{Network: "unix", Address: socket, Enclosure: opts})}
	for i := range r.servers {
		// An address of its own, so that nobody takes its port while it is dead.
		var host [2]byte
		rand.Read(host[:])
		r.servers[i] = startProcess(t, role{
			Network: "tcp", Address: fmt.Sprintf("127.%d.%d.2:0", host[0], host[1]),
			Server: &server.Options{Enclosure: socket, Key: key, TLS: useTLS},
		})
	}
	return r
}

func (r *rig) dial(opts tcp.Options) fabric.Link {
	return tcp.New(opts).Dial([]string{r.servers[0].role.Address, r.servers[1].role.Address})
}

func (r *rig) Dial() fabric.Link               { return r.dial(tcp.Options{Key: key, TLS: r.useTLS}) }
func (r *rig) Server(i int) fabrictest.Process { return r.servers[i] }
func (r *rig) RestartEnclosure()               { r.enclosure.Restart() }

func (r *rig) EmptyDrive(slot int) {
	files, _ := filepath.Glob(filepath.Join(r.enclosure.role.Enclosure.Drives[slot], "*"))
	for _, f := range files {
		os.Remove(f)
	}
}
