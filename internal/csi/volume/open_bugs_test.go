package volume

import (
	"testing"

	"shoal/internal/fs"
	"shoal/test/openbug"
)

func TestAVeryDeepVolumeCanBeDeleted(t *testing.T) {
	openbug.OnRequest(t, "SPEC6", "the volume cannot be deleted")
	runLab(t, func(l *lab) {
		v := must(l.Create(l.Context(), "v", plain))
		dir := v.top.Ino
		for range 1030 {
			made, _, err := l.files.Create(l.Context(), fs.Caller{}, dir, "d", fs.Spec{Kind: fs.Directory})
			dir = must(made, err).Ino
		}
		var err error
		for range 5 { // Kubernetes repeats the call.
			if err = l.Delete(l.Context(), v.ID); err == nil {
				return
			}
		}
		l.Errorf("the volume cannot be deleted: %v", err)
	})
}
