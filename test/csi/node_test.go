package csi

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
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

func TestAPodGetsItsOwnOptionsWhateverTheFirstOfItsNodeHad(t *testing.T) {
	s := newSite(t)
	first := s.startNode().newPod(s.startController().create(claim("v", 1<<30)), readWriteMany("cache=1h")).run()
	s.must(first.write("file", "old"))
	first.wantFile("file", "old")
	with := func(c *spec.VolumeCapability) pod {
		other := first.neighbour()
		other.VolumeCapability = c
		return other.run()
	}
	// The staged mount gets another id, as it has in each new container of the driver.
	s.must(syscall.Mount(first.StagingTargetPath, first.StagingTargetPath, "", syscall.MS_BIND, ""))
	alike, plain, reader := with(first.VolumeCapability), with(readWriteMany()), with(capability(spec.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY))
	if deviceOf(alike) != deviceOf(first) || deviceOf(plain) == deviceOf(first) {
		t.Errorf("the first pod has the device %d, one like it %d, and one without its cache %d", deviceOf(first), deviceOf(alike), deviceOf(plain))
	}

	// From version 1.2 on, runc does this to the binding of a container that may write.
	s.must(syscall.Mount("", reader.TargetPath, "", syscall.MS_BIND|syscall.MS_REMOUNT, ""))
	if err := os.Remove(reader.TargetPath + "/file"); !errors.Is(err, syscall.EROFS) {
		t.Errorf("the reader's unlink: %v", err)
	}
	s.must(errors.Join(alike.unpublish(), plain.unpublish(), reader.unpublish()))
	first.end()
	s.wantNoMounts()
}

func deviceOf(p pod) uint64 { return must(os.Stat(p.TargetPath)).Sys().(*syscall.Stat_t).Dev }

func TestANewPodOfAStaticVolumeGetsWhatItsPathLeadsToNow(t *testing.T) {
	s := newSite(t)
	node := s.startNode()
	made := s.startController().create(claim("v", 1<<30))
	admin, top := node.newPod(made, readWriteMany()).run(), made.VolumeContext["path"]
	release := func(version string) {
		s.must(os.Mkdir(admin.TargetPath+"/current", 0o777))
		s.must(admin.write("current/version", version))
		s.shoal("snapshot", "create", top, "nightly")
	}
	static := func(dir string) pod {
		return node.newPod(&spec.Volume{VolumeId: top + dir, VolumeContext: made.VolumeContext}, readWriteMany()).run()
	}
	release("1")
	olds := []pod{static("/current"), static("/.snapshot/nightly/current")}
	if twin := olds[0].neighbour().run(); deviceOf(twin) != deviceOf(olds[0]) {
		t.Error("two pods of one directory share no mount")
	}

	s.must(os.Rename(admin.TargetPath+"/current", admin.TargetPath+"/previous"))
	s.shoal("snapshot", "delete", top, "nightly")
	release("2")
	for _, old := range olds {
		old.neighbour().run().wantFile("version", "2")
	}
	olds[0].wantFile("version", "1")
}

func TestOnlyADriverWithTheSecretMountsTheVolumes(t *testing.T) {
	const secret = "what only the drivers have"
	s := newSite(t)
	v := s.startController().create(claim("v", 1<<30))
	s.must(os.WriteFile(s.dir+"/secret", []byte(secret+"\n"), 0o600))
	s.shoal("export", "add", "/kubernetes", "--network", "127.0.0.0/8", "--no-root-squash", "--secret-file", s.dir+"/secret")
	s.shoal("export", "remove", "/")
	for _, given := range []string{"", "what a pod has guessed at", secret + "\n"} {
		node := s.newDriver("--node-id", "node")
		node.env = []string{"SHOAL_EXPORT_SECRET=" + given}
		p := node.start().newPod(v, readWriteMany())
		if given != secret+"\n" {
			if err := p.stage(); err == nil || !strings.Contains(err.Error(), "SHOAL_EXPORT_SECRET") {
				t.Errorf("a mount with the secret %q: %v", given, err)
			}
			continue
		}
		s.must(p.run().write("file", "content"))
		if table := must(os.ReadFile("/proc/self/mountinfo")); strings.Contains(string(table), "drivers") {
			t.Error("a pod can read the secret in its table of mounts")
		}
		if limit := must(node.NodeGetInfo(t.Context(), new(spec.NodeGetInfoRequest))).MaxVolumesPerNode; limit == 0 || 4*limit > 359 {
			t.Errorf("a node has no ports for %d volumes", limit)
		}
		p.end()
	}
	s.wantNoMounts()
}
