package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"time"

	"shoal/internal/access"
	"shoal/internal/fs"
)

// Whether strangers may read a bucket is for an operator to say, by a grant to the key
// access.Anonymous. No ACL is stored. ACLs describe what is so, and a request to set one
// succeeds only if it asks for nothing more.

const (
	aclHeader  = "X-Amz-Acl"
	publicRead = "public-read"
	allUsers   = "http://acs.amazonaws.com/groups/global/AllUsers"
)

var errNotPublic = errAccessDenied.saying("The request is not signed, and an operator has not allowed that here.")

// publicOperations are all that a request with no signature can do.
var publicOperations = map[string]bool{
	"HeadBucket": true, "GetBucketLocation": true, "ListObjects": true, "ListObjectVersions": true,
	"GetObject": true, "HeadObject": true, "GetObjectAttributes": true, "GetObjectTagging": true,
}

func (r *request) isAnonymous() bool { return r.credential.ID == access.Anonymous }

// admitAnonymous gives a request with no signature its identity. Its connection is not
// trusted, so that a crowd of strangers cannot keep out those who have keys.
func (r *request) admitAnonymous() (err error) {
	if r.http.Method == http.MethodPost && strings.HasPrefix(r.header("Content-Type"), "multipart/form-data") {
		return errNotImplemented.saying("Uploads from a form are not implemented. Use a presigned PUT.")
	}
	if !publicOperations[r.operation.name] {
		return errNotPublic
	}
	r.credential, err = r.keys.Lookup(r.ctx, access.Anonymous)
	if errors.Is(err, access.ErrNoKey) {
		return errNotPublic
	}
	if err != nil {
		return err
	}
	for name := range r.query {
		if strings.HasPrefix(name, "response-") { // Anybody could make a link that serves an object as HTML.
			return errInvalidRequest.saying("Only a signed request may set %s.", name)
		}
	}
	r.actAs(r.credential)
	r.countAs(r.credential)
	r.authenticated = time.Since(r.began)
	return nil
}

// isPublic reports whether strangers may read a file or directory of the request's bucket,
// provided that they may search the directories above it.
func (r *request) isPublic(a fs.Attr) (bool, error) {
	key, err := r.keys.Lookup(r.ctx, access.Anonymous)
	if errors.Is(err, access.ErrNoKey) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	stranger := fs.Caller{UID: key.UID, GID: key.GID}
	return key.Rights(r.bucket, r.key)&access.Read != access.None && stranger.May(a, fs.MayRead), nil
}

// checkCannedACL refuses an ACL that would not hold. Unknown values have been refused already.
func (r *request) checkCannedACL() error {
	canned := r.header(aclHeader)
	if canned == "" {
		return nil
	}
	isBucketPublic, err := r.isPublic(fs.Attr{Mode: 0o444})
	wantsPublic := strings.EqualFold(canned, publicRead)
	switch {
	case err != nil || wantsPublic == isBucketPublic:
		return err
	case wantsPublic:
		return errAccessDenied.saying("Only an operator can make a bucket public: shoal key grant %s %s=read", access.Anonymous, r.bucket)
	}
	if exposed, err := r.makesSomethingPublic(); err != nil || !exposed {
		return err
	}
	return errAccessDenied.saying("An operator has made this bucket public, so the ACL %s would not hold. Ask for %s, or use a directory of mode 0700.", canned, publicRead)
}

// makesSomethingPublic reports whether strangers could read what the request makes in a public bucket.
func (r *request) makesSomethingPublic() (bool, error) {
	switch r.operation.name {
	case "CreateBucket":
		_, err := r.findBucket()
		if errors.Is(err, fs.ErrNoBucket) {
			return true, nil
		}
		return false, err
	case "PutObject", "CopyObject", "CreateMultipartUpload":
		key, err := r.keys.Lookup(r.ctx, access.Anonymous)
		if err != nil {
			return false, err
		}
		return r.fs.CouldReadIfPut(r.ctx, fs.Caller{UID: key.UID, GID: key.GID}, r.bucket, r.key)
	}
	return false, nil
}

// subject returns the attributes of the object that the request names, or else of its bucket.
func (r *request) subject() (fs.Attr, error) {
	if r.key == "" {
		return r.findBucket()
	}
	o, err := r.fs.Head(r.ctx, r.caller, r.bucket, r.key)
	return o.Attr, err
}

func (r *request) getACL() error {
	a, err := r.subject()
	if err != nil {
		return err
	}
	public, err := r.isPublic(a)
	if err != nil {
		return err
	}
	const grantee = `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	d := newDocument("AccessControlPolicy")
	d.user("Owner", a.UID)
	d.open("AccessControlList")
	if public {
		d.raw(grantee, `"Group"><URI>`, allUsers, "</URI></Grantee><Permission>READ</Permission></Grant>")
	}
	d.raw(grantee, `"CanonicalUser">`)
	d.number("ID", int64(a.UID))
	d.number("DisplayName", int64(a.UID))
	d.raw("</Grantee><Permission>FULL_CONTROL</Permission></Grant>")
	d.close("AccessControlList")
	return r.reply(d)
}

// putACL accepts a canned ACL that holds already, and changes nothing.
func (r *request) putACL() error {
	canned := r.header(aclHeader)
	errNotCanned := errNotImplemented.saying("Only the canned ACLs private and public-read are implemented.")
	if canned == "" {
		return errNotCanned
	}
	var grants struct{ XMLName xml.Name }
	if err := r.readChecksummedDocument(&grants); err != nil {
		return err
	}
	if grants.XMLName.Local != "" {
		return errNotCanned
	}
	a, err := r.subject()
	if err != nil {
		return err
	}
	public, err := r.isPublic(a)
	if err != nil {
		return err
	}
	if public != strings.EqualFold(canned, publicRead) {
		return errAccessDenied.saying("That would change who may read. An operator's grant to %s decides that, and the file's mode.", access.Anonymous)
	}
	return r.respond(http.StatusOK)
}
