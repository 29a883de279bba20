package stale

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/nfsclient"
	"shoal/test/stack"
)

// A fact is one thing that clients can see, such as the mode at a path, or one
// block of the bytes there.
type fact struct{ path, aspect string }

// facts are all that clients can see. What does not exist has the value "".
type facts map[fact]string

// differences lists the facts on which f and g disagree.
func (f facts) differences(g facts) map[fact]bool {
	differ := map[fact]bool{}
	for _, either := range []facts{f, g} {
		for key := range either {
			if f[key] != g[key] {
				differ[key] = true
			}
		}
	}
	return differ
}

// byTheClock stands for any time that a front-end took from its clock, since those
// differ from run to run. The times that users set are all long before clockStart.
const (
	byTheClock = "the clock's"
	clockStart = fs.Time(time.Hour)
)

// An outcome is how a run ended.
type outcome struct {
	facts facts
	// touched has the paths whose mtime is no earlier than the newer change.
	touched map[string]bool
	// acked says which requests of the newer change were acked, as in "+-".
	acked string
	// heldAnswer is the answer to the held request, or to its retry.
	heldAnswer error
	// changed has the facts that the newer change altered. Only references know it.
	changed map[fact]bool
	// firstCopyWasIdle says that a resent call had changed nothing the first time.
	firstCopyWasIdle bool
}

// observe reads everything through f. since is when the newer change was sent.
func (w *world) observe(f *frontend, since fs.Time) outcome {
	o := outcome{facts: facts{}, touched: map[string]bool{}}
	w.walk(f, fs.Root, "", func(path string, attr fs.Attr) {
		note := func(aspect string, value any) { o.facts[fact{path, aspect}] = fmt.Sprint(value) }
		note("inode", fmt.Sprintf("%s of kind %d", cmp.Or(w.originals[attr.Ino], "new"), attr.Kind))
		note("mode", fmt.Sprintf("%o", attr.Mode))
		note("group", attr.GID)
		note("atime", describeTime(attr.Atime))
		note("mtime", describeTime(attr.Mtime))
		if value, err := f.GetXattr(w.Context(), fs.Caller{}, attr.Ino, xattrName); !errors.Is(err, fs.ErrNoXattr) {
			w.Must(err)
			note("attribute", fmt.Sprintf("%q", slices.Compact(value)))
		}
		if attr.Mtime >= since {
			o.touched[path] = true
		}
		inBucket, key, _ := strings.Cut(path, "/")
		switch attr.Kind {
		case fs.Regular:
			note("size", attr.Size)
			data := make([]byte, attr.Size)
			_, _, err := f.Read(w.Context(), fs.Caller{}, attr.Ino, 0, data)
			w.Must(err)
			for i := 0; i*w.unit < len(data); i++ {
				block := data[i*w.unit : min((i+1)*w.unit, len(data))]
				note(fmt.Sprint("block ", i), fmt.Sprintf("%q", slices.Compact(block)))
			}
		case fs.Directory:
			if key == "" {
				w.observeUploads(f, inBucket, o.facts)
				rules, err := f.Setting(w.Context(), fs.Caller{}, inBucket, fs.Lifecycle)
				w.Must(err)
				note("lifecycle", fmt.Sprintf("%q", rules))
				tags, err := f.Setting(w.Context(), fs.Caller{}, inBucket, fs.BucketTags)
				w.Must(err)
				note("tags", fmt.Sprintf("%q", tags))
				return
			}
			key += "/"
		default:
			return
		}
		object, err := f.Head(w.Context(), fs.Caller{}, inBucket, key)
		if !errors.Is(err, fs.ErrNotFound) {
			w.Must(err)
			note("metadata", fmt.Sprintf("%q", object.Meta))
			note("tag", w.describeTag(object.Tag, object.Size))
		}
	})
	return o
}

// observeUploads leaves out those that the held request started. Every copy of
// that request makes a new one, and nobody has learned its id.
func (w *world) observeUploads(f *frontend, bucket string, into facts) {
	var uploads []fs.Upload
	w.Must(f.Uploads(w.Context(), fs.Caller{}, bucket, nil, func(u fs.Upload) { uploads = append(uploads, u) }))
	for _, listed := range uploads {
		upload, err := f.Upload(w.Context(), fs.Caller{}, bucket, listed.Key, listed.ID)
		w.Must(err)
		if strings.Contains(string(upload.Meta), heldUser.name) {
			continue
		}
		path := bucket + "/" + upload.Key + "?original upload"
		if strings.Contains(string(upload.Meta), newerUser.name) {
			path = bucket + "/" + upload.Key + "?newer upload"
		}
		into[fact{path, "state"}] = "in progress"
		parts, err := f.Parts(w.Context(), fs.Caller{}, bucket, upload.Key, upload.ID)
		w.Must(err)
		for _, part := range parts {
			into[fact{path, fmt.Sprint("part ", part.Number)}] = w.describeTag(part.Tag, part.Size)
		}
	}
}

// describeTag gives only the size where copies are cloned, since their tags are random.
func (w *world) describeTag(tag []byte, size int64) string {
	if w.clones && len(tag) > 0 {
		return fmt.Sprintf("for %d bytes", size)
	}
	return fmt.Sprintf("%x", tag)
}

func describeTime(t fs.Time) string {
	if t > clockStart {
		return byTheClock
	}
	return fmt.Sprint(t.Std().Unix())
}

// clockError is more than the clocks of two front-ends differ by.
const clockError = 20 * time.Millisecond

func (f *frontend) justBeforeNow() fs.Time {
	return fs.Time(f.Session.Now().Add(-clockError).UnixNano())
}

// A sender sends a change as a real client does. It looks its handles up early if
// it can, and again if they are missing or have gone stale.
type sender struct {
	*client
	change
	// prepared has a request for each step, or nil if its handles were missing.
	prepared []request
	// deferred is set if a request got JUKEBOX or 503, and was sent again.
	deferred bool
}

func (w *world) newSender(c change, f *frontend) *sender {
	s := &sender{client: w.newClient(newerUser, f), change: c, prepared: make([]request, len(c.steps))}
	s.findHandles()
	return s
}

// findHandles looks up those that are still missing.
func (s *sender) findHandles() {
	for i, k := range s.steps {
		if s.prepared[i] != nil {
			continue
		}
		if r, err := s.prepare(k); err == nil {
			s.prepared[i] = r
		}
	}
}

// send sends each request until one is refused, and calls answered after each.
// It returns a "+" for each ack, and a "-" for the refusal.
func (s *sender) send(answered func()) (acked string) {
	for i, k := range s.steps {
		r := s.prepared[i]
		var err error
		if r == nil {
			r, err = s.prepare(k)
		}
		if err == nil {
			err = s.insist(r)
		}
		if errors.Is(err, nfsclient.ErrStale) {
			err = s.do(k)
		}
		answered()
		if err != nil {
			if !isRefusal(err) {
				s.Errorf("the newer change got %v", err)
			}
			return acked + "-"
		}
		acked += "+"
	}
	return acked
}

func (s *sender) insist(r request) error {
	err := r(s.via)
	if isDeferral(err) {
		s.deferred = true
		err = r(s.via)
	}
	return err
}

// An order is a way to run requests one at a time, with nothing held up.
type order struct {
	// halfway is run first, as the held request's user.
	halfway []kind
	// newerHalfway is run before even that, as the newer change's user.
	newerHalfway []kind
	// The held request is sent before the newer change, after it, or not at all.
	heldBefore, heldAfter bool
}

// A pair is a held request and a newer change, in a scene.
type pair struct {
	scene *scene
	held  kind
	newer change
}

// errUnsendable is the answer to a held request for a file that the scene lacks.
var errUnsendable = errors.New("the request has no handle")

// reference runs a pair in some order, on one front-end of a new cluster.
func (p pair) reference(t *testing.T, in order) (o outcome) {
	stack.Run(t, clustertest.Options{Enclosures: 3, Instant: true}, func(sw *stack.World) {
		f := startFrontend(sw)
		p.scene.equip(f)
		w := newWorld(sw, f)
		w.build(p.scene, f)
		time.Sleep(longWait)
		holder := w.newClient(heldUser, f)
		var held request
		if in.heldBefore || in.heldAfter {
			var err error
			if held, err = holder.prepare(p.held); err != nil {
				o.heldAnswer = errUnsendable
				return
			}
		}
		newer := w.newSender(p.newer, f)
		for _, k := range in.newerHalfway {
			_ = newer.do(k)
		}
		for _, k := range in.halfway {
			_ = holder.do(k) // it is refused in the scenes in which the request has no such step
		}
		var heldAnswer error
		if in.heldBefore {
			heldAnswer = held(holder.via)
		}
		time.Sleep(2 * clockError)

		newer.findHandles()
		since := f.justBeforeNow()
		changed := map[fact]bool{}
		var acked string
		if in.heldAfter {
			acked = newer.send(func() {})
			heldAnswer = held(holder.via)
			o = w.observe(f, since)
		} else {
			o = w.observe(f, since)
			acked = newer.send(func() {
				before := o.facts
				o = w.observe(f, since)
				maps.Copy(changed, before.differences(o.facts))
			})
		}
		if heldAnswer != nil && !isRefusal(heldAnswer) {
			w.Fatalf("%s, with nothing held up: %v", p.held.name, heldAnswer)
		}
		o.acked, o.heldAnswer, o.changed = acked, heldAnswer, changed
	})
	return o
}

// An oracle judges the trials of a pair by its references.
//
// The newer change sets a fact if it alters it, whether it runs alone or after the
// held request. So a DELETE sets its key to nothing, even where the key is absent.
// In a trial, all that it sets must end up as in a reference in which the held
// request came first, or got half-way, or never came. The held request may also
// come last, if its client gave it up, but then it may alter only other facts.
type oracle struct {
	pair
	t                          *testing.T
	alone, heldFirst, heldLast outcome
}

// conflicts reports whether it matters which of the two comes first.
func (o *oracle) conflicts() bool {
	return o.heldFirst.acked != o.heldLast.acked ||
		(o.heldFirst.heldAnswer == nil) != (o.heldLast.heldAnswer == nil) ||
		!maps.Equal(o.heldFirst.facts, o.heldLast.facts)
}

// judge returns what is wrong with the outcome of a trial, or nil.
func (o *oracle) judge(f fate, got outcome) error {
	if got.firstCopyWasIdle && got.acked == o.heldLast.acked && maps.Equal(got.facts, o.heldLast.facts) {
		return nil // the call has taken effect once, at its second copy
	}
	references := []outcome{o.heldFirst}
	var late []outcome
	if f == givenUp {
		references = append(references, o.alone)
		late = append(late, o.heldLast)
	}
	err := o.judgeBy(references, late, got)
	if err == nil || (f == givenUp && o.hasOnlyImpliedTheDirectoryAgain(got)) {
		return nil
	}
	// More references only allow more, so these are made only if they are needed.
	for _, halfway := range o.held.halfways {
		references = append(references, o.reference(o.t, order{halfway: halfway, heldBefore: f != givenUp}))
		if f == givenUp {
			late = append(late, o.reference(o.t, order{halfway: halfway, heldAfter: true}))
		}
	}
	// A newer change that was refused leaves the held request free to finish,
	// unless its retry has been answered.
	if got.acked == "-" && f == givenUp {
		late = append(late, pair{o.scene, o.held, change{}}.reference(o.t, order{heldBefore: true}))
	}
	// Two completions of one upload make one object, and both are acked. The newer may
	// have made the directory before the held one made the object.
	if o.held.completes && o.newer.steps[0].completes && f == givenUp {
		references = append(references, o.reference(o.t, order{newerHalfway: impliedDirectory, heldBefore: true}))
	}
	// A copy is a read and then a PUT, and the held request may fall between the two.
	if to := o.newer.steps[0].copiesTo; to != "" && f == givenUp {
		asPut := pair{o.scene, o.held, change{steps: []kind{put(to)}}}
		late = append(late, asPut.reference(o.t, order{heldBefore: true}))
	}
	return o.judgeBy(references, late, got)
}

// judgeBy takes references in which the newer change comes last, and late ones,
// which can explain only the facts that it did not set.
func (o *oracle) judgeBy(references, late []outcome, got outcome) error {
	var fewest []string
	for _, want := range references {
		if want.acked != got.acked {
			continue
		}
		undone := o.undone(want, got)
		if len(undone) == 0 {
			return judgeTheRest(references, late, got)
		}
		if fewest == nil || len(undone) < len(fewest) {
			fewest = undone
		}
	}
	if fewest == nil {
		return fmt.Errorf("WRONG ANSWER: the newer change got %q, which no allowed order gives", got.acked)
	}
	return fmt.Errorf("UNDONE: %s", summarize(fewest))
}

// undone lists what the newer change set, and got does not have as want does.
func (o *oracle) undone(want, got outcome) (undone []string) {
	if !strings.Contains(got.acked, "+") {
		return nil
	}
	for key := range want.facts.differences(got.facts) {
		if want.changed[key] || o.alone.changed[key] || o.heldFirst.changed[key] {
			undone = append(undone, describe(key, got, want))
		}
	}
	for path := range want.touched {
		if !got.touched[path] && got.facts[fact{path, "mtime"}] == byTheClock {
			undone = append(undone, path+" has an mtime from before the newer change")
		}
	}
	return undone
}

// judgeTheRest checks the facts that the newer change did not set. Each must be as
// some order leaves it. A request that was answered must not take effect later.
func judgeTheRest(references, late []outcome, got outcome) error {
	verdict := "NO ORDER EXPLAINS IT"
	if len(late) == 0 {
		verdict = "CHANGED AFTER ITS ANSWER"
	}
	references = slices.Concat(references, late)
	var wrong []string
	for key := range references[0].facts.differences(got.facts) {
		if !slices.ContainsFunc(references, func(r outcome) bool { return r.facts[key] == got.facts[key] }) {
			wrong = append(wrong, describe(key, got, references[0]))
		}
	}
	if len(wrong) > 0 {
		return fmt.Errorf("%s: %s", verdict, summarize(wrong))
	}
	return nil
}

func describe(key fact, got, want outcome) string {
	return fmt.Sprintf("%s has %s %s, want %s", key.path, key.aspect, cmp.Or(got.facts[key], "none"), cmp.Or(want.facts[key], "none"))
}

// summarize leaves out the other facts of a path that has the wrong inode.
func summarize(lines []string) string {
	const shown = 3
	isInode := func(line string) bool { return strings.Contains(line, " has inode ") }
	if slices.ContainsFunc(lines, isInode) {
		lines = slices.DeleteFunc(lines, func(line string) bool { return !isInode(line) })
	}
	slices.Sort(lines)
	return strings.Join(lines[:min(len(lines), shown)], "; ")
}
