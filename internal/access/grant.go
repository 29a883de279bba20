package access

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// A grant is for a scope: AllBuckets, a bucket, or a bucket and a prefix that ends in a slash, such as vision/alice/.
// Grants add up.

// Rights returns what k may do with an object, or with all that have some prefix. If that is empty, it is the bucket itself.
func (k *Key) Rights(bucket, key string) (all Rights) {
	for _, rights := range k.grantsOver(bucket, key) {
		all |= rights
	}
	return all | k.Grants[AllBuckets]
}

// IsGrantedByName reports whether a grant that names the bucket lets k write an object. A grant on
// all buckets is what lets users make their own, and must not open each one's to the others.
func (k *Key) IsGrantedByName(bucket, key string) bool {
	for _, rights := range k.grantsOver(bucket, key) {
		if rights&Write != None {
			return true
		}
	}
	return false
}

// RightsSomewhereIn returns what k may do in any part of a bucket.
func (k *Key) RightsSomewhereIn(bucket string) Rights {
	all := k.Grants[AllBuckets]
	for scope, rights := range k.Grants {
		if name, _ := SplitScope(scope); name == bucket {
			all |= rights
		}
	}
	return all
}

// ReadableDepth returns how many of a key's directories lead to the widest prefix that k may read.
// If k may not read the key, it is how many lead to the widest in which k may write.
func (k *Key) ReadableDepth(bucket, key string) int {
	wanted := Read
	if k.Rights(bucket, key)&Read == None {
		wanted = Write
	}
	if k.Grants[AllBuckets]&wanted != None {
		return 0
	}
	depth := strings.Count(key, "/")
	for prefix, rights := range k.grantsOver(bucket, key) {
		if rights&wanted != None {
			depth = min(depth, strings.Count(prefix, "/"))
		}
	}
	return depth
}

// ReadsEveryBucket reports whether k may read all buckets.
func (k *Key) ReadsEveryBucket() bool { return k.Grants[AllBuckets]&Read != None }

// grantsOver yields the prefix and the rights of each grant that names the bucket, and covers the key.
func (k *Key) grantsOver(bucket, key string) iter.Seq2[string, Rights] {
	return func(yield func(string, Rights) bool) {
		for scope, rights := range k.Grants {
			name, prefix := SplitScope(scope)
			if name == bucket && strings.HasPrefix(key, prefix) && !yield(prefix, rights) {
				return
			}
		}
	}
}

// SplitScope returns the two parts of a grant's scope. The prefix may be empty.
func SplitScope(scope string) (bucket, prefix string) {
	bucket, prefix, _ = strings.Cut(scope, "/")
	return bucket, prefix
}

func checkScope(scope string) error {
	names := strings.Split(strings.TrimSuffix(scope, "/"), "/")
	isBucket := scope != "" && !strings.Contains(scope, "/")
	isPrefix := strings.HasSuffix(scope, "/") && len(names) > 1 && names[0] != AllBuckets &&
		!slices.ContainsFunc(names, func(name string) bool { return name == "" || name == "." || name == ".." })
	if !isBucket && !isPrefix {
		return fmt.Errorf("%w: a grant names %q, a bucket, or a prefix in one such as vision/alice/, with its last slash; not %q", ErrInvalid, AllBuckets, scope)
	}
	return nil
}
