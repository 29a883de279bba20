package openbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var project = os.DirFS("../..")

// collect adds to ids what the pattern's first group matches in one of the project's files.
func collect(t *testing.T, ids map[string]bool, path, pattern string) {
	t.Helper()
	text, err := fs.ReadFile(project, path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		ids[strings.ToUpper(string(match[1]))] = true
	}
}

func TestTheKnownIssuesAreTheBugsThatHaveMarkedTests(t *testing.T) {
	listed, marked := map[string]bool{}, map[string]bool{}
	collect(t, listed, "docs/known-issues.md", `(?m)^\| ([A-Z]+\d+) \|`)
	// What no server can promise keeps its test, and links its proof.
	collect(t, listed, "docs/promises.md", `\[proof\]\(\.\./journal/bugs/([a-z]+\d+)-`)
	for _, top := range []string{"cmd", "internal", "test"} {
		err := fs.WalkDir(project, top, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") {
				collect(t, marked, path, `(?m)^\topenbug\.(?:Certain|OnRequest)\(t, "(\w+)"`)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(listed, marked) {
		t.Errorf("the documents list\n%v\nand the tests are marked with\n%v", slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
	}
}

func TestTheReadmeNamesEveryBugThatLosesData(t *testing.T) {
	losses, named := map[string]bool{}, map[string]bool{}
	collect(t, losses, "docs/known-issues.md", `(?m)^\| ([A-Z]+\d+) \| Lost data \|`)
	collect(t, named, "README.md", `(?m)^- ([A-Z]+\d+)[:,]`)
	if !maps.Equal(losses, named) {
		t.Errorf("the known issues that lose data are\n%v\nand the README names\n%v", slices.Sorted(maps.Keys(losses)), slices.Sorted(maps.Keys(named)))
	}
}
