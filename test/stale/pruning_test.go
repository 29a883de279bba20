package stale

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// The oracle has one exception to its rule that all which the newer change has set must stay. A DELETE is
// about its key, and takes the directory only because no key implies that any longer. A held PUT of another
// key may then make a new one. That replaces nothing: had the PUT come first, a directory would be there too.

// hasOnlyImpliedTheDirectoryAgain reports whether got is that outcome. The directory must be
// exactly as a later PUT makes it, and all else exactly as if the held request had come first.
func (o *oracle) hasOnlyImpliedTheDirectoryAgain(got outcome) bool {
	if !o.putsBesideAPruning() {
		return false
	}
	later := o.heldLast
	if o.held.copiesTo != "" { // A later copy would not find its source.
		later = pair{o.scene, put(o.held.copiesTo), o.newer}.reference(o.t, order{heldAfter: true})
	}
	want := o.heldFirst
	want.facts = maps.Clone(want.facts)
	for key, value := range later.facts {
		if key.path == directory {
			want.facts[key] = value
		}
	}
	return got.acked == want.acked && maps.Equal(got.facts, want.facts) && len(o.undone(want, got)) == 0
}

// putsBesideAPruning reports whether the held request puts a key in the directory,
// and the newer change removes that by deleting other keys, none of which is the directory's own.
func (o *oracle) putsBesideAPruning() bool {
	if len(o.held.keys) != 1 || o.held.deletes || !strings.HasPrefix(o.held.keys[0], directory+"/") {
		return false
	}
	clashes := func(key string) bool { return key == o.held.keys[0] || path.Clean(key) == directory }
	for _, step := range o.newer.steps {
		if step.keys == nil || slices.ContainsFunc(step.keys, clashes) {
			return false
		}
	}
	inode := fact{directory, "inode"}
	return o.alone.changed[inode] && o.alone.facts[inode] == ""
}

func TestTheOracleLetsOnlyAPutImplyAPrunedDirectoryAgain(t *testing.T) {
	anObject, aMarker := scenes[0], scenes[2]
	for name, c := range map[string]struct {
		scene       *scene
		held, newer kind
		isExcepted  bool
	}{
		"a put of another key":            {anObject, put(sibling), deleteObject(target), true},
		"a put of the same key":           {anObject, put(target), deleteObject(target), false},
		"a put at the directory's name":   {anObject, put(directory), deleteObject(target), false},
		"a held delete":                   {anObject, deleteObject(sibling), deleteObject(target), false},
		"a newer put":                     {anObject, put(sibling), put(target), false},
		"a newer rename of the directory": {anObject, put(sibling), rename(directory, bucket+"/moved"), false},
		"a directory that stays":          {aMarker, put(sibling), deleteObject(target), false},
	} {
		t.Run(name, func(t *testing.T) {
			// The names are keys of the memos, and must not be those of other kinds.
			o := newOracle(t, pair{c.scene, c.held.named(t.Name()), change{t.Name(), []kind{c.newer}}})
			if got := o.hasOnlyImpliedTheDirectoryAgain(o.heldLast); got != c.isExcepted {
				t.Fatalf("the exception applies: %t", got)
			}
			for key := range o.heldLast.facts {
				got := o.heldLast
				got.facts = maps.Clone(got.facts)
				got.facts[key] = "something else"
				if o.hasOnlyImpliedTheDirectoryAgain(got) {
					t.Errorf("it lets %s have any %s", key.path, key.aspect)
				}
			}
			backdated := o.heldLast
			backdated.touched = nil
			if o.hasOnlyImpliedTheDirectoryAgain(backdated) {
				t.Error("it lets an mtime go back")
			}
		})
	}
}
