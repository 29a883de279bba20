package main

import (
	"crypto/md5"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A keeper is a team that also copies, restores, searches and compares its project.
type keeper struct {
	*team
	of     string         // the project that the rest is about
	copies map[int]*thing // what each copy must hold
	last2  []*frozen
}

func (k *keeper) url() string { return "s3://vault/" + k.project }

func (k *keeper) act(c *client) {
	for range 12 {
		k.team.act(c)
	}
	if k.tree == nil {
		return
	} else if k.of != k.project {
		k.of, k.copies, k.last2 = k.project, map[int]*thing{}, nil
	}
	k.attempt([]func(){k.replicate, k.replicate, k.bringBack, k.find, k.compareSnapshots, k.compareSnapshots}[k.rng.IntN(6)])
}

// withStore requires a command to succeed. It is run again only if it says that the store, which drops connections, did not answer,
// and had not begun on the packs of a copy: from then on it must wait for the store.
func (c *client) withStore(promise string, args ...string) {
	out, err := c.command(args...)
	for try := 0; err != nil && strings.Contains(out, "the store does not answer") && !strings.Contains(out, "/packs/") && try < 3; try++ {
		out, err = c.command(args...)
	}
	c.expect(promise, err == nil, "this should succeed", c.last)
}

// listCopies returns the numbers of the copies at a URL.
func (c *client) listCopies(url string) (numbers []int, ok bool) {
	var copies []struct{ Number int }
	out, err := c.command("replicate", "copies", url, "--json")
	if err != nil {
		return nil, false
	}
	insist(json.Unmarshal([]byte(out), &copies))
	for _, each := range copies {
		numbers = append(numbers, each.Number)
	}
	return numbers, true
}

func (k *keeper) replicate() {
	undo := k.spoil(".", k.tree)
	signal := []syscall.Signal{0, 0, 0, 0, syscall.SIGKILL, syscall.SIGSTOP}[k.rng.IntN(6)]
	_, err := k.harassed(signal, time.Duration(100+k.rng.IntN(900))*time.Millisecond, "replicate", "run", "/"+k.project, k.url(), "--keep", "3")
	op := k.last
	undo()
	k.trail = append(k.trail, op)
	numbers, ok := k.listCopies(k.url())
	if !ok {
		return
	}
	maps.DeleteFunc(k.copies, func(n int, _ *thing) bool { return !slices.Contains(numbers, n) })
	if err == nil {
		k.require("P336", len(numbers) > 0 && len(numbers) <= 3 && k.copies[slices.Max(numbers)] == nil, nil, "a run has ended, and the copies are %v", numbers)
		k.copies[slices.Max(numbers)] = k.tree.duplicate(map[*thing]*thing{}, func(twin *thing) { twin.story, twin.quiet = append(twin.story, op), false })
		k.tally("copies")
	}
	for _, n := range numbers { // even after a run that was killed, each that is listed is whole
		if n == slices.Max(numbers) || err != nil {
			k.withStore("P337 P338", "replicate", "verify", k.url(), "--copy", fmt.Sprint(n))
		}
	}
}

// bringBack restores a copy, or a part of it, outside the project.
func (k *keeper) bringBack() {
	if len(k.copies) == 0 {
		return
	}
	n := slices.Sorted(maps.Keys(k.copies))[k.rng.IntN(len(k.copies))]
	tree, to := k.copies[n], k.fresh(k.name+"-back")
	args := []string{"restore", k.url(), "/" + to, "--copy", fmt.Sprint(n)}
	if p, it := k.any(tree, func(p string, it *thing) bool { return p != "." && it.entries != nil }); it != nil && k.oneIn(3) {
		tree, args = it, append(args, "--only", p)
	}
	_, err := k.operator(args...)
	k.trail = append(k.trail, k.last)
	if err != nil {
		time.Sleep(second)
	}
	e, found := k.lookup(k.root, to)
	if err != nil && missing(found) {
		k.expect("P340", true, "")
		return
	}
	k.works("P339", nil, found)
	project, top, own := k.project, k.topHandle, k.tree
	defer func() { k.project, k.topHandle, k.tree = project, top, own }()
	k.project, k.topHandle, k.tree = to, e.handle, tree
	k.compareTree("P335 P339 P340", ".", tree, nil)
	k.tally("restored copies")
	k.command("project", "add", "/"+to, "--trash", "none")
	k.command("rm", "-r", "/"+to)
}

func (k *keeper) find() {
	at, top := k.source(aDirectory)
	args, fits := []string{"find", "/" + k.whole(at), "--print0"}, func(string, *thing) bool { return true }
	switch size, glob := k.rng.IntN(8*KiB), fmt.Sprint("n*", k.rng.IntN(10)); k.rng.IntN(5) {
	case 0:
		args, fits = append(args, "--type", "f", "--larger", fmt.Sprint(size)), func(_ string, it *thing) bool { return it.isFile() && len(it.data) > size }
	case 1:
		args, fits = append(args, "--name", glob), func(p string, _ *thing) bool { return must(path.Match(glob, path.Base(p))) }
	case 2:
		args, fits = append(args, "--type", "d"), func(_ string, it *thing) bool { return it.entries != nil }
	}
	var want []string
	var bytes int64
	counted := map[*thing]bool{}
	for p, it := range top.paths() {
		if p = "/" + k.whole(path.Join(at, p)); fits(p, it) && !(k.plant && k.oneIn(8)) {
			want = append(want, p)
		}
		if !counted[it] {
			counted[it], bytes = true, bytes+int64(len(it.data))
		}
	}
	if out, err := k.command(args...); err == nil {
		got := strings.FieldsFunc(out, func(r rune) bool { return r == 0 })
		slices.Sort(got)
		slices.Sort(want)
		k.require("P345", slices.Equal(got, want), nil, "find prints %v, and should print %v", got, want)
		k.tally("finds")
	}
	if out, err := k.command("du", "/"+k.whole(at), "--top", "1000", "--by", []string{"directory", "owner", "file"}[k.rng.IntN(3)], "--json"); err == nil {
		var rows struct{ Top []struct{ Bytes int64 } }
		insist(json.Unmarshal([]byte(out), &rows))
		for _, row := range rows.Top {
			bytes -= row.Bytes
		}
		k.require("P346", bytes == unless[int64](k.plant, 0, 1), nil, "du --top misses %d bytes: %s", bytes, out)
	}
}

type change struct{ Change, Path, From string }

func (c *client) diffOf(args ...string) (list []change, ok bool) {
	out, err := c.command(append([]string{"snapshot", "diff", "--json"}, args...)...)
	if err == nil {
		insist(json.Unmarshal([]byte(out), &list))
	}
	return list, err == nil
}

// compareSnapshots takes a snapshot, and requires the diff from the last to agree with the model, also when it has renames.
func (k *keeper) compareSnapshots() {
	name := k.fresh("k")
	if _, err := k.command("snapshot", "create", "/"+k.project, name); err != nil {
		return
	}
	if k.last2 = append(k.last2, &frozen{name: name, tree: k.tree.duplicate(map[*thing]*thing{}, func(*thing) {}), made: k.last}); len(k.last2) < 2 {
		return
	}
	own, pair := k.snapshots, k.last2
	k.snapshots, k.last2 = pair, pair[1:]
	k.diff()
	k.snapshots = own
	k.expect("P332", true, "")
	a, b := pair[0], pair[1]
	defer k.command("snapshot", "delete", "/"+k.project, a.name)
	list, ok := k.diffOf("--renames", "/"+k.project, a.name, b.name)
	if !ok {
		return
	}
	// Whatever TO has must be listed, or be what FROM had at the path that the renames lead back to.
	before, after, listed, explained := a.tree.paths(), b.tree.paths(), map[string]string{}, map[string]bool{}
	var renames []change
	for _, d := range list {
		switch p := path.Clean(d.Path); {
		case k.plant && k.oneIn(3):
		case d.Change == "removed":
			explained[p] = true
		case d.Change == "renamed":
			renames = append(renames, change{Path: p, From: path.Clean(d.From)})
			k.tally("renames in diffs")
		default:
			listed[p] = d.Change
		}
	}
	slices.SortFunc(renames, func(x, y change) int { return len(y.Path) - len(x.Path) })
	for p, y := range after {
		old := p
		if i := slices.IndexFunc(renames, func(d change) bool { return p == d.Path || strings.HasPrefix(p, d.Path+"/") }); i >= 0 {
			old = renames[i].From + p[len(renames[i].Path):]
		}
		x := before[old]
		explained[old] = explained[old] || listed[p] != "added"
		same := x != nil && (x.entries != nil && y.entries != nil || x.id == y.id && x.writes == y.writes && len(x.data) == len(y.data))
		k.require("P333", same || listed[p] != "", y, "the diff of %s and %s with renames lacks %s: %v", a.name, b.name, p, list)
	}
	for p := range before {
		k.require("P333", explained[p], nil, "the diff of %s and %s with renames does not say what became of %s: %v", a.name, b.name, p, list)
	}
}

func keepers(r *run) {
	r.up(r.stormy())
	r.mayRefuse.Store(true)
	r.startStore()
	l, m := &load{run: r}, r.mountPath("mount-0", "", "--write-behind")
	var all []*keeper
	for i := range 8 {
		k := &keeper{team: &team{client: l.patient("team"), hasTrash: i%3 != 0, on: []process{m.process()}}}
		all = append(all, k)
		l.spawn(k.client, 2, k.act)
	}
	l.churn()
	for range 2 {
		time.Sleep(30 * second)
		r.storms(m)
	}
	l.stop()
	r.awaitHealthy("P35")
	r.together(len(all), func(i int) {
		if k := all[i]; k.tree != nil && k.of == k.project {
			k.attempt(k.replicate)
			k.attempt(k.bringBack)
		}
	})
	// Each command that has changed the cluster, and has said so, is on record.
	out := r.mustTool("history", "--json")
	for _, op := range r.Ops {
		if words, _, _ := strings.Cut(op.What, " ("); op.Outcome == acked && (strings.HasPrefix(words, "shoal snapshot delete") || strings.HasPrefix(words, "shoal rm")) {
			r.expect("P347", strings.Contains(out, words+unless(r.plant, `"`, "x")), "the history lacks a command", op)
		}
	}
	r.fsck()
}

// describeIn gives the attributes and the bytes of a file in a snapshot of the bucket, and apart from those its mtime.
// That is zero for anything but a regular file that could be read.
func (c *client) describeIn(snapshot, p string) (string, time.Duration) {
	e, err := c.walk(c.top, path.Join(".snapshot", snapshot, p))
	var data []byte
	if err == nil {
		data, err = c.readAll(e.handle)
	}
	if err != nil {
		return err.Error(), 0
	}
	return fmt.Sprintf("{mode %o, owner %d, links %d, size %d, bytes %x}", e.mode, e.owner, e.links, e.size, md5.Sum(data)), time.Duration(e.mtime>>32)*second + time.Duration(uint32(e.mtime))
}

// schedule has the front-ends copy a busy project while they fail. Each copy counts as a read of all registers, at one instant.
func schedule(r *run) {
	r.up(r.stormy())
	r.mayRefuse.Store(true)
	s, c := r.startStore(), r.steady("operator")
	const url = "s3://vault/audit"
	r.mustTool("project", "add", "/"+bucket)
	base := r.prepareLoad()
	for _, act := range []func(*client){base.contend, base.contend, base.observe, base.scribble, base.scan} {
		base.spawn(base.patient("bystander"), 60, act)
	}
	l := &load{run: r}
	l.files = append(l.keepBusy(), base.files...)
	added := r.now()
	c.withStore("P341", "replicate", "add", "/"+bucket, url, "--every", "10s", "--keep", "20")
	// A copy is newer than the last listing that lacked its predecessor, and older than the first that has it.
	lacked, seen := map[int]instant{}, map[int]instant{}
	l.spawn(r.client("lister"), 300, func(c *client) {
		if numbers, ok := c.listCopies(url); ok {
			for _, n := range numbers {
				if seen[n] == 0 {
					seen[n] = c.last.End
				}
			}
			lacked[slices.Max(append(numbers, 0))+1] = c.last.Start
		}
	})
	// The marks of changes must lead a diff to all that reading everything does.
	previous := ""
	l.spawn(r.client("differ"), 500, func(c *client) {
		name := fmt.Sprint("d", l.versions.Add(1))
		if _, err := c.command("snapshot", "create", "/"+bucket, name); err != nil {
			return
		} else if previous != "" {
			full, ok := c.diffOf("--full", "/"+bucket, previous, name)
			if marked, also := c.diffOf("/"+bucket, unless(r.plant, previous, name), name); ok && also {
				for _, d := range full {
					if op := c.last; !slices.Contains(marked, d) {
						was, then := c.describeIn(previous, d.Path)
						is, now := c.describeIn(name, d.Path)
						exception := ""
						if was == is && then < now && now-then <= second {
							exception = "X35"
						}
						c.expectDespite(exception, "P332 P334", false, "only the diff with --full has %v. It was %s, and is %s, with an mtime that is %v later", d, was, is, now-then, op)
					}
				}
				c.expect("P332 P334", true, "")
				c.tally("diffs")
			}
			c.command("snapshot", "delete", "/"+bucket, previous)
		}
		previous = name
	})
	r.storms()
	r.expect("P341", within(100*second, func() bool {
		time.Sleep(second)
		out, _ := c.command("replicate", "list")
		c.expect("P342", !strings.Contains(out, unless(r.plant, storeSecret, "vault")), "a listing shows the store's key", c.last)
		return strings.Contains(out, " ok")
	}), "the schedule does not catch up", c.last)
	c.succeeds("P341", "replicate", "remove", "/"+bucket, url)
	time.Sleep(2 * second)
	l.stop()
	base.finish("P2")
	r.expect("P342", system("grep -rl %s %s || true", storeSecret, r.logs) == "", "a log shows the store's key")
	var numbers []int
	within(20*second, func() (ok bool) { numbers, ok = c.listCopies(url); return ok })
	r.note("the schedule has made the copies %v", numbers)
	r.expect("P341", len(numbers) >= 2, "the schedule has made the copies %v", numbers)
	for _, n := range numbers {
		to, p := fmt.Sprint("back", n), picture{}
		c.withStore("P339", "restore", url, "/"+to, "--copy", fmt.Sprint(unless(r.plant, n, numbers[len(numbers)-1])))
		if e, err := c.lookup(r.root, to); err == nil && seen[n] != 0 && c.picture("P335", e.handle, "", p) {
			op := c.begin(fmt.Sprint("copy ", n, " was made"))
			op.Start, op.End, op.Outcome = max(added, lacked[n-1]), seen[n], acked
			l.judge("P335", op, p, true)
		}
	}
	s.mend() // so that only the damage can fail what follows
	undo := s.spoil("audit/", unless(r.plant, 64*KiB, 1<<40))
	out := c.fails("P338", "replicate", "verify", url)
	c.expect("P338", strings.Contains(out, "damaged"), "verify does not say that the copy is damaged", c.last)
	c.fails("P343", "restore", url, "/spoilt")
	c.expect("P340 P343", missing(errorOf(c.lookup(r.root, "spoilt"))), "a damaged copy was restored", c.last)
	c.succeeds("P344", "replicate", "run", "/"+bucket, url, "--full")
	c.succeeds("P344", "replicate", "verify", url)
	undo()
}
