package csi

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	snapshots "github.com/kubernetes-csi/external-snapshotter/client/v8/apis/volumesnapshot/v1"
	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	rbac "k8s.io/api/rbac/v1"
	storage "k8s.io/api/storage/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"

	"shoal/internal/csi"
	"shoal/internal/local/localtest"
	"shoal/test/testtier"
)

// shipped returns the objects of one type in deploy/kubernetes. It fails for any object that
// does not fit its schema: by its kind, a field's name or type, or a field that is there twice.
func shipped[T runtime.Object](t *testing.T) (objects []T) {
	scheme := runtime.NewScheme()
	kinds := runtime.NewSchemeBuilder(core.AddToScheme, apps.AddToScheme, batch.AddToScheme, policy.AddToScheme, rbac.AddToScheme, storage.AddToScheme, snapshots.AddToScheme)
	if err := kinds.AddToScheme(scheme); err != nil {
		t.Fatal(err)
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	const dir = "../../deploy/kubernetes/"
	for _, name := range slices.Concat(must(filepath.Glob(dir+"*.yaml")), must(filepath.Glob(dir+"*/*.yaml"))) {
		if filepath.Base(name) == "kustomization.yaml" { // That is for kubectl.
			continue
		}
		file := must(os.Open(name))
		defer file.Close()
		for documents := yaml.NewYAMLReader(bufio.NewReader(file)); ; {
			document, err := documents.Read()
			if err == io.EOF {
				break
			}
			object, err := runtime.Decode(decoder, must(document, err))
			if err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if wanted, is := object.(T); is {
				objects = append(objects, wanted)
			}
		}
	}
	if len(objects) == 0 {
		t.Fatalf("there is no %T", *new(T))
	}
	return objects
}

func TestTheShippedNodesHaveNoSecretAndStartMountsOnTheHost(t *testing.T) {
	pod := shipped[*apps.DaemonSet](t)[0].Spec.Template.Spec
	for _, v := range pod.Volumes {
		if v.HostPath == nil {
			t.Errorf("they have the volume %s", v.Name)
		}
	}
	if *pod.AutomountServiceAccountToken || !pod.HostPID || !pod.HostNetwork {
		t.Errorf("their pod is %v", &pod)
	}
	if name := shipped[*storage.CSIDriver](t)[0].Name; name != csi.DriverName {
		t.Errorf("the driver is called %s", name)
	}
}

func TestTheShippedContainersGiveOnlyFlagsThatExist(t *testing.T) {
	testtier.Long(t)
	containers := shipped[*apps.DaemonSet](t)[0].Spec.Template.Spec.Containers[:1:1]
	for _, d := range shipped[*apps.Deployment](t) {
		containers = append(containers, d.Spec.Template.Spec.Containers[0])
	}
	for _, c := range containers {
		if out, err := exec.Command(localtest.Binary(t), append(c.Args, "--help")...).CombinedOutput(); err != nil {
			t.Errorf("%q: %s", c.Args, out)
		}
	}
}

func TestTheShippedClassesGiveVolumes(t *testing.T) {
	s := newSite(t)
	controller, node := s.startController(), s.startNode()
	for _, class := range shipped[*storage.StorageClass](t) {
		r := claim(class.Name, 1<<20)
		r.Parameters = class.Parameters
		s.must(node.newPod(controller.create(r), readWriteMany(class.MountOptions...)).run().write("file", "text"))
		if class.Provisioner != csi.DriverName {
			t.Errorf("%s is for %s", class.Name, class.Provisioner)
		}
	}
}
