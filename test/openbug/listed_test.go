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

func TestTheKnownIssuesAreTheBugsThatHaveMarkedTests(t *testing.T) {
	project := os.DirFS("../..")
	collect := func(ids map[string]bool, path, pattern string) {
		text, err := fs.ReadFile(project, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			ids[strings.ToUpper(string(match[1]))] = true
		}
	}
	listed, marked := map[string]bool{}, map[string]bool{}
	collect(listed, "docs/known-issues.md", `(?m)^\| ([A-Z]+\d+) \|`)
	// What no server can promise keeps its test, and links its proof.
	collect(listed, "docs/promises.md", `\[proof\]\(\.\./journal/bugs/([a-z]+\d+)-`)
	for _, top := range []string{"cmd", "internal", "test"} {
		err := fs.WalkDir(project, top, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") {
				collect(marked, path, `(?m)^\topenbug\.(?:Certain|OnRequest)\(t, "(\w+)"`)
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
