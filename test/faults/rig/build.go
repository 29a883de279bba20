package rig

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// An Edit replaces a regular expression in a file, which is named from the repository's root.
type Edit struct{ File, Pattern, Replacement string }

// Apply returns the edited text of the file in the tree at root.
func (e Edit) Apply(t *testing.T, root string) []byte {
	source, err := os.ReadFile(filepath.Join(root, e.File))
	if err != nil {
		t.Fatal(err)
	}
	pattern := regexp.MustCompile(e.Pattern)
	if !pattern.Match(source) {
		t.Fatalf("%s has nothing like %s", e.File, e.Pattern)
	}
	return pattern.ReplaceAll(source, []byte(e.Replacement))
}

// BuildEdited builds this tree from edited copies of some files, so that the program needs no switch for tests.
func BuildEdited(t *testing.T, ldflags string, edits ...Edit) string {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	replacements := make(map[string]string)
	for _, edit := range edits {
		original, err := filepath.Abs(filepath.Join("../../..", edit.File))
		must(err)
		replacements[original] = filepath.Join(dir, filepath.Base(original))
		must(os.WriteFile(replacements[original], edit.Apply(t, "../../.."), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	must(err)
	overlayFile, edited := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "shoal")
	must(os.WriteFile(overlayFile, overlay, 0o600))

	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayFile, "-ldflags", ldflags, "-o", edited, "shoal/cmd/shoal")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build an edited shoal: %v\n%s", err, out)
	}
	return edited
}
