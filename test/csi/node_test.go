package csi

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"google.golang.org/grpc/codes"
)

// newCgroup makes one of version 2 below the test's own, or skips the test.
func (s *site) newCgroup() string {
	hierarchies := must(mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2")))
	own := regexp.MustCompile(`(?m)^0::(.*)`).FindSubmatch(must(os.ReadFile("/proc/self/cgroup")))
	if len(hierarchies) == 0 || own == nil {
		s.Skip("there is no cgroup v2")
	}
	dir, err := os.MkdirTemp(filepath.Join(hierarchies[0].Mountpoint, string(own[1])), "shoal-test")
	if err != nil {
		s.Skipf("cannot make a cgroup: %v", err)
	}
	s.Cleanup(func() {
		killCgroup(dir)
		s.eventually(func() error { return os.Remove(dir) })
	})
	return dir
}

func killCgroup(dir string) error { return os.WriteFile(dir+"/cgroup.kill", []byte("1"), 0) }

func TestAPodKeepsItsOpenFilesWhenAllOfTheDriversCgroupIsKilled(t *testing.T) {
	s := newSite(t)
	container := must(os.Open(s.newCgroup()))
	defer container.Close()
	node := s.newDriver("--node-id", "node", "--host-cgroup", s.newCgroup(), "--host-namespaces", fmt.Sprintf("/proc/%d/ns", os.Getpid()))
	node.attr = syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(container.Fd())}
	p := node.start().newPod(s.startController().create(claim("v", 1<<30)), readWriteMany("write-behind")).run()
	file := must(os.Create(p.TargetPath + "/log"))
	defer file.Close()
	must(file.WriteString("before"))

	s.must(killCgroup(container.Name()))
	node.process.Wait()
	_, err := file.WriteString(" and after")
	s.must(errors.Join(err, file.Close()))

	node.attr = syscall.SysProcAttr{}
	node.start()
	p.run().wantFile("log", "before and after")
	if mounts := s.mounts(); len(mounts) != 2 {
		t.Errorf("the repeated calls have left %d mounts", len(mounts))
	}
	p.end()
	s.wantNoMounts()
}

func TestADriverThatIsKilledWhileMountingLeavesOneMount(t *testing.T) {
	s := newSite(t)
	p := s.startNode().newPod(s.startController().create(claim("v", 1<<30)), readWriteMany("wait=5m"))
	s.cluster.Frontends[0].Stop()
	staged := make(chan error)
	go func() { staged <- p.stage() }()
	s.eventually(func() error {
		if mountProcesses(p.StagingTargetPath) == nil {
			return errors.New("no mount has been started")
		}
		return nil
	})
	p.kill()
	s.wantCode("the call to the killed driver", <-staged, codes.Unavailable)
	_, err := p.start().NodeGetInfo(t.Context(), new(spec.NodeGetInfoRequest))
	s.must(err)
	go func() { staged <- p.stage() }()
	time.Sleep(time.Second / 2) // in which it could start a second mount

	s.must(s.cluster.Frontends[0].Start(t.Context()))
	s.must(<-staged)
	if pids := mountProcesses(p.StagingTargetPath); len(pids) != 1 {
		t.Errorf("its processes are %v", pids)
	}
	p.end()
	s.wantNoMounts()
}

func TestANewPodGetsAVolumeWhoseMountHasDied(t *testing.T) {
	s := newSite(t)
	old := s.startNode().newPod(s.startController().create(claim("v", 1<<30)), readWriteMany()).run()
	s.must(old.write("saved", "saved"))
	s.must(syscall.Kill(mountProcesses(old.StagingTargetPath)[0], syscall.SIGKILL))
	s.eventually(func() error {
		if err := old.write("lost", ""); !errors.Is(err, syscall.ENOTCONN) {
			return fmt.Errorf("a write to the killed mount: %v", err)
		}
		return nil
	})

	next := old.neighbour()
	s.must(next.publish())
	next.wantFile("saved", "saved")
	s.must(old.unpublish())
	next.end()
	s.wantNoMounts()
}

func TestEachPodOfANodeHasItsOwnRights(t *testing.T) {
	s := newSite(t)
	controller := s.startController()
	writer := s.startNode().newPod(controller.create(claim("v", 1<<30)), readWriteMany("noexec")).run()
	reader := writer.neighbour()
	reader.Readonly = true
	reader.run()
	s.must(writer.write("file", "new"))
	reader.wantFile("file", "new")
	const want = syscall.MS_RDONLY | syscall.MS_NOEXEC | syscall.MS_NOSUID | syscall.MS_NODEV
	var got syscall.Statfs_t
	if err := syscall.Statfs(reader.TargetPath, &got); err != nil || got.Flags&want != want {
		t.Errorf("the reader's mount has the flags %#x: %v", got.Flags, err)
	}

	reader.Readonly = false
	s.wantCode("the same place, for writing", reader.publish(), codes.AlreadyExists)
	other := writer.newPod(controller.create(claim("other", 1<<30)), readWriteMany())
	other.StagingTargetPath = writer.StagingTargetPath
	s.wantCode("another volume's staging path", other.publish(), codes.AlreadyExists)

	// What is not a volume is neither unmounted nor deleted.
	s.must(os.MkdirAll(other.TargetPath, 0o755))
	s.must(syscall.Mount("tmpfs", other.TargetPath, "tmpfs", 0, ""))
	s.must(other.write("file", "local"))
	s.wantCode("unpublish a tmpfs", other.unpublish(), codes.FailedPrecondition)
	other.wantFile("file", "local")
}

func TestTheIDOfADeletedVolumeMountsNoLaterOneOfItsName(t *testing.T) {
	s := newSite(t)
	d := s.newDriver("--cluster", s.cluster.Path, "--node-id", "node").start()
	deleted := d.create(claim("v", 1<<30))
	running := d.newPod(deleted, readWriteMany()).run()
	must(d.DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: deleted.VolumeId}))
	later := d.newPod(d.create(claim("v", 1<<30)), readWriteMany()).run()
	s.must(later.write("private", "another team's"))

	stale := d.newPod(deleted, readWriteMany())
	s.wantCode("stage it", stale.stage(), codes.NotFound)
	s.wantCode("publish it", stale.publish(), codes.NotFound)
	stale.StagingTargetPath = later.StagingTargetPath
	s.wantCode("publish it from the later one's mount", stale.publish(), codes.AlreadyExists)
	s.wantCode("publish it from its own mount", running.neighbour().publish(), codes.NotFound)
	if _, err := os.Stat(running.TargetPath + "/private"); err == nil {
		t.Error("a pod that was running sees the later volume")
	}

	later.wantFile("private", "another team's")
	later.end()
	running.end()
	s.wantNoMounts()
}
