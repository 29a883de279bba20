package csi

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/test/testtier"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// A site is a cluster, and the test that stands in for Kubernetes.
type site struct {
	*testing.T
	cluster *local.Cluster
	binary  string
	// dir has the sockets and the mount points. Its path is short, as a socket's must be.
	dir   string
	names int
}

func newSite(t *testing.T) *site {
	testtier.Long(t)
	mounttest.Require(t)
	t.Parallel()
	s := &site{T: t, binary: localtest.Binary(t)}
	s.cluster = localtest.Start(t, local.Options{Shape: local.Shape{Frontends: 1}})
	s.dir = must(os.MkdirTemp("", "csi"))
	t.Cleanup(func() {
		for _, m := range s.mounts() {
			mounttest.Unmount(m.Mountpoint)
		}
		os.RemoveAll(s.dir)
	})
	return s
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) wantCode(what string, err error, want codes.Code) {
	s.Helper()
	if status.Code(err) != want {
		s.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func (s *site) eventually(holds func() error) {
	s.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := holds(); err == nil || time.Since(start) > 2*time.Minute {
			s.must(err)
			return
		}
	}
}

func (s *site) newPath(name string) string {
	s.names++
	return filepath.Join(s.dir, fmt.Sprint(name, s.names))
}

func (s *site) mounts() []*mountinfo.Info {
	return must(mountinfo.GetMounts(mountinfo.PrefixFilter(s.dir)))
}

// mountProcesses returns the processes that serve the mounts at or below dir.
func mountProcesses(dir string) (pids []int) {
	for _, file := range must(filepath.Glob("/proc/*/cmdline")) {
		var pid int
		args, _ := os.ReadFile(file)
		isMount := bytes.HasPrefix(args, []byte("shoal\x00mount\x00")) && bytes.Contains(args, []byte(dir))
		if _, err := fmt.Sscanf(file, "/proc/%d/", &pid); err == nil && isMount {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (s *site) wantNoMounts() {
	s.Helper()
	s.eventually(func() error {
		if mounts, pids := s.mounts(), mountProcesses(s.dir+"/"); len(mounts)+len(pids) > 0 {
			return fmt.Errorf("%d mounts and the processes %v are left", len(mounts), pids)
		}
		return nil
	})
}

func (s *site) shoal(args ...string) []byte {
	s.Helper()
	cmd := exec.Command(s.binary, append(args, "--cluster", s.cluster.Path)...)
	cmd.Stderr = s.Output()
	out, err := cmd.Output()
	s.must(err)
	return out
}

// A driver is a "shoal csi", and a client of it.
type driver struct {
	*site
	spec.ControllerClient
	spec.NodeClient
	args    []string
	env     []string
	attr    syscall.SysProcAttr
	process *exec.Cmd
}

func (s *site) startController() *driver { return s.newDriver("--cluster", s.cluster.Path).start() }

func (s *site) startNode() *driver { return s.newDriver("--node-id", "node").start() }

func (s *site) newDriver(flags ...string) *driver {
	const pause = 20 * time.Millisecond
	endpoint := "unix://" + s.newPath("socket")
	conn := must(grpc.NewClient(endpoint,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pause, MaxDelay: pause, Multiplier: 1}, MinConnectTimeout: time.Minute})))
	d := &driver{site: s, ControllerClient: spec.NewControllerClient(conn), NodeClient: spec.NewNodeClient(conn)}
	d.args = append([]string{"csi", "--endpoint", endpoint}, flags...)
	s.Cleanup(func() {
		conn.Close()
		d.kill()
	})
	return d
}

func (d *driver) start() *driver {
	d.process = exec.Command(d.binary, d.args...)
	d.process.Env = append(os.Environ(), d.env...)
	d.attr.Pdeathsig = syscall.SIGKILL
	d.process.SysProcAttr, d.process.Stderr = &d.attr, d.Output()
	d.must(d.process.Start())
	return d
}

func (d *driver) kill() {
	d.process.Process.Kill()
	d.process.Wait()
}

func capability(mode spec.VolumeCapability_AccessMode_Mode, options ...string) *spec.VolumeCapability {
	return &spec.VolumeCapability{
		AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{MountFlags: options}},
		AccessMode: &spec.VolumeCapability_AccessMode{Mode: mode},
	}
}

func readWriteMany(options ...string) *spec.VolumeCapability {
	return capability(spec.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER, options...)
}

func claim(name string, size int64) *spec.CreateVolumeRequest {
	return &spec.CreateVolumeRequest{
		Name: name, CapacityRange: &spec.CapacityRange{RequiredBytes: size}, VolumeCapabilities: []*spec.VolumeCapability{readWriteMany()},
	}
}

func (d *driver) create(r *spec.CreateVolumeRequest) *spec.Volume {
	d.Helper()
	reply, err := d.CreateVolume(d.Context(), r)
	d.must(err)
	return reply.Volume
}

// A pod is one use of a volume on a node.
type pod struct {
	*driver
	*spec.NodePublishVolumeRequest
}

func (d *driver) newPod(v *spec.Volume, c *spec.VolumeCapability) pod {
	return pod{d, &spec.NodePublishVolumeRequest{
		VolumeId: v.VolumeId, VolumeContext: v.VolumeContext, VolumeCapability: c,
		StagingTargetPath: d.newPath("volume") + "/globalmount", TargetPath: d.newPath("pod") + "/mount",
	}}
}

// neighbour returns another pod with the same volume, on the same node.
func (p pod) neighbour() pod {
	other := p.newPod(&spec.Volume{VolumeId: p.VolumeId, VolumeContext: p.VolumeContext}, p.VolumeCapability)
	other.StagingTargetPath = p.StagingTargetPath
	return other
}

func (p pod) stage() error {
	_, err := p.NodeStageVolume(p.Context(), &spec.NodeStageVolumeRequest{
		VolumeId: p.VolumeId, VolumeContext: p.VolumeContext, VolumeCapability: p.VolumeCapability, StagingTargetPath: p.StagingTargetPath,
	})
	return err
}

func (p pod) publish() error {
	_, err := p.NodePublishVolume(p.Context(), p.NodePublishVolumeRequest)
	return err
}

func (p pod) unpublish() error {
	_, err := p.NodeUnpublishVolume(p.Context(), &spec.NodeUnpublishVolumeRequest{VolumeId: p.VolumeId, TargetPath: p.TargetPath})
	return err
}

func (p pod) run() pod {
	p.Helper()
	p.must(p.stage())
	p.must(p.publish())
	return p
}

// end is for a node's last pod with a volume. Like the kubelet, it removes the staging path.
func (p pod) end() {
	p.Helper()
	p.must(p.unpublish())
	_, err := p.NodeUnstageVolume(p.Context(), &spec.NodeUnstageVolumeRequest{VolumeId: p.VolumeId, StagingTargetPath: p.StagingTargetPath})
	p.must(err)
	p.must(os.Remove(p.StagingTargetPath))
}

func (p pod) write(name, content string) error {
	return os.WriteFile(filepath.Join(p.TargetPath, name), []byte(content), 0o644)
}

func (p pod) wantFile(name, want string) {
	p.Helper()
	if got, err := os.ReadFile(filepath.Join(p.TargetPath, name)); err != nil || string(got) != want {
		p.Errorf("%s has %.20q (%v), want %.20q", name, got, err, want)
	}
}
