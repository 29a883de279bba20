package s3

import (
	"errors"
	"strings"

	"shoal/internal/access"
	"shoal/internal/fs"
)

// needsOnlyAPart are the operations on a bucket for which a grant of any prefix in it will do.
// DeleteObjects judges each of its keys.
var needsOnlyAPart = map[string]bool{"HeadBucket": true, "GetBucketLocation": true, "DeleteObjects": true}

// scope returns the key or the prefix that the request is about. It is empty for a whole bucket.
func (r *request) scope() string {
	if listsByPrefix[r.operation.name] {
		return r.query.Get("prefix")
	}
	return r.key
}

// rightsOf returns the rights of a key that count for the request.
func (r *request) rightsOf(key *access.Key) access.Rights {
	if needsOnlyAPart[r.operation.name] {
		return key.RightsSomewhereIn(r.bucket)
	}
	return key.Rights(r.bucket, r.scope())
}

func (r *request) mayWriteWith(key *access.Key) bool {
	return r.rightsOf(key)&access.Write != access.None
}

// actAs makes the request's caller the holder of a key.
func (r *request) actAs(key *access.Key) { r.caller = r.callerFor(key, r.scope()) }

// callerFor returns the request's caller as the holder of a key, at work on an object or a prefix.
func (r *request) callerFor(key *access.Key, scope string) fs.Caller {
	c := r.caller
	c.UID, c.GID = key.UID, key.GID
	c.RightsChanged = key.Changed
	c.HasGrant = key.IsGrantedByName(r.bucket, scope)
	c.IsWriteOnly = key.Rights(r.bucket, scope)&access.Read == access.None
	c.Grants = key
	return c
}

// authorize checks that the request's key has one of the rights that its operation needs.
func (r *request) authorize() error {
	if r.bucket == "" {
		return nil // ListBuckets shows each key its own.
	}
	return r.requireRights(r.bucket, r.rightsOf(r.credential), r.operation.needs)
}

// authorizeSource checks that it may read the source of a copy.
func (r *request) authorizeSource() error {
	return r.requireRights(r.sourceBucket, r.credential.Rights(r.sourceBucket, r.sourceKey), access.Read)
}

func (r *request) requireRights(bucket string, granted, anyOf access.Rights) error {
	switch {
	case granted&anyOf != access.None:
	case r.isAnonymous():
		return errNotPublic
	case r.credential.RightsSomewhereIn(bucket)&anyOf != access.None:
		return errAccessDenied.saying("This access key has %v rights only under some prefixes of this bucket, and the request is not within one.", anyOf)
	default:
		return errAccessDenied.saying("This access key has no %v rights in this bucket.", anyOf)
	}
	// Such a name would lead out of the bucket that the rights are for.
	if bucket == "." || bucket == ".." || len(bucket) > fs.MaxName || strings.ContainsAny(bucket, "/\x00") {
		return errInvalidBucketName
	}
	return nil
}

// findNoObjectAtTop returns fs.ErrNotFound for a HEAD of a granted prefix without its slash, if that is no object.
// Clients ask so whether a path is a file, and give up if they are denied.
func (r *request) findNoObjectAtTop() error {
	prefix := r.key + "/"
	if r.operation.name != "HeadObject" || r.credential.Rights(r.bucket, prefix)&access.Read == access.None {
		return nil
	}
	if _, err := r.fs.Head(r.ctx, fs.Caller{}, r.bucket, r.key); errors.Is(err, fs.ErrNotFound) {
		return err
	}
	return nil
}
