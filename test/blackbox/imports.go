package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// imports brings in two trees that keep changing, by commands that are killed and paused, during storms.
// In one, readers must find only whole files. In the other, users write too, and the importer must never replace what they wrote.
func imports(r *run) {
	r.up(r.stormy())
	r.mayRefuse.Store(true)
	const files = 600
	l, c := r.lightLoad(), r.steady("checker")
	name := func(i int) string { return fmt.Sprintf("d%d/f%d", i%7, i) }
	supply := func(c *client, tree string, i int) {
		size, file := l.freshSize(c, name(i)), r.file(tree+"/"+name(i))
		insist(os.MkdirAll(filepath.Dir(file), 0o755))
		insist(os.WriteFile(r.file(tree+".new"), object(name(i), size), 0o600|os.FileMode(c.rng.IntN(0o100))))
		insist(os.Chown(r.file(tree+".new"), i%3, i%5))
		insist(os.Rename(r.file(tree+".new"), file))
	}
	for _, tree := range []string{"plain", "contested"} {
		for i := range files {
			supply(c, tree, i)
		}
		r.mustTool("mkdir", "/"+tree, "--mode", "777")
		l.spawn(r.client("importer"), 200, func(c *client) {
			signal := []syscall.Signal{0, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGSTOP}[c.rng.IntN(4)]
			c.harassed(signal, time.Duration(200+c.rng.IntN(1500))*time.Millisecond, "import", r.file(tree), "/"+tree)
			c.tally("imports")
			for range files / 4 {
				supply(c, tree, c.rng.IntN(files))
			}
		})
	}
	system("cd %s; mkdir -m 750 more more/empty; echo a >more/a; ln more/a more/b; ln -s ../d0/f0 more/soft; mkfifo more/pipe; truncate -s 5M more/sparse; echo z >>more/sparse", r.file("plain"))
	for range 3 {
		l.spawn(l.patient("reader"), 10, func(c *client) {
			key := name(c.rng.IntN(files))
			if data, err := c.get("plain/" + key); c.judged(err, "404 NoSuchKey") {
				data = data[:len(data)-unless(r.plant, 0, 1)]
				c.expect("P348", len(data) > 0 && differ(data, object(key, int64(len(data)))) == "", "%s has its name, and is not whole", key, c.last)
			}
		})
	}
	users, turn := map[string]*Op{}, 0
	l.spawn(r.steady("user"), 200, func(c *client) {
		key := name(turn % files)
		e, err := c.walk(c.root, "contested/"+key)
		if turn++; err != nil || users[key] != nil {
			return
		} else if turn%2 == 0 {
			err = c.ask("PUT", "contested/"+key, text(key))
		} else if err = c.writeSync(e.handle, 0, text(key)); err == nil {
			// The importer may have replaced the file between the lookup and the write.
			if now, lookup := c.walk(c.root, "contested/"+key); lookup != nil || now.fileID != e.fileID {
				return
			}
		}
		if err == nil {
			users[key] = c.last
		}
	})
	r.storms()
	l.finish("P2")
	if r.plant {
		r.mustTool("rm", "-r", "/contested/d0")
	}
	c.command("import", r.file("contested"), "/contested")
	for key, op := range users {
		data, err := c.readFile(c.root, "contested/"+key)
		c.expect("P349", err == nil && differ(data[:min(len(data), sceneSize)], text(key)) == "", "an import has replaced what a user wrote to %s", key, op, c.last)
	}
	r.note("users wrote %d files", len(users))
	r.together(2, func(i int) {
		r.client("importer").succeeds("P351", "import", r.file("plain"), "/plain", "--part", fmt.Sprintf("%d/2", i+1), "--verify")
	})
	if r.empty(some(r, r.drives(), 2)...); r.plant {
		r.mustTool("chown", "/plain/more", "--uid", "9")
	}
	m := r.mountPath("mount", "plain")
	describe := func(dir string) []string {
		return strings.Split(system(`cd %s; (find . -mindepth 1 ! -name '.shoal-import-*' -printf '%%p %%y %%m %%U %%G %%T@ %%l\n'; find . -type f ! -name '.shoal-import-*' -printf '%%p %%n links\n' -exec md5sum {} +) | sort`, dir), "\n")
	}
	want, got := describe(r.file("plain")), describe(m.dir)
	for i := range max(len(want), len(got)) {
		if a, b := want[min(i, len(want)-1)], got[min(i, len(got)-1)]; !r.expect("P350 P351", a == b, "the source has %q, and the import %q", a, b) {
			break
		}
	}
	r.awaitHealthy("P21")
	r.fsck()
}
