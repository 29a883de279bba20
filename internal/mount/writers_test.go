package mount

import "testing"

// Such threads write for a loop device. Their bytes would be dropped if another machine changed the file's mode.
func TestAThreadOfTheKernelIsNeverTakenToHaveGone(t *testing.T) {
	const kthreadd = 2
	if status := threadStatus(kthreadd); len(status) == 0 || !isExiting(status) {
		t.Skip("the kernel's threads cannot be seen from here")
	}
	for _, w := range new(writerCache).originOf(kthreadd).Writers {
		t.Errorf("its bytes depend on %+v", w)
	}
}
