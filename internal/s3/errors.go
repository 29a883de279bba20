package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"shoal/internal/access"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/lifecycle"
	"shoal/internal/s3/sigv4"
)

// An apiError is a failure as S3 reports it.
type apiError struct {
	status        int
	code, message string
}

func (e *apiError) Error() string { return e.code + ": " + e.message }

// saying returns e with a more exact message.
func (e *apiError) saying(format string, args ...any) *apiError {
	return &apiError{e.status, e.code, fmt.Sprintf(format, args...)}
}

var (
	errAccessDenied         = &apiError{403, "AccessDenied", ""}
	errBadDigest            = &apiError{400, "BadDigest", ""}
	errBucketExists         = &apiError{409, "BucketAlreadyExists", "The name is taken by another user's bucket, or by a file."}
	errEntityTooLarge       = &apiError{400, "EntityTooLarge", "One request stores at most 5 GiB. Use a multipart upload."}
	errEntityTooSmall       = &apiError{400, "EntityTooSmall", "Every part but the last must have at least 5 MiB."}
	errIncompleteBody       = &apiError{400, "IncompleteBody", "The body ended before its declared length."}
	errInvalidArgument      = &apiError{400, "InvalidArgument", ""}
	errInvalidBucketName    = &apiError{400, "InvalidBucketName", "A bucket's name has 3 to 63 lower-case letters, digits, dots and dashes."}
	errInvalidDigest        = &apiError{400, "InvalidDigest", "Content-MD5 must be 16 bytes in base64."}
	errInvalidLocation      = &apiError{400, "InvalidLocationConstraint", "The location is not this cluster's region."}
	errInvalidPart          = &apiError{400, "InvalidPart", ""}
	errInvalidPartOrder     = &apiError{400, "InvalidPartOrder", "Parts must be listed in ascending order."}
	errInvalidRange         = &apiError{416, "InvalidRange", "The range lies outside the object."}
	errInvalidRequest       = &apiError{400, "InvalidRequest", ""}
	errInvalidTag           = &apiError{400, "InvalidTag", ""}
	errNoLifecycle          = &apiError{404, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle rules."}
	errNoTags               = &apiError{404, "NoSuchTagSet", "The bucket has no tags."}
	errInvalidURI           = &apiError{400, "InvalidURI", "The query cannot be parsed."}
	errKeyTooLong           = &apiError{400, "KeyTooLongError", "A key has at most 1024 bytes, and 255 between slashes."}
	errMalformedXML         = &apiError{400, "MalformedXML", "The body is not the XML document that this operation takes."}
	errMessageTooLong       = &apiError{400, "MaxMessageLengthExceeded", "The body is too long for this operation."}
	errMetadataTooLarge     = &apiError{400, "MetadataTooLarge", "An object has at most 8 KiB of headers and user metadata."}
	errMissingContentLength = &apiError{411, "MissingContentLength", "The request needs a Content-Length header."}
	errNotImplemented       = &apiError{501, "NotImplemented", ""}
	errNotModified          = &apiError{304, "NotModified", ""}
	errPreconditionFailed   = &apiError{412, "PreconditionFailed", "At least one of the preconditions does not hold."}
	errRequestTimeout       = &apiError{400, "RequestTimeout", "The body stood still for too long."}

	// errClientGone ends a request that nobody is waiting for.
	errClientGone = errors.New("client has closed the connection")
)

// translations give the errors of other packages their S3 codes. Where there is
// no message, the error's own text is meant for the client.
var translations = []struct {
	cause error
	apiError
}{
	{fs.ErrNotFound, apiError{404, "NoSuchKey", "The key does not exist."}},
	{fs.ErrNoBucket, apiError{404, "NoSuchBucket", "The bucket does not exist."}},
	{fs.ErrNoUpload, apiError{404, "NoSuchUpload", "The upload does not exist; it may have been aborted or completed."}},
	{fs.ErrKeptProject, apiError{403, "AccessDenied", "This is a project, with a quota or a trash. Only an operator can remove it."}},
	{fs.ErrAccess, apiError{403, "AccessDenied", "File permissions deny this to the access key's uid and gid."}},
	{fs.ErrReadOnly, apiError{403, "AccessDenied", "In a project, .snapshot leads to the snapshots, which cannot be changed."}},
	{fs.ErrHasSnapshots, apiError{409, "BucketNotEmpty", "A project in the bucket has snapshots. Delete those first."}},
	{fs.ErrNotOwner, apiError{403, "AccessDenied", "Only the owner may do this."}},
	{fs.ErrNotEmpty, apiError{409, "BucketNotEmpty", "The bucket is not empty. If it lists no keys, it holds files that are not objects: look at it over NFS."}},
	{fs.ErrIsDir, apiError{409, "KeyIsDirectory", "Keys are paths, and this one is a directory."}},
	{fs.ErrNotDir, apiError{409, "ParentIsObject", "Keys are paths, and a parent of this one is not a directory."}},
	{fs.ErrThroughLink, apiError{409, "KeyIsLinked", "The key leads through a symbolic link. Change the object under its own key."}},
	{fs.ErrHardLinked, apiError{409, "KeyIsLinked", "The file has hard links, perhaps in the trash, which would get these tags too. Copy the key onto itself with new tags, which gives it a file of its own."}},
	{fs.ErrNotAnObject, apiError{409, "KeyIsNotAnObject", "The name is taken by a link or a special file, which a condition cannot judge. Nothing was changed."}},
	{fs.ErrOutcomeUnknown, apiError{409, "ConditionalRequestConflict", "An earlier attempt at this request may have succeeded, too long ago to tell. Read the key."}},
	{fs.ErrBadKey, apiError{400, "InvalidKey", `Keys are paths: no part between slashes may be empty, "." or "..", or have a zero byte or over 255 bytes.`}},
	{fs.ErrNameTooLong, *errKeyTooLong},
	{fs.ErrInvalid, apiError{400, "InvalidRequest", ""}},
	{fs.ErrTooLarge, apiError{400, "EntityTooLarge", "The object is too large."}},
	{fs.ErrNoSpace, apiError{507, "InsufficientStorage", "The cluster is full. Nothing was stored; reads and deletes still work."}},
	{fs.ErrHeldLimit, apiError{403, "QuotaExceeded", "The project's trash, snapshots and open deleted files hold as much as they may. Nothing was stored; ask an operator to free some."}},
	{fs.ErrMetadataLimit, apiError{403, "QuotaExceeded", "The project has too many files for its quota, and the cluster's room for them is running out. Nothing was stored; reads and deletes still work."}},
	{fs.ErrQuota, apiError{403, "QuotaExceeded", "The project has reached its quota. Nothing was stored; reads and deletes still work."}},
	{fs.ErrTooOld, apiError{503, "SlowDown", "The request was held up, and something newer has been written. Send it again if it is still wanted."}},
	{fs.ErrNoSnapshot, apiError{404, "NoSuchKey", "The snapshot does not exist, does not have that directory, or has been made again since the listing began."}},
	{fs.ErrStale, apiError{503, "SlowDown", "The object changed during the request. Send it again."}},
	{fs.ErrPartsUnchecked, apiError{503, "SlowDown", "The cluster has damaged data, and the parts are being checked. Send the request again to continue."}},
	{fs.ErrChanged, apiError{503, "SlowDown", "The object changed during the request. Send it again."}},
	{fs.ErrNeedsLostDrive, apiError{500, "InternalError", "This data cannot be read unless a lost drive returns."}},
	{fs.ErrDamaged, apiError{500, "InternalError", "More of this data is lost than redundancy can restore."}},

	{lifecycle.ErrInvalid, apiError{400, "InvalidArgument", ""}},

	{access.ErrExpired, apiError{403, "InvalidAccessKeyId", "The access key has expired."}},
	{access.ErrNoKey, apiError{403, "InvalidAccessKeyId", "The access key does not exist."}},

	{sigv4.ErrAnonymous, apiError{403, "AccessDenied", ""}},
	{sigv4.ErrNoDate, apiError{403, "AccessDenied", ""}},
	{sigv4.ErrExpired, apiError{403, "AccessDenied", ""}},
	{sigv4.ErrUnsignedHeader, apiError{403, "AccessDenied", ""}},
	{sigv4.ErrMismatch, apiError{403, "SignatureDoesNotMatch", ""}},
	{sigv4.ErrSkewed, apiError{403, "RequestTimeTooSkewed", ""}},
	{sigv4.ErrScheme, apiError{400, "InvalidRequest", ""}},
	{sigv4.ErrMalformed, apiError{400, "AuthorizationHeaderMalformed", ""}},
	{sigv4.ErrRegion, apiError{400, "AuthorizationHeaderMalformed", ""}},
	{sigv4.ErrMalformedQuery, apiError{400, "AuthorizationQueryParametersError", ""}},
	{sigv4.ErrPayloadForm, apiError{400, "InvalidArgument", ""}},
	{sigv4.ErrPayloadHash, apiError{400, "XAmzContentSHA256Mismatch", ""}},
	{sigv4.ErrFraming, apiError{400, "IncompleteBody", ""}},
}

// translate returns what the client is told of err, or nil if err leaves the
// outcome of the request unknown.
func translate(err error) *apiError {
	if known, ok := errors.AsType[*apiError](err); ok {
		return known
	}
	for i := range translations {
		if t := &translations[i]; errors.Is(err, t.cause) {
			if t.message == "" {
				return t.saying("%v", err)
			}
			return &t.apiError
		}
	}
	return nil
}

// fail answers with an error or, if that could mislead, aborts the connection.
func (r *request) fail(err error) {
	known := translate(err)
	abort := known == nil || r.responded
	clientLeft := errors.Is(err, errClientGone) || errors.Is(err, flow.ErrDeparted) || r.ctx.Err() != nil
	if errors.Is(err, fs.ErrDamaged) || abort && !clientLeft {
		r.log.Warn("S3 request failed", append(r.describe(), "error", err)...)
	}
	if abort {
		r.failure = aborted
		panic(http.ErrAbortHandler)
	}
	if known == errNotModified {
		r.respond(known.status)
		return
	}
	r.failure = known.code

	wrongRegion := errors.Is(err, sigv4.ErrRegion)
	if wrongRegion {
		r.set(regionHeader, r.region)
	}
	if r.http.Method == http.MethodHead {
		r.respond(known.status)
		return
	}
	d := newDocument("Error")
	d.text("Code", known.code)
	d.text("Message", known.message)
	d.optional("BucketName", r.bucket)
	d.optional("Key", r.key)
	if wrongRegion {
		d.text("Region", r.region)
	}
	for _, detail := range r.errorDetails {
		d.text(detail[0], detail[1])
	}
	d.text("Resource", cmp.Or(r.http.URL.Path, "/"))
	d.text("RequestId", r.id)
	r.send(known.status, d)
}

// aborted is the failure of a request whose connection was closed in place of an answer.
const aborted = "Aborted"
