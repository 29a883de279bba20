package projects

import (
	"cmp"
	"errors"
	"time"

	"shoal/internal/fs"
)

func (u user) clone(from, to string, replace bool) error {
	source, err := u.locate(from)
	if err != nil {
		return err
	}
	return u.in(to, func(dir fs.Ino, name string) error {
		return errorOf(u.Clone(u.Session.Context(), source, dir, name, replace))
	})
}

var errNotCloned = errors.New("the bytes would have to be copied")

// withClone stages a range of an object as S3's copies do. A negative end is the object's.
func (u user) withClone(from string, start, end int64, use func(*fs.Draft) error) error {
	u.CloneObjectsFrom(0)
	bucket, key := bucketAndKey(from)
	o, body, err := u.Get(u.Session.Context(), u.c, bucket, key, func(o fs.Object) (int64, int64, error) {
		if end < 0 {
			return start, o.Size - start, nil
		}
		return start, end - start, nil
	})
	if err != nil {
		return err
	}
	d, err := u.StageClone(u.Session.Context(), o, body)
	if d == nil {
		return cmp.Or(err, errNotCloned)
	}
	defer d.Discard()
	return use(d)
}

func (u user) copyObject(from, to string) error {
	bucket, key := bucketAndKey(to)
	return u.withClone(from, 0, -1, func(d *fs.Draft) error {
		return errorOf(u.Put(u.Session.Context(), u.caller(), bucket, key, d, fs.Label{}, nil))
	})
}

// copySwapped makes an object of two parts: the source from an offset on, and then its start.
func (u user) copySwapped(from, to string, at int64) error {
	up, err := u.startUpload(to)
	for i, r := range [][2]int64{{at, -1}, {0, at}} {
		if err == nil {
			err = u.withClone(from, r[0], r[1], func(d *fs.Draft) error {
				return errorOf(u.PutPart(u.Session.Context(), u.caller(), up.bucket, up.key, up.id, i+1, d, nil))
			})
		}
	}
	if err != nil {
		return errors.Join(err, u.AbortUpload(u.Session.Context(), u.caller(), up.bucket, up.key, up.id))
	}
	return up.complete()
}

// copyFile does what cp does on a native mount, in two calls. It then renames the new file into place.
func (u user) copyFile(from, to string) error {
	u.CloneObjectsFrom(0)
	source, err := u.locate(from)
	if err != nil {
		return err
	}
	if err := u.write(to+".new", ""); err != nil {
		return err
	}
	target, err := u.find(to + ".new")
	for done := int64(0); done < source.Size && err == nil; done = target.Size {
		_, target, err = u.CloneRange(u.Session.Context(), u.caller(), source.Realm, source.Ino, target.Ino, done, 1+source.Size/2)
	}
	if errors.Is(err, fs.ErrMustCopy) {
		err = errNotCloned
	}
	if err != nil {
		return cmp.Or(u.remove(to+".new"), err)
	}
	return u.rename(to+".new", to)
}

// awaitNothingLeftOf deletes a tree, and waits for its files to stop lingering.
func (l *lab) awaitNothingLeftOf(trees ...string) {
	l.Helper()
	for _, tree := range trees {
		l.Must(l.b.removeTree(tree))
	}
	time.Sleep(70 * time.Second)
	l.awaitNothingLeftOfSnapshots()
}
