package stale

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/nfsclient"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// In cloneScenes every file is large enough to be cloned. CLONE also needs an empty one to fill.
var cloneScenes = []*scene{
	{"an empty file", buffered, []kind{createBucket, mkdir(directory), createGuarded(target)}},
	{"an object beside an empty file", buffered, []kind{createBucket, mkdir(directory), put(target), createGuarded(sibling)}},
}

var cloneRequests = []kind{
	clone(spareFile, target).named("CLONE into place"),
	clone(target, sibling).named("CLONE to a sibling"),
	copyObject(spareFile, target).named("CopyObject that clones into place").withHalfway(impliedDirectory...),
}

// equip prepares the front-ends on which a scene is played.
func (s *scene) equip(frontends ...*frontend) {
	for _, f := range frontends {
		if slices.Contains(cloneScenes, s) {
			f.CloneObjectsFrom(1)
		}
	}
}

// clone copies the bytes itself, as a kernel does, if a race makes the cluster decline a file that it would have cloned.
func clone(from, to string) kind {
	return nfsKind(func(c *client) call {
		source, file := c.lookup(from), c.lookup(to).Handle
		var copies atomic.Int32
		return func(n nfsclient.Client) error {
			isAwaited := copies.Add(1) > 1 || c.user != heldUser
			data := make([]byte, fileUnits*c.unit)
			_, _, refusal := n.Clone(c.Context(), source.Handle, file, 0, uint64(len(data)))
			if !isAwaited || !errors.Is(refusal, nfsclient.ErrNotSupp) {
				return refusal
			}
			if attr, err := n.GetAttr(c.Context(), file); err != nil || attr.Size > 0 {
				return cmp.Or(err, refusal)
			}
			size, _, err := n.Transport.(route).Read(c.Context(), fs.Caller{}, fs.Ino(source.Attr.FileID), 0, data)
			if err != nil || size == 0 {
				return cmp.Or(err, refusal)
			}
			return errorOf(n.Write(c.Context(), file, 0, data[:size], nfsclient.FileSync))
		}
	})
}

func TestACloneThatWasRefusedAsReadOnlyChangesNothingLater(t *testing.T) {
	for step, pause := range stack.PausesAt(isSwap) {
		setting{scene: cloneScenes[0], layout: oneLeaf}.run(t, 1, func(st *stage) {
			if changed := st.refuseAsReadOnly(cloneRequests[0], pause, step > 0); len(changed) > 0 {
				st.Errorf("step %d: the held copy has changed %v", step, changed)
			}
		})
	}
}

// TestClones is TestPairs for the pairs in which one of the two clones.
func TestClones(t *testing.T) {
	play := func(held kind, newer change) {
		random := randomFor(held.name + newer.name)
		if random.Float64() > shortShare && testtier.Quick() {
			return
		}
		t.Run(held.name+"/"+newer.name, func(t *testing.T) {
			t.Parallel()
			testPair(t, cloneScenes, held, newer, random)
		})
	}
	for _, cloning := range cloneRequests {
		for _, newer := range sequences {
			play(cloning, newer)
		}
		for _, k := range slices.Concat(requests, cloneRequests) {
			play(cloning, change{k.name, []kind{k}})
		}
		for _, k := range requests {
			play(k, change{cloning.name, []kind{cloning}})
		}
	}
}
