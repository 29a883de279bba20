package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"shoal/internal/access"
	"shoal/internal/fs"
)

const (
	regionHeader = "X-Amz-Bucket-Region"
	bucketMode   = 0o755

	// PrivateBucketHeader has CreateBucket make a bucket that only its owner can enter, over either protocol.
	PrivateBucketHeader = "X-Shoal-Private"
	privateBucketMode   = 0o700

	maxBucketName = 63
	maxBuckets    = 10000 // in one page
)

// validBucketName applies S3's rules. They bind only CreateBucket: a directory
// made through NFS is a bucket whatever its name.
func validBucketName(name string) bool {
	foreign := func(c rune) bool { return !('a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '-') }
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || label != strings.Trim(label, "-") || strings.ContainsFunc(label, foreign) {
			return false
		}
	}
	_, notAddress := netip.ParseAddr(name)
	return 3 <= len(name) && len(name) <= maxBucketName && notAddress != nil
}

func (r *request) findBucket() (fs.Attr, error) {
	found, _, err := r.fs.Lookup(r.ctx, r.caller, fs.Root, r.bucket)
	if errors.Is(err, fs.ErrNotFound) || err == nil && found.Kind != fs.Directory {
		return fs.Attr{}, fs.ErrNoBucket
	}
	return found, err
}

func (r *request) createBucket() error {
	if !validBucketName(r.bucket) {
		return errInvalidBucketName
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Others             []struct{ XMLName xml.Name } `xml:",any"`
	}
	if err := r.readChecksummedDocument(&configuration); err != nil {
		return err
	}
	if len(configuration.Others) > 0 {
		return errNotImplemented.saying("A bucket's %s is not implemented.", configuration.Others[0].XMLName.Local)
	}
	if cmp.Or(configuration.LocationConstraint, r.region) != r.region {
		return errInvalidLocation
	}
	spec := fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(bucketMode))}, Shared: true}
	if r.header(PrivateBucketHeader) == "true" {
		spec.Attrs.Mode, spec.Shared = new(uint32(privateBucketMode)), false
	}
	err := errBucketHasGone
	for err == errBucketHasGone {
		_, _, err = r.fs.Create(r.ctx, r.caller, fs.Root, r.bucket, spec)
		if errors.Is(err, fs.ErrExists) || errors.Is(err, fs.ErrAccess) {
			err = r.judgeExistingBucket(err)
		}
	}
	if err != nil {
		return err
	}
	r.set("Location", "/"+r.bucket)
	return r.respond(http.StatusOK)
}

// sharesIn reports whether the key was given this very bucket to write in. With a grant on
// all buckets it may just have picked a name that is taken, and must be told so.
func (r *request) sharesIn(bucket fs.Attr) bool {
	return r.caller.HasGrant && r.caller.May(bucket, fs.MayWrite)
}

// judgeExistingBucket lets an owner create a bucket again, as us-east-1 does. A
// retry through another front-end then succeeds, and so do tools like rclone,
// which create a bucket before they use it.
func (r *request) judgeExistingBucket(refusal error) error {
	existing, _, err := r.fs.Lookup(r.ctx, r.caller, fs.Root, r.bucket)
	switch {
	case errors.Is(err, fs.ErrNotFound) && errors.Is(refusal, fs.ErrExists):
		return errBucketHasGone
	case errors.Is(err, fs.ErrNotFound):
		return refusal
	case err != nil:
		return err
	case existing.Kind == fs.Directory && (existing.UID == r.caller.UID || r.sharesIn(existing)):
		return nil
	}
	return errBucketExists
}

// errBucketHasGone has a create tried again. That ends, at the latest, when the request is too old.
var errBucketHasGone = errors.New("the bucket has been deleted since its name was found taken")

func (r *request) headBucket() error {
	if _, err := r.findBucket(); err != nil {
		return err
	}
	r.set(regionHeader, r.region)
	return r.respond(http.StatusOK)
}

func (r *request) deleteBucket() error {
	if err := r.confirm(); err != nil {
		return err
	}
	if err := r.fs.RemoveBucket(r.ctx, r.caller, r.bucket); err != nil {
		return err
	}
	return r.respond(http.StatusNoContent)
}

func (r *request) getBucketLocation() error {
	if _, err := r.findBucket(); err != nil {
		return err
	}
	d := newDocument("LocationConstraint")
	if r.region != defaultRegion {
		d.escape(r.region)
	}
	return r.reply(d)
}

// getBucketVersioning answers as for a bucket that has never been versioned.
func (r *request) getBucketVersioning() error {
	if _, err := r.findBucket(); err != nil {
		return err
	}
	return r.reply(newDocument("VersioningConfiguration"))
}

// listBuckets lists the buckets in which the key has any rights.
func (r *request) listBuckets() error {
	limit, err := r.pageSize("max-buckets", maxBuckets)
	if err != nil {
		return err
	}
	after, _, err := decodeToken(r.query.Get("continuation-token"))
	if err != nil {
		return err
	}
	prefix := r.query.Get("prefix")
	isRegionWanted := cmp.Or(r.query.Get("bucket-region"), r.region) == r.region
	buckets, err := r.bucketsWhere(limit+1, func(name string) bool {
		return isRegionWanted && name > after && strings.HasPrefix(name, prefix) && r.credential.RightsSomewhereIn(name) != access.None
	})
	if err != nil {
		return err
	}
	buckets, more := firstOf(buckets, limit)
	inos := make([]fs.Ino, len(buckets))
	for i, b := range buckets {
		inos[i] = b.Ino
	}
	attrs, err := r.fs.GetAttrs(r.ctx, inos)
	if err != nil {
		return err
	}

	d := newDocument("ListAllMyBucketsResult")
	d.user("Owner", r.caller.UID)
	d.open("Buckets")
	for i, b := range buckets {
		if attrs[i].Ino != 0 {
			d.open("Bucket")
			d.text("Name", b.Name)
			// Inodes have no birth time, but nothing changes a directory's atime unasked.
			d.time("CreationDate", attrs[i].Atime)
			d.text("BucketRegion", r.region)
			d.close("Bucket")
		}
	}
	d.close("Buckets")
	d.optional("Prefix", prefix)
	if more {
		d.text("ContinuationToken", encodeToken(buckets[len(buckets)-1].Name, 0))
	}
	return r.reply(d)
}

// bucketsWhere returns the first buckets whose names are wanted, in order. A
// directory is not read in order of name, so it keeps the best of those seen so far.
func (r *request) bucketsWhere(limit int, wanted func(name string) bool) ([]fs.DirEntry, error) {
	var buckets []fs.DirEntry
	for cookie, end := uint64(0), false; !end; {
		page, err := r.fs.ReadDir(r.ctx, r.caller, fs.Root, cookie, maxPage)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if cookie = entry.Cookie; entry.Kind == fs.Directory && wanted(entry.Name) {
				buckets = append(buckets, entry)
			}
		}
		end = page.End
		if end || len(buckets) > 2*limit {
			slices.SortFunc(buckets, func(a, b fs.DirEntry) int { return cmp.Compare(a.Name, b.Name) })
			buckets = buckets[:min(limit, len(buckets))]
		}
	}
	return buckets, nil
}
