package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// amidSqualls runs checks side by side, beside a light load, while one front-end after another fails.
func (r *run) amidSqualls(checks ...func(*client)) {
	l := r.lightLoad()
	var done atomic.Bool
	r.together(2, func(i int) {
		if i == 0 {
			defer done.Store(true)
			r.together(len(checks), func(i int) { checks[i](r.steady("checker")) })
		}
		for i == 1 && !done.Load() && os.Getenv("AUDIT_CALM") == "" {
			time.Sleep(r.between(2*second, 5*second))
			fail := pick(r, []func(string, ...*node) func(){r.kill, r.freeze})
			end := fail("one server", pick(r, r.oneServerEach()))
			lasting(r.between(0, 1500*time.Millisecond), fail("front-end", pick(r, r.frontends[1:])))
			end()
			r.awaitServing(r.frontends...)
		}
	})
	l.finish("P2")
}

func (r *run) lightLoad() *load {
	l := r.prepareLoad()
	for _, act := range []func(*client){l.contend, l.observe, l.scribble, l.scan, l.archive} {
		l.spawn(l.patient("bystander"), 150, act)
	}
	return l
}

// steady is a client that gets an answer to everything, over either protocol.
func (r *run) steady(name string) *client {
	c := r.client(name).failingOver(8*second, false)
	c.numbers = true
	return c
}

// project makes one. Its settings are left out if violations are to be planted.
func (c *client) project(name string, settings ...string) handle {
	h := must(c.mkdir(c.root, name))
	c.mustTool(append([]string{"project", "add", "/" + name}, unless(c.plant, settings, nil)...)...)
	return h
}

func unless[T any](planted bool, right, wrong T) T {
	if planted {
		return wrong
	}
	return right
}

func (c *client) succeeds(promise string, args ...string) string {
	out, err := c.command(args...)
	c.expect(promise, err == nil, "this should succeed", c.last)
	return out
}

func (c *client) fails(promise string, args ...string) string {
	out, err := c.command(args...)
	c.expect(promise, err != nil, "this should fail", c.last)
	return out
}

func (c *client) has(promise string, dir handle, path string, want []byte) {
	bad := c.holds(dir, path, want)
	c.expect(promise, bad == "", "%s", bad, c.last)
}

// sys makes one system call, and records it. Its caller judges the answer.
func (c *client) sys(p process, call Call) (r Result, err error) {
	op := c.begin(fmt.Sprintf("mount %s %.40s %s %.20s", call.Name, call.Path, call.To, call.Text))
	r, err = p.do(call)
	if op.End, op.Outcome = c.now(), acked; err != nil {
		op.Outcome, op.Answer = refused, err.Error()
	}
	return r, err
}

func (c *client) returns(promise string, p process, call Call, want error) Result {
	r, err := c.sys(p, call)
	c.expect(promise, err == want, "this should return %v", want, c.last)
	return r
}

type figures struct {
	Path, State             string
	Bytes, Files            int64
	Held_bytes, Trash_items int64
}

func (r *run) figures(project string) (f figures) {
	var all []figures
	out, _ := r.tool("project", "list", "--json")
	json.Unmarshal([]byte(out), &all)
	if i := slices.IndexFunc(all, func(f figures) bool { return f.Path == project }); i >= 0 {
		f = all[i]
	}
	return f
}

func (r *run) comesTo(promise, project string, limit time.Duration, bytes, files int64) {
	var f figures
	r.expect(promise, within(limit, func() bool {
		time.Sleep(second)
		f = r.figures(project)
		return f.Bytes == bytes && f.Files == files
	}), "the figures should be %d bytes and %d files, and are %+v", bytes, files, &f)
}

func (n *node) metrics() string {
	req := must(http.NewRequest("GET", "http://"+n.ip+":9002/metrics", nil))
	token := must(os.ReadFile(n.args[slices.Index(n.args, "--admin-token-file")+1]))
	req.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	resp, err := web.Do(req)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return string(text)
}

func snapshotStatements(r *run) {
	r.up(shape{})
	m := r.mountPath("mount", "")
	r.amidSqualls(func(c *client) { c.readingSnapshots(m.process()) }, (*client).snapshotSpace, (*client).manySnapshots,
		func(c *client) { c.largeClones(r.mountPath("unlocked", "").process()) }, func(c *client) { c.backups(m) })
}

func (c *client) readingSnapshots(p process) {
	top := c.project("past", "--trash", "1h")
	d, private := must(c.mkdir(top, "d")), must(c.mkdir(top, "private"))
	inner, shared := must(c.mkdir(private, "inner")), must(c.mkdir(top, "shared"))
	live := must(c.writeFile(d, "f", text("f")))
	must(c.writeFile(inner, "secret", text("secret")))
	must(c.writeFile(top, "outside", text("outside")))
	must(c.symlink(d, "near", "f"))
	must(c.symlink(d, "far", unless(c.plant, "../outside", "f")))
	insist(c.chmod(private, unless(c.plant, 0o700, 0o755)))
	c.mustTool("snapshot", "create", "/past", "a")
	insist(c.writeSync(live, 0, text("g")))
	c.mustTool("snapshot", "create", "/past", "b")

	at := unless(c.plant, ".snapshot/a/d", "d")
	old, oldDir := must(c.walk(top, at+"/f")), must(c.walk(top, at)).handle
	numbers := []uint64{old.fileID, must(c.getattr(live)).fileID, must(c.walk(top, ".snapshot/b/d/f")).fileID}
	c.expect("P128", len(slices.Compact(slices.Sorted(slices.Values(numbers)))) == 3, "a file's versions have the numbers %v", numbers)
	c.expect("P123", slices.Equal(names(sortedEntries(must(c.readdir(must(c.lookup(d, ".snapshot")).handle, 4096)))), []string{"a", "b"}), "the snapshots' names are wrong", c.last)
	c.lists("P123", "past/.snapshot/", "/", ".snapshot/a/", ".snapshot/b/")
	for _, err := range []error{errorOf(c.mkdir(d, ".snapshot")), errorOf(c.create(d, ".snapshot", unchecked)), c.link(live, d, ".snapshot"),
		c.rename(top, "outside", d, ".snapshot"), errorOf(c.symlink(d, ".snapshot", "x")), c.ask("PUT", "past/new/.snapshot/x", nil), c.ask("PUT", "past/new/.snapshot", nil)} {
		c.expect("P123", err != nil, "something took the name .snapshot", c.last)
	}
	c.expect("P144", strings.Contains(c.succeeds("P144", "snapshot", "diff", "/past", "a", "b", unless(c.plant, "--objects", "--json")), "d/near"), "a link does not change with its file", c.last)

	f, now := must(p.open("past/"+at+"/f", os.O_RDONLY)), must(p.open("past/d/f", os.O_RDWR))
	c.returns("P124", p, Call{Name: "share", FD: f.fd}, nil)
	c.returns("P124", p, Call{Name: "flock", FD: now.fd, Flags: syscall.LOCK_NB}, nil)
	c.expect("P124", f.lock("flock", syscall.LOCK_NB) != nil, "a snapshot's file can be locked exclusively")
	c.returns("P124", p, Call{Name: "setxattr", Path: "past/" + at + "/f", Text: "user.a"}, syscall.EROFS)
	c.returns("P124", p, Call{Name: "open", Path: "past/" + at + "/f", Flags: os.O_RDWR}, syscall.EROFS)
	c.wants("P124", c.writeSync(old.handle, 0, text("g")), "ROFS")
	c.wants("P124", c.truncate(old.handle, sceneSize), "ROFS")
	c.wants("P124", c.chmod(old.handle, 0o777), "ROFS")
	c.wants("P124", errorOf(c.create(oldDir, "x", guarded)), "ROFS")
	c.wants("P124", c.rename(oldDir, "x", d, "y"), "ROFS", "XDEV")
	c.wants("P124", c.link(old.handle, d, "z"), "ROFS", "XDEV")
	c.wants("P124", c.remove(oldDir, unless(c.plant, "f", "z")), "ROFS")
	for _, call := range [][2]string{{"PUT", "/x"}, {"DELETE", unless(c.plant, "/f", "/x")}, {"POST", "/x?uploads"}, {"DELETE", "/f?tagging"}} {
		c.wants("P124", c.ask(call[0], "past/"+at+call[1], nil), "403 AccessDenied")
	}

	insist(c.rename(private, "inner", shared, "inner"))
	insist(c.chmod(private, 0o777))
	user := c.steady("user").as(1000).with(c.newKey("user", 1000, "past=read"))
	c.has("P122", inner, ".snapshot/a/secret", text("secret"))
	user.wants("P126", errorOf(user.readFile(inner, ".snapshot/a/secret")), "ACCES")
	user.wants("P126", errorOf(user.readFile(top, ".snapshot/a/private/inner/secret")), "ACCES")
	user.wants("P126", user.ask("GET", "past/shared/inner/.snapshot/a/secret", nil), "403 AccessDenied")
	c.gets("P127", "past/d/.snapshot/a/near", text("f"))
	c.wants("P127", c.ask("GET", "past/d/.snapshot/a/far", nil), "404 NoSuchKey")
	guest := c.steady("guest").with(c.newKey("guest", 0, unless(c.plant, "past/shared/=read", "past=read")))
	guest.wants("P127 P219", guest.ask("GET", "past/shared/inner/.snapshot/a/secret", nil), "403 AccessDenied", "404 NoSuchKey")
	c.mustTool("export", "add", "/past/shared", "--network", guest.ip.String()+"/32", "--any-port", "--no-root-squash")
	time.Sleep(4 * second)
	its := must(guest.walk(must(guest.mount("/past/shared")), "inner")).handle
	guest.wants("P127", errorOf(guest.readFile(its, ".snapshot/a/secret")), "ACCES", "NOENT")
	below := must(guest.mkdir(its, "below"))
	insist(c.rename(shared, "inner", unless(c.plant, top, shared), "left"))
	time.Sleep(3500 * time.Millisecond)
	guest.wants("P244", errorOf(guest.lookup(its, "secret")), "STALE")
	guest.wants("P244", errorOf(guest.create(below, "x", guarded)), "STALE")

	c.fails("P137", "clone", "/past/outside", "/past/d/f", unless(c.plant, "--json", "--replace"))
	c.fails("P137", "clone", "--replace", "/past/d", "/past/shared")
	c.fails("P137", "clone", "--replace", "/past/outside", "/past/shared")
	c.has("P137", d, "f", text("g"))
	c.succeeds("P137", "clone", "--replace", "/past/.snapshot/a/d/f", "/past/d/f")
	c.has("P137", d, "f", text("f"))
	c.expect("P135", must(c.lookup(d, "f")).mtime == old.mtime, "a clone has another mtime than its source", c.last)
}

func (c *client) snapshotSpace() {
	above := must(c.mkdir(c.root, "above"))
	c.mustTool("project", "add", "/above/space")
	top := must(c.lookup(above, "space")).handle
	for i, name := range []string{"a", "b"} {
		must(c.writeFile(top, name, content(name, 0, (i+1)*MiB)))
	}
	for _, name := range []string{"a", "b"} {
		c.mustTool("snapshot", "create", "/above/space", name)
		if !c.plant {
			insist(c.remove(top, name))
		}
	}
	holds := func(want ...int64) {
		var list []struct{ Bytes int64 }
		c.expect("P130", within(30*second, func() bool {
			time.Sleep(second)
			out, _ := c.tool("snapshot", "list", "--json", "/above/space")
			json.Unmarshal([]byte(out), &list)
			return slices.EqualFunc(list, want, func(s struct{ Bytes int64 }, n int64) bool { return s.Bytes == n })
		}), "the snapshots hold %v, and should hold %v", &list, want)
	}
	holds(MiB, 2*MiB)
	c.mustTool("snapshot", "delete", "/above/space", "a")
	if holds(2 * MiB); c.plant {
		c.mustTool("snapshot", "delete", "/above/space", "b")
	}
	c.wants("P132", c.rename(above, "space", above, "renamed"))
	must(c.mkdir(above, "empty"))
	c.wants("P132", c.rename(above, "empty", above, "renamed"), "NOTEMPTY")
	c.wants("P132", c.rmdir(above, "renamed"), "NOTEMPTY")
	c.wants("P132", c.ask("DELETE", "above", nil), "409 BucketNotEmpty")
	c.fails("P132", "rm", "-r", "/above")
}

func (c *client) manySnapshots() {
	c.project("many")
	var made atomic.Int32
	deadline := time.Now().Add(70 * second)
	c.together(4, func(i int) {
		for n := 0; n < 64 && time.Now().Before(deadline); n++ {
			if _, err := c.tool("snapshot", "create", "/many", fmt.Sprint("s", i, "-", n)); err == nil {
				made.Add(1)
			}
		}
	})
	if c.note("%d snapshots of one project were made", made.Load()); made.Load() == 256 {
		c.fails("P132", "snapshot", "create", "/many", "one-more")
	}
}

func (c *client) largeClones(p process) {
	top := c.project("clones")
	size := int64(unless(c.plant, 257, 9) * MiB)
	h := must(c.create(top, "large", guarded))
	places := []int64{0, 4*MiB - 100, size/2 + 7, size - sceneSize}
	for _, at := range places {
		insist(c.writeSync(h, at, text(fmt.Sprint(at))))
	}
	time.Sleep(2 * second)
	var etags []string
	from := "large"
	for i := range 3 { // a copy of the bytes would have an MD5
		to := fmt.Sprint("copy", i)
		insist(c.ask("PUT", "clones/"+to, nil, "X-Amz-Copy-Source: /clones/"+from))
		from, etags = to, append(etags, must(c.s3("HEAD", "clones/"+to, nil)).etag())
	}
	c.expect("P138", strings.Contains(etags[0], "-") && etags[1] == etags[0] && etags[2] == etags[0], "the copies have the ETags %v", etags)
	source, target := must(p.open("clones/large", os.O_RDONLY)), must(p.open("clones/cp", os.O_WRONLY|os.O_CREATE))
	n := c.returns("P139", p, Call{Name: "copy_file_range", FD: source.fd, Flags: target.fd, Len: 1 << 30}, nil).FD
	insist(target.call("close"))
	source.call("close")
	var s struct{ Data struct{ Used int64 } }
	out, _ := c.tool("status", "--json")
	json.Unmarshal([]byte(out), &s)
	c.expect("P138 P139", int64(n) == size && s.Data.Used < size, "%d bytes were copied, and the cluster holds %d", n, s.Data.Used, c.last)
	insist(c.truncate(h, 0))
	for _, name := range []string{"copy0", "copy2", "cp"} {
		for _, at := range places {
			bad := c.holdsAt(must(c.lookup(top, name)).handle, at, text(fmt.Sprint(at)))
			c.expect("P134 P138 P139", bad == "", "%s", bad, c.last)
		}
	}
	insist(c.truncate(must(c.lookup(top, "copy1")).handle, 1))
	c.comesTo("P140", "/clones", 20*second, 4*size, 5)
	insist(c.truncate(must(c.lookup(top, "copy1")).handle, 0))
	c.comesTo("P140", "/clones", 20*second, 3*size, 5)

	// What was copied byte by byte counts at its new length once it is cut short.
	top = c.project("chain")
	must(c.writeFile(top, "0", content("chain", 0, MiB)))
	for i := range 5 {
		c.mustTool("clone", fmt.Sprint("/chain/", unless(c.plant, i, 0)), fmt.Sprint("/chain/", i+1))
	}
	for i := range 6 {
		c.has("P134 P141", top, fmt.Sprint(i), content("chain", 0, MiB))
		insist(c.truncate(must(c.lookup(top, fmt.Sprint(i))).handle, 1))
	}
	c.comesTo("P141", "/chain", 20*second, 4*MiB+2, 6)
}

// backups runs the recipes of the last release's backup.md, which is AUDIT_RECIPES. Users still have them in their scripts.
func (c *client) backups(m mount) {
	c.project("saved")
	page := string(must(os.ReadFile(os.Getenv("AUDIT_RECIPES"))))
	recipe := func(name string) string {
		return regexp.MustCompile("(?s)```sh " + name + "\n(.*?)```").FindStringSubmatch(page)[1]
	}
	run := func(script string, env ...string) (string, error) {
		cmd := exec.Command("timeout", "100", "bash", "-c", script)
		cmd.Env = append([]string{"PATH=" + c.file("bin") + ":" + os.Getenv("PATH"), "HOME=" + c.dir, "AWS_EC2_METADATA_DISABLED=true", "TOP=/saved", "CLUSTER=" + c.file("cluster.json"),
			"PROJECT=" + m.dir + "/saved", "BACKUP=" + c.file("tars"), "RESTORED=" + c.file("untarred"), "ENDPOINT=http://" + c.frontends[0].ip + ":" + s3Port,
			"AWS_ACCESS_KEY_ID=" + c.key.ID, "AWS_SECRET_ACCESS_KEY=" + c.key.Secret}, env...)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	system("cd %s; mkdir bin tars objects; ln -s %s bin/shoal", c.dir, c.shoal)
	last := ""
	for i, change := range []string{
		`mkdir -p d/e x; for n in a b d/c d/e/f x/y; do head -c 20000 /dev/urandom >$n; done; ln a hard; ln -s d/c soft`,
		`echo more >>d/c; mv d/e moved; rm b; mkdir b; echo in >b/in; rm -r x; echo file >x; chmod 600 a`,
		`touch -r a .when; echo same | dd of=a conv=notrunc status=none; touch -r .when a; rm -r b .when; echo back >b; mv moved d/e`} {
		system("cd %s/saved; %s", m.dir, change)
		next := fmt.Sprint("NEXT=v", i)
		if must(run(recipe("snapshot"), next)); c.plant && i == 2 {
			break
		}
		out, err := run(recipe("tar"), next)
		c.expect("P145", err == nil, "the recipe for tar fails: %s", out)
		out, err = run(recipe("rclone-remote")+recipe("rclone"), next, "LAST="+last, "BACKUP="+c.file("objects"))
		c.expect("P147", err == nil, "the recipe for rclone fails: %s", out)
		last = fmt.Sprint("v", i)
	}
	out, err := run(recipe("untar") + `diff -r --no-dereference "$RESTORED" "$PROJECT/.snapshot/v2"`)
	c.expect("P145", err == nil, "the restored tree differs: %s", out)
	out, err = run(`diff -r -x moved ~/objects "$PROJECT/.snapshot/v2" && ls ~/objects.replaced-*/x/y`)
	c.expect("P147 P148", err == nil, "the copied keys differ: %s", out)
	before := system("cksum %s/*.tar", c.file("tars"))
	_, err = run(recipe("tar"), "NEXT=v2")
	c.expect("P146", err != nil && before == system("cksum %s/*.tar", c.file("tars")), "a backup's name can be used twice")
}

func grantStatements(r *run) {
	r.up(shape{})
	r.amidSqualls((*client).prefixes, (*client).expiry, (*client).s3Details, (*client).lifecycles, (*client).lostRight, (*client).busyTimes)
}

func (c *client) prefixes() {
	top := c.project("parted")
	for _, key := range []string{"alice/f", "alice/old", "alicey/f", "bob/f", "bob/dir/f"} {
		insist(c.ask("PUT", "parted/"+key, text(key)))
	}
	dir := must(c.lookup(top, "alice")).handle
	for name, target := range map[string]string{"near": "f", "far": "../bob/f", "round": "../alice/f", "up": ".."} {
		must(c.symlink(dir, name, target))
	}
	must(c.symlink(top, "carol", "bob"))
	c.mustTool("snapshot", "create", "/parted", "a")
	insist(c.rename(must(c.lookup(top, "bob")).handle, "dir", dir, "dir"))
	key := c.newKey("alice", 0, unless(c.plant, "parted/alice/=read-write", "parted=read-write"), "parted/carol/=read")
	alice, nobody := c.steady("alice").with(key), c.steady("nobody").with(accessKey{})
	denied := func(promise, method, target string, headers ...string) {
		alice.wants(promise, alice.ask(method, "parted"+target, nil, headers...), "403 AccessDenied", "403")
	}
	alice.gets("P216", "parted/alice/f", text("alice/f"))
	nobody.gets("P216", key.presign("GET", "parted/alice/f", time.Now()), text("alice/f"))
	nobody.wants("P216", nobody.ask("GET", key.presign("GET", "parted/bob/f", time.Now()), nil), "403 AccessDenied")
	denied("P216", "PUT", "/alice/copy", "X-Amz-Copy-Source: /parted/bob/f")
	alice.gets("P218", "parted/alice/near", text("alice/f"))
	for _, key := range []string{"alice/far", "alice/round", "alice/up/bob/f", "carol/f", "alice/.snapshot/a/far"} {
		alice.wants("P218", alice.ask("GET", "parted/"+key, nil), "404 NoSuchKey", "403 AccessDenied")
		alice.wants("P218", alice.ask("PUT", "parted/alice/copy", nil, "X-Amz-Copy-Source: /parted/"+key), "404 NoSuchKey", "403 AccessDenied")
	}
	alice.lists("P217 P218", "parted/alice/", "", "alice/dir/f", "alice/f", "alice/near", "alice/old")
	for _, query := range []string{"?list-type=2", "?prefix=alice", "?prefix=bob/&versions", "?uploads"} {
		denied("P217", "GET", query)
	}
	batch := []byte("<Delete><Object><Key>bob/f</Key></Object><Object><Key>alice/old</Key></Object></Delete>")
	alice.ask("POST", "parted?delete", batch, contentMD5(batch))
	c.has("P217", top, "bob/f", text("bob/f"))
	c.has("P217", top, "alice/old", nil)
	alice.gets("P219", "parted/alice/.snapshot/a/old", text("alice/old"))
	denied("P219", "GET", "/.snapshot/a/bob/f")
	denied("P219", "GET", "/alice/dir/.snapshot/a/f")
	alice.wants("P220", alice.ask("HEAD", "parted", nil))
	alice.wants("P220", alice.ask("GET", "parted?location", nil))
	for _, call := range [][2]string{{"GET", "?lifecycle"}, {"GET", "?tagging"}, {"GET", "?versioning"}, {"GET", "?acl"}, {"DELETE", "?lifecycle"}, {"DELETE", ""}, {"PUT", ""}} {
		denied("P220", call[0], call[1])
	}
	for _, method := range []string{"GET", "HEAD", "PUT", "DELETE"} {
		denied("P216", method, "/alicey/f")
	}
	c.fails("P223", "key", "create", unless(c.plant, "alice", "other"), "--uid", "1", "--gid", "1", "--grant", "parted=read")
	c.expect("P223", system("grep -rlF -- %q %s/enc0 || true", key.Secret, c.dir) == "", "a secret lies on the drives in the clear")
}

func (c *client) expiry() {
	insist(c.ask("PUT", "brief", nil))
	key := c.newKey("intern", 0, "brief=read-write")
	each := func(promise string, codes ...string) {
		for _, fe := range c.frontends {
			intern := c.steady("intern").with(key).at(fe)
			intern.keyExpired = codes != nil
			intern.wants(promise, intern.ask("PUT", "brief/f", nil), codes...)
		}
	}
	for range 3 {
		each("P222")
		c.mustTool("key", "expire", "intern", unless(c.plant, "2s", "1h"))
		time.Sleep(2200 * time.Millisecond)
		each("P221 P222", "403 InvalidAccessKeyId")
		c.expect("P222", strings.Contains(c.mustTool("key", "list"), "intern"), "an expired key is not listed")
		c.mustTool("key", "expire", "intern", "none")
	}
	// A retry gets 503 in place of 403, but only for two minutes, and never succeeds.
	c.mustTool("key", "expire", "intern", unless(c.plant, "2s", "1h"))
	time.Sleep(2200 * time.Millisecond)
	var err error
	retrier := c.client("retrier").with(key).givingUp(8*second, false)
	within(130*second, func() bool {
		time.Sleep(second)
		err = retrier.ask("PUT", "brief/f", nil, "amz-sdk-invocation-id: 00000000-0000-4000-8000-000000000001", "amz-sdk-request: attempt=2; max=1000")
		return err != errNoAnswer && !busy(err) && !answered(err, "503 ServiceUnavailable")
	})
	retrier.wants("P221", err, "403 InvalidAccessKeyId")
}

// s3Details has no planted violations. The last release fails it.
func (c *client) s3Details() {
	insist(c.ask("PUT", "details", nil))
	top := must(c.lookup(c.root, "details")).handle
	insist(c.ask("PUT", "details/f", text("f")))
	for _, field := range []string{"If-Match: ", "If-None-Match: ", "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 GMT", "x-amz-write-offset-bytes: 8192", "x-amz-unheard-of: 1",
		"Content-Range: bytes 0-0/2", "x-amz-if-match-size: 1", "x-amz-expected-bucket-owner: 1"} {
		for _, method := range []string{"PUT", "DELETE"} {
			c.expect("P224", c.ask(method, "details/f", nil, field) != nil, "a field was ignored", c.last)
		}
	}
	c.wants("P226", c.ask("DELETE", "details/missing", nil, `If-Match: "0123456789abcdef0123456789abcdef"`), "404 NoSuchKey")

	h := must(c.writeFile(top, "large", content("large", 0, 9*MiB)))
	for i := range 30 {
		etag := must(c.s3("HEAD", "details/large", nil)).etag()
		if !c.plant {
			insist(c.writeSync(h, c.rng.Int64N(9*MiB-8), []byte("inside")))
		}
		c.wants("P225", c.ask("PUT", "details/copy", nil, "X-Amz-Copy-Source: /details/large", "X-Amz-Copy-Source-If-Match: "+etag), "412 PreconditionFailed")
		if !c.wants("P225", c.ask([]string{"PUT", "DELETE"}[i%2], "details/large", nil, "If-Match: "+etag), "412 PreconditionFailed") {
			break
		}
	}

	target, _, err := c.uploadParts("details/parts")
	insist(err)
	list := "<CompleteMultipartUpload>"
	for n, size := range []int{5 * MiB, 100} {
		list += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", 3+4*n, must(c.s3("PUT", fmt.Sprint(target, "&partNumber=", 3+4*n), content("part", 0, size))).etag())
	}
	insist(c.ask("POST", target, []byte(list+"</CompleteMultipartUpload>")))
	c.gets("P227", "details/parts?partNumber=2", content("part", 0, 100))
	insist(c.truncate(must(c.create(top, "huge", guarded)), unless[int64](c.plant, 5<<30+1, 5)))
	c.wants("P227", c.ask("PUT", "details/copy", nil, "X-Amz-Copy-Source: /details/huge"), "400 EntityTooLarge", "400 InvalidRequest")

	insist(c.ask("PUT", "details/a b", text("space")))
	insist(c.ask("PUT", "details/a+b", text("plus")))
	insist(c.ask("PUT", "details/copy", nil, "X-Amz-Copy-Source: /details/"+unless(c.plant, "a+b", "a%2Bb")))
	c.gets("P228", "details/copy", text("space"))
	nobody := c.steady("nobody").with(accessKey{})
	nobody.wants("P229", nobody.ask("GET", strings.Replace(c.key.presign("GET", "details/copy", time.Now()), "Expires=60", unless(c.plant, "Expires=604801", "Expires=60"), 1), nil), "400 AuthorizationQueryParametersError")
	for _, host := range []string{unless(c.plant, "details.example", "none.example"), "x.localhost"} {
		c.wants("P230", c.ask("GET", "details/copy", nil, "Host: "+host), "400 InvalidRequest")
	}
	c.ask("PUT", "shoal", nil) // which begins the host's name
	for _, fe := range c.frontends {
		c.steady("checker").at(fe).gets("P231", "details/copy", text("space"), "Host: "+unless(c.plant, "", "shoal.")+s3Host)
	}
	c.rmdir(c.root, "shoal")

	hollow := must(c.mkdir(must(c.mkdir(must(c.mkdir(top, "tree")), "hollow")), "deeper"))
	must(c.symlink(hollow, "broken", unless(c.plant, "nowhere", "../../full/f")))
	insist(c.ask("PUT", "details/tree/full/f", text("f")))
	c.lists("P232", "details/tree/", "/", "tree/full/")

	insist(c.ask("PUT", "links", nil))
	links := must(c.lookup(c.root, "links")).handle
	for i := range 40 {
		must(c.symlink(links, fmt.Sprint("l", i), "nowhere"))
	}
	if !c.plant {
		must(c.create(links, "z", guarded))
	}
	c.wants("P233", c.ask("DELETE", "links", nil), "409 BucketNotEmpty")
	left, _ := c.readdir(links, 32*KiB)
	c.expect("P233", len(left) == 41, "a refused DeleteBucket has left %d of 41 names", len(left))
	c.remove(links, "z")
	c.ask("DELETE", "links", nil)
	c.wants("P233", errorOf(c.lookup(c.root, "links")), "NOENT")

	if !c.plant {
		insist(c.link(must(c.lookup(top, "copy")).handle, top, "second"))
	}
	c.wants("P234", c.ask("PUT", "details/copy?tagging", tagging("v"), contentMD5(tagging("v"))), "409 KeyIsLinked")
	before := must(c.s3("HEAD", "details/tree/full/f", nil)).Header.Get("Last-Modified")
	time.Sleep(2 * second)
	to := unless(c.plant, "moved", "tree")
	insist(c.rename(top, "tree", top, to))
	c.expect("P235", must(c.s3("HEAD", "details/"+to+"/full/f", nil)).Header.Get("Last-Modified") != before, "Last-Modified misses the rename of a directory", c.last)

	other := c.steady("other").with(c.newKey("stranger", unless(c.plant, 1002, 0), "details=read-write"))
	other.wants("P236", other.ask("PUT", "details?tagging", tagging("v"), contentMD5(tagging("v"))), "403 AccessDenied")
	other.wants("P236", other.ask("DELETE", "details?lifecycle", nil), "403 AccessDenied")
	c.uploadParts("details/unfinished")
	c.expect("P236", !strings.Contains(string(must(other.get("details?uploads"))), "unfinished"), "a user is shown another's upload", other.last)
	if c.plant {
		c.mustTool("key", "grant", "anonymous", "details=read")
	}
	c.wants("P237", c.ask("PUT", "details/public", nil, "x-amz-acl: public-read"), "403 AccessDenied")
	nobody.wants("P237", nobody.ask("GET", "details/copy", nil), "403 AccessDenied")
}

func (c *client) lifecycles() {
	user := c.steady("user").with(c.newKey("expirer", unless(c.plant, 1003, 0), "expiring=read-write"))
	user.ask("PUT", "expiring", nil)
	c.mustTool("project", "add", "/expiring")
	top := must(c.lookup(c.root, "expiring")).handle
	roots := must(c.mkdir(top, "roots"))
	must(c.writeFile(roots, "f", text("f")))
	insist(c.chmod(roots, 0o755))
	insist(user.ask("PUT", "expiring/z", text("z")))
	c.mustTool("snapshot", "create", "/expiring", "a")
	rules := []byte(`<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>`)
	insist(user.ask("PUT", "expiring?lifecycle", rules, contentMD5(rules)))
	c.expect("P73", within(60*second, func() bool { return c.holds(top, "z", nil) == "" }), "nothing has expired", c.last)
	time.Sleep(second)
	c.has("P238", roots, "f", text("f"))
	if c.has("P121", top, ".snapshot/a/z", text("z")); !c.plant {
		insist(user.ask("DELETE", "expiring?lifecycle", nil))
	}
	insist(user.ask("PUT", "expiring/later", text("later")))
	time.Sleep(1200 * time.Millisecond)
	r, _ := user.s3("HEAD", "expiring/later", nil)
	c.expect("P239", r.Header.Get("x-amz-expiration") == "", "x-amz-expiration is of rules that have gone", user.last)
	time.Sleep(16 * second)
	c.has("P239", top, "later", text("later"))
}

// lostRight repeats a call that has taken effect, once its sender may no longer make it.
func (c *client) lostRight() {
	dir, user := must(c.mkdir(c.top, "lost-right")), c.steady("user").as(1000)
	must(user.create(dir, "f", guarded))
	insist(user.remove(dir, "f"))
	insist(c.chmod(dir, 0o700))
	user.xid -= unless[uint32](c.plant, 1, 0)
	user.wants("P241", user.remove(dir, "f"))
}

func (c *client) busyTimes() {
	h := must(c.writeFile(c.top, "overwritten", make([]byte, 6*MiB)))
	for range 4 {
		c.together(3, func(i int) {
			w := c.steady("overwriter")
			for range 30 {
				insist(w.writeSync(h, int64(i)*2*MiB+MiB, text("x")))
			}
		})
		time.Sleep(1300 * time.Millisecond)
		before := must(c.getattr(h))
		if time.Sleep(second); c.plant {
			c.writeSync(h, 0, text("x"))
		}
		c.expect("P245", before == must(c.getattr(h)), "a file's times move over a second after its last write", c.last)
	}
}

func quotaStatements(r *run) {
	r.up(shape{})
	l, m := r.lightLoad(), r.mountPath("mount", "")
	checks := []func(*client){(*client).heldLimit, func(c *client) { c.usage(m.process()) }, (*client).interruptedAdd, (*client).restores, (*client).interruptedRestore, (*client).savedAfterRemoval,
		func(c *client) { c.limits(m.process()) }}
	r.together(len(checks), func(i int) { checks[i](r.steady("checker")) })
	l.finish("P199")
}

func (c *client) heldLimit() {
	top := c.project("holder", "--quota", "4MiB", "--trash", "1h")
	h := must(c.writeFile(top, "small", text("small")))
	writes := func(promise string, want bool) {
		for _, fe := range c.frontends {
			c.expect(promise, within(12*second, func() bool { return (c.at(fe).writeSync(h, 0, text("small")) == nil) == want }), "an overwrite should succeed: %v", want, c.last)
		}
		c.at(nil)
	}
	fill := func(between func(i int)) {
		for i := range 2 {
			insist(c.ask("PUT", fmt.Sprint("holder/f", i), make([]byte, 2*MiB+1)))
			between(i)
			insist(c.ask("DELETE", fmt.Sprint("holder/f", i), nil))
		}
		writes("P191", false)
	}
	must(c.writeFile(top, "spare", text("spare")))
	fill(func(int) {})
	c.wants("P191", c.ask("PUT", "holder/more", nil), "403 QuotaExceeded")
	out, _ := c.tool("status")
	c.expect("P194", strings.Contains(out, "PROJECT_HOLDS_TOO_MUCH") && strings.Contains(out, "trash empty") && strings.Contains(c.mustTool("project", "list"), "holds too much"), "status says: %.300s", out)
	c.wants("P192", c.remove(top, "spare"))
	c.succeeds("P192", "trash", "restore", "/holder/spare")
	c.has("P192", top, "spare", text("spare"))
	c.wants("P192", c.ask("PUT", bucket+"/elsewhere", nil))
	c.mustTool("project", "add", "/holder", "--held-limit", "1GiB")
	writes("P193", true)
	c.mustTool("project", "add", "/holder", "--held-limit", "quota", "--quota", "4MiB")
	c.tool("trash", "empty", "/holder")
	c.mustTool("project", "add", "/holder", "--trash", "none")
	writes("P193", true)
	fill(func(i int) { c.mustTool("snapshot", "create", "/holder", fmt.Sprint("s", i)) })
	if !c.plant {
		c.mustTool("snapshot", "delete", "/holder", "s0")
	}
	writes("P193", true)
}

func (c *client) usage(p process) {
	top := c.project("counted", "--quota", "1GiB")
	h := must(c.create(top, "sparse", guarded))
	insist(c.truncate(h, 100*MiB))
	insist(c.link(h, top, "second"))
	c.uploadParts("counted/upload", make([]byte, unless(c.plant, MiB, 1)))
	c.comesTo("P196", "/counted", 8*second, 101*MiB, 1)
	time.Sleep(3 * second)
	s := c.returns("P198", p, Call{Name: "statfs", Path: "counted"}, nil).Stat
	c.expect("P198", s.Size == 1024*MiB && s.Blocks == 923*MiB, "df shows %d of %d bytes free", s.Blocks, s.Size)
	c.expect("P198", within(20*second, func() bool {
		return slices.ContainsFunc(c.frontends, func(fe *node) bool { return strings.Contains(fe.metrics(), "shoal_project_held_limit_bytes") })
	}), "no front-end has a project's metrics")
	insist(p.try(Call{Name: "setxattr", Path: "counted/sparse", Text: "user.a", Data: make([]byte, 50000)}))
	c.expect("P170 P196", within(8*second, func() bool { return c.figures("/counted").Bytes >= 101*MiB+50000 }), "attributes do not count")

	f := must(p.open("counted/allocated", os.O_WRONLY|os.O_CREATE))
	c.returns("P178", p, Call{Name: "fallocate", FD: f.fd, Len: MiB, Flags: 1}, syscall.EOPNOTSUPP)
	insist(c.truncate(h, 1024*MiB))
	time.Sleep(7 * second)
	c.returns("P178", p, Call{Name: "fallocate", FD: f.fd, Len: MiB}, syscall.EDQUOT)
	c.returns("P178", p, Call{Name: "fallocate", FD: must(p.open(bucket+"/allocated", os.O_WRONLY|os.O_CREATE)).fd, Len: 1 << 40}, syscall.ENOSPC)

	top, grown := c.project("leaping", "--quota", "1GiB"), 0
	c.at(c.frontends[0]).givingUp(8*second, false)
	for i, began := 0, time.Now(); i < 8 && time.Since(began) < 2*second; i++ {
		if h, err := c.create(unless(c.plant, top, c.top), fmt.Sprint("f", i), guarded); err == nil && c.truncate(h, 1<<49+1<<48) == nil {
			grown++
		}
	}
	c.expect("P197", grown <= 3, "%d files grew by three quarters of a PiB each in 2 s", grown)
}

func (c *client) fillDirectory(dir handle, n int) {
	c.together(8, func(i int) {
		c := c.steady("maker")
		for ; i < n; i += 8 {
			must(c.create(dir, fmt.Sprint("f", i), guarded))
		}
	})
}

func (c *client) interruptedAdd() {
	top := must(c.mkdir(c.root, "adopted"))
	c.fillDirectory(top, 1500)
	must(c.writeFile(top, "large", make([]byte, 2*MiB)))
	for after := 100 * time.Millisecond; c.figures("/adopted").Path == ""; after += 100 * time.Millisecond {
		c.harassed(syscall.SIGKILL, after, "project", "add", "/adopted", "--quota", unless(c.plant, "1MiB", "none"), "--trash", unless(c.plant, "1h", "none"))
	}
	c.note("after `project add` was killed, the project's state was %q", c.figures("/adopted").State)
	insist(c.remove(top, "f999"))
	c.expect("P201", within(60*second, func() bool { time.Sleep(second); return c.figures("/adopted").State != "counting" }), "the count does not go on")
	c.succeeds("P200", "trash", "restore", "/adopted/f999")
	c.comesTo("P201", "/adopted", 12*second, 2*MiB, 1501)
	time.Sleep(2 * second)
	c.wants("P200", errorOf(c.create(top, "more", guarded)), "DQUOT")

	top = must(c.mkdir(c.root, "at-once"))
	must(c.writeFile(top, "large", make([]byte, 2*MiB)))
	c.mustTool("project", "add", "/at-once", "--quota", "1MiB")
	for _, fe := range c.frontends {
		c.wants("P200", errorOf(c.at(fe).create(top, fe.name, guarded)), "DQUOT")
	}
}

func (c *client) restores() {
	top := c.project("restored", "--trash", "1h")
	c.mustTool("project", "add", "/restored", "--trash", "1h")
	dir := must(c.mkdir(top, "d"))
	insist(c.chmod(dir, unless(c.plant, 0o700, 0o777)))
	must(c.writeFile(dir, "secret", text("secret")))
	insist(c.remove(dir, "secret"))
	insist(c.rmdir(top, "d"))
	must(c.mkdir(top, "d"))
	c.command("trash", "restore", "/restored/d/secret")
	c.has("P206", top, "d/secret", nil)

	dir = must(c.mkdir(top, "e"))
	for _, name := range []string{"a", "b"} {
		must(c.writeFile(dir, name, text("old")))
		insist(c.remove(dir, name))
	}
	must(c.writeFile(dir, "a", text("new")))
	c.command("trash", "restore", "/restored/e", unless(c.plant, "--json", "--replace"))
	c.has("P205", dir, "a", text("new"))
	c.has("P205", dir, "b", text("old"))

	other := c.project("other")
	insist(c.link(must(c.writeFile(top, "first", text("linked"))), top, "second"))
	insist(c.remove(top, "second"))
	if c.rename(top, "first", unless(c.plant, other, dir), "first") == nil {
		c.fails("P207", "trash", "restore", "/restored/second")
	}
	c.mustTool("project", "add", "/restored", "--trash", unless(c.plant, "1s", "1h"))
	c.expect("P204", within(40*second, func() bool {
		time.Sleep(second)
		out, _ := c.tool("trash", "list", "/restored", "--json")
		return !strings.Contains(out, `"path"`)
	}), "a shorter trash does not apply to what is there")
}

func (c *client) interruptedRestore() {
	const n = 1200
	top := c.project("resumed")
	c.mustTool("project", "add", "/resumed", "--trash", "1h")
	dir := must(c.mkdir(top, "d"))
	c.fillDirectory(dir, n)
	c.together(8, func(i int) {
		for c := c.steady("remover"); i < n; i += 8 {
			insist(c.remove(dir, fmt.Sprint("f", i)))
		}
	})
	count := func() int { return len(must(c.readdir(dir, 64*KiB))) }
	for after := 150 * time.Millisecond; count() == 0; after += 60 * time.Millisecond {
		c.harassed(syscall.SIGKILL, after, "trash", "restore", "/resumed/d", "--since", "1h")
	}
	if count() == n {
		c.note("a restore could not be interrupted")
		return
	}
	must(c.create(dir, "later", guarded))
	insist(c.remove(dir, "later"))
	c.fails("P209", "trash", "restore", "/resumed/d", "--since", "1h", unless(c.plant, "--json", "--afresh"))
	c.mustTool("project", "add", "/resumed", "--trash", "1s")
	time.Sleep(20 * second)
	c.succeeds("P208", "trash", "restore", "/resumed/d", "--since", "1h", "--resume")
	c.expect("P208", count() == n, "%d files of %d have come back", count(), n)
}

// savedAfterRemoval saves files in a tree while that is moved into .trash.
func (c *client) savedAfterRemoval() {
	top := c.project("removed")
	trash := must(c.lookup(top, ".trash")).handle
	type saved struct {
		handle
		op *Op
	}
	late := make([][]saved, 4)
	for round := range 8 {
		name := fmt.Sprint("t", round)
		tree := must(c.mkdir(top, name))
		var files []handle
		for i := range late {
			files = append(files, must(c.writeFile(must(c.mkdir(tree, fmt.Sprint(i))), "f", text("old"))))
		}
		insist(c.rename(top, name, trash, name))
		c.together(len(late), func(i int) {
			if w := c.steady("latecomer"); c.plant || w.writeSync(files[i], 0, text("new")) == nil {
				late[i] = append(late[i], saved{files[i], w.last})
			}
		})
	}
	time.Sleep(15 * second)
	for _, s := range slices.Concat(late...) {
		bad := c.holdsAt(s.handle, 0, text("new"))
		c.expect("P202", bad == "", "a file that was saved after its tree's removal is lost: %s", bad, s.op, c.last)
	}
}

func (c *client) limits(p process) {
	top := c.project("limited", "--operations", "20", "--bandwidth", "512KiB")
	h := must(c.writeFile(top, "f", make([]byte, 128*KiB)))
	f := must(p.open("limited/f", os.O_RDWR))
	rate := func(request func(*client) error, meanwhile func()) float64 {
		var n atomic.Int64
		began := time.Now()
		c.together(25, func(i int) {
			if i == 0 {
				time.Sleep(8 * second)
				meanwhile()
			}
			for w := c.client("limited").at(c.frontends[i%3]); i > 0 && time.Since(began) < 20*second; {
				if w.wants("P211", request(w)); time.Since(began) > 10*second && time.Since(began) < 20*second {
					n.Add(1)
				}
				time.Sleep(unless(c.plant, 0, 200*time.Millisecond))
			}
		})
		return float64(n.Load()) / 10
	}
	calls := rate(func(w *client) error {
		if w.rng.IntN(2) == 0 {
			return w.ask("HEAD", "limited/f", nil)
		}
		return errorOf(w.getattr(h))
	}, func() {})
	c.expect("P210 P212", calls > 12 && calls < 28, "with a limit of 20, %v requests a second are served", calls)
	reads := rate(func(w *client) error { _, _, err := w.read(h, 0, 128*KiB); return err }, func() {
		c.returns("P213", p, Call{Name: "flock", FD: f.fd}, nil)
		c.expect("P213", took(c.last) < 2*second, "a lock is held back by a limit", c.last)
	})
	c.expect("P210", reads > 2.4 && reads < 5.6, "with a limit of 4, %v reads a second are served", reads)
}
