package main

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestOnlyDeadLinksAreNamed(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"sound.md":     {Data: []byte("# Top\n[a](#top) [b](sub/other.md#linuxs-nfs-client) [c](sub) [d](https://example.invalid/x) `[e](code)`")},
		"sub/other.md": {Data: []byte("## Linux's `NFS` client\n")},
		"dead.md":      {Data: []byte("[a](#top) ![b](gone.svg)\n\n| x |\n|---|\n| [c](sub/other.md#top) |")},
	})
	if err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]int{"sound.md": 0, "dead.md": 3, "missing.md": 1} {
		if dead := deadLinks(dir + "/" + file); len(dead) != want {
			t.Errorf("%s: want %d errors, and got %v", file, want, dead)
		}
	}
}
