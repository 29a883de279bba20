package find

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAGlobMatchesWhatGNUFindDoes(t *testing.T) {
	if version, _ := exec.Command("find", "--version").Output(); !strings.Contains(string(version), "GNU") {
		t.Skip("it needs GNU find")
	}
	dir := t.TempDir()
	names := []string{"a", "b", "ab", "a.pt", ".pt", "A", "1", "-", "]", "[", "!", "^", `\`, "*", "[a", "[]", "[!]", "a\nb", "\u00e9", "a+(b)", "$"}
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, pattern := range []string{
		"", "*", "?", "*.pt", "a*b", "a?b", "[ab]", "[!a]", "[^a]", "[a-b]*", "[a-]", "[-a]", `[a\-z]`, "[]]", "[!]]", "[]a]", `[\]]`, "[[]", "[a!^]",
		"[[:digit:]]", "[![:punct:]]", "[[:upper:]1]", "[", "[a", "[]", "[!]", "[*", `\*`, `\\`, `\a`, "a+(b)", "$", "[\u00e9]",
	} {
		gnu := exec.Command("find", dir, "-mindepth", "1", "-name", pattern, "-printf", `%f\0`)
		gnu.Env = []string{"LC_ALL=C.UTF-8"}
		out, err := gnu.Output()
		glob, refusal := NewGlob(pattern)
		if err != nil || refusal != nil {
			t.Fatal(pattern, err, refusal)
		}
		got, want := map[string]bool{}, map[string]bool{}
		for _, name := range names {
			got[name], want[name] = glob.Matches(name), slices.Contains(strings.Split(string(out), "\x00"), name)
		}
		if !maps.Equal(got, want) {
			t.Errorf("%q matches\n%v, want\n%v", pattern, got, want)
		}
	}
	for _, pattern := range []string{"a/b", "[z-a]", "[[:none:]]", "\xff"} {
		if _, err := NewGlob(pattern); err == nil {
			t.Errorf("%q is accepted", pattern)
		}
	}
}
