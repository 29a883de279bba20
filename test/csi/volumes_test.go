package csi

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
)

// The manual's commands run csi-sanity.
func TestTheManualsCommandsWork(t *testing.T) {
	s := newSite(t)
	s.must(os.Symlink(s.binary, filepath.Join(s.dir, "shoal")))
	for _, topic := range []string{"prepare", "sanity"} {
		follow := exec.Command(must(filepath.Abs("../clients/follow")), must(filepath.Abs("../../docs/kubernetes.md")), topic)
		if topic == "prepare" { // It makes a file.
			follow.Dir = s.dir
		}
		follow.Env = append(os.Environ(), "SHOAL_CLUSTER="+s.cluster.Path, "TMPDIR="+s.dir, "PATH="+s.dir+":"+os.Getenv("PATH"))
		follow.Stdout, follow.Stderr = t.Output(), t.Output()
		s.must(follow.Run())
	}
	s.wantNoMounts()
}

func TestNodesShareAVolumeThatFillsAndGrows(t *testing.T) {
	// It grows beyond what the cluster has free, which must not count as used.
	const size, grown = 1 << 20, 1 << 40
	s := newSite(t)
	controller := s.startController()
	r := claim("shared", size)
	r.Parameters = map[string]string{"uid": "1000", "mode": "2770", "trash": "1d", "csi.storage.k8s.io/pvc/name": "x"}
	v := controller.create(r)
	a, b := s.startNode().newPod(v, readWriteMany("write-behind")).run(), s.startNode().newPod(v, readWriteMany()).run()

	var top syscall.Stat_t
	if err := syscall.Stat(b.TargetPath, &top); err != nil || top.Uid != 1000 || top.Mode != syscall.S_IFDIR|0o2770 {
		t.Errorf("its top is %+v: %v", top, err)
	}
	var projects []map[string]any
	s.must(json.Unmarshal(s.shoal("project", "list", "--json"), &projects))
	if len(projects) != 1 || projects[0]["path"] != "/kubernetes/shared" || projects[0]["trash_seconds"] != 86400.0 {
		t.Errorf("the projects are %v", projects)
	}

	content := strings.Repeat("x", size)
	s.must(a.write("full", content))
	b.wantFile("full", content)
	tries := 0
	s.eventually(func() error {
		tries++
		if err := b.write(fmt.Sprint("empty", tries), ""); !errors.Is(err, syscall.EDQUOT) {
			return fmt.Errorf("a create in a full volume: %v", err)
		}
		return nil
	})
	_, err := controller.ControllerExpandVolume(t.Context(), &spec.ControllerExpandVolumeRequest{VolumeId: v.VolumeId, CapacityRange: &spec.CapacityRange{RequiredBytes: grown}})
	s.must(err)
	stats, err := b.NodeGetVolumeStats(t.Context(), &spec.NodeGetVolumeStatsRequest{VolumeId: v.VolumeId, VolumePath: b.TargetPath})
	s.must(err)
	if u := stats.Usage[0]; u.Total != grown || u.Used != size || u.Available == 0 || u.Available > grown/2 {
		t.Errorf("its usage is %v", u)
	}
	s.must(b.write("more", "more"))
	a.wantFile("more", "more")
	a.end()
	b.end()
	s.wantNoMounts()
}

func TestCopiesAndStaticVolumesHaveTheFilesOfTheirInstant(t *testing.T) {
	s := newSite(t)
	d := s.newDriver("--cluster", s.cluster.Path, "--node-id", "node").start()
	first, second := strings.Repeat("1", 100_000), strings.Repeat("2", 100_000)
	v := d.create(claim("source", 1<<30))
	writer := d.newPod(v, readWriteMany()).run()
	copyOf := func(name string, source *spec.VolumeContentSource) pod {
		r := claim(name, 1<<30)
		r.VolumeContentSource = source
		return d.newPod(d.create(r), readWriteMany()).run()
	}
	ofSnapshot := func(id string) *spec.VolumeContentSource {
		return &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Snapshot{Snapshot: &spec.VolumeContentSource_SnapshotSource{SnapshotId: id}}}
	}

	s.must(writer.write("model", first))
	made, err := d.CreateSnapshot(t.Context(), &spec.CreateSnapshotRequest{Name: "v1", SourceVolumeId: v.VolumeId})
	s.must(err)
	s.must(writer.write("model", second))
	cloned := copyOf("cloned", &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Volume{Volume: &spec.VolumeContentSource_VolumeSource{VolumeId: v.VolumeId}}})
	s.must(writer.write("model", "third"))

	const frozen = "/kubernetes/source/.snapshot/v1"
	for handle, want := range map[string]string{frozen: first, "/kubernetes/source": "third"} {
		_, err := d.DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: handle})
		s.wantCode("delete "+handle, err, codes.FailedPrecondition)
		reader := d.newPod(&spec.Volume{VolumeId: handle}, capability(spec.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY, "cache=1h")).run()
		reader.wantFile("model", want)
		if err := reader.write("model", ""); !errors.Is(err, syscall.EROFS) {
			t.Errorf("a write to %s: %v", handle, err)
		}
	}
	// The kubelet repeats its calls, and a claim of a snapshot may ask for more than it gets.
	s.must(d.newPod(&spec.Volume{VolumeId: frozen}, readWriteMany()).run().publish())

	writer.end()
	_, err = d.DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: v.VolumeId})
	s.must(err)
	cloned.wantFile("model", second)
	copyOf("restored", ofSnapshot(made.Snapshot.SnapshotId)).wantFile("model", first)
	copyOf("imported", ofSnapshot(frozen)).wantFile("model", first)
}

func TestTwoControllersAgreeOnABurstOfClaims(t *testing.T) {
	const claims = 20
	s := newSite(t)
	var ids [2][claims]string
	var calls errgroup.Group
	for c := range ids {
		controller := s.startController()
		for i := range claims {
			calls.Go(func() error {
				reply, err := controller.CreateVolume(t.Context(), claim(fmt.Sprint("claim", i), 1<<20))
				ids[c][i] = reply.GetVolume().GetVolumeId()
				return err
			})
		}
	}
	s.must(calls.Wait())
	if ids[0] != ids[1] {
		t.Errorf("they have answered %v", ids)
	}
	s.eventually(func() error {
		var projects []any
		s.must(json.Unmarshal(s.shoal("project", "list", "--json"), &projects))
		if len(projects) != claims {
			return fmt.Errorf("the projects are %v", projects)
		}
		return nil
	})
}

func TestABadClassIsRefused(t *testing.T) {
	controller := newSite(t).startController()
	for name, value := range map[string]string{"quota": "none", "mode": "999", "uid": "-1", "trash": "soon", "weight": "0"} {
		r := claim("v", 1)
		r.Parameters = map[string]string{name: value}
		_, err := controller.CreateVolume(t.Context(), r)
		controller.wantCode(name, err, codes.InvalidArgument)
	}
	for _, option := range []string{"suid", "ro,dev", "foreground=true", "log-file=log", "nfsvers=4"} {
		r := claim("v", 1)
		r.VolumeCapabilities[0] = readWriteMany(option)
		_, err := controller.CreateVolume(t.Context(), r)
		controller.wantCode(option, err, codes.InvalidArgument)
	}
	// Only the mount itself judges an option's value.
	err := controller.startNode().newPod(controller.create(claim("v", 1)), readWriteMany("cache=soon")).stage()
	if !strings.Contains(fmt.Sprint(err), `"soon"`) {
		t.Errorf("a bad value: %v", err)
	}
}
