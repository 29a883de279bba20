package s3

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"

	"shoal/internal/fs"
)

// hostName returns the request's host in lower case, without a port or a final dot.
func (r *request) hostName() string {
	host := strings.ToLower(r.http.Host)
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	return strings.TrimSuffix(host, ".")
}

// bucketOfHost returns the bucket that a virtual host names, or "". Of several
// domains that match, the longest counts.
func (r *request) bucketOfHost() string {
	if len(r.suffixes) == 0 {
		return ""
	}
	return r.bucketNamedBy(r.hostName())
}

func (h *handler) bucketNamedBy(host string) string {
	bucket := ""
	for _, suffix := range h.suffixes {
		if host == suffix[1:] {
			return ""
		}
		if name, ok := strings.CutSuffix(host, suffix); ok && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	return bucket
}

// possibleBucketsOf returns what a host outside the configured domains may name as a bucket.
func (h *handler) possibleBucketsOf(host string) (names []string) {
	if _, err := netip.ParseAddr(host); err == nil {
		return nil
	}
	if h.bucketNamedBy(host) != "" || slices.Contains(h.suffixes, "."+host) {
		return nil
	}
	for end := range min(len(host), maxBucketName+1) {
		if host[end] == '.' { // A bucket's name can have dots too.
			names = append(names, host[:end])
		}
	}
	return names
}

// refuseAmbiguousHost refuses a request whose host is under no configured domain, and begins with
// the name of a bucket. Many SDKs put the bucket there by default. Read in path style, their
// PUT of the key "data/x" would go to the bucket "data", and their DELETE of "x" would remove a bucket.
// Nor can it be read the other way: the host may be a front-end's own name.
func (r *request) refuseAmbiguousHost() error {
	host := r.hostName()
	names := r.possibleBucketsOf(host)
	if len(names) == 0 {
		return nil
	}
	// Every name under localhost leads here, though nobody has set that up. So even a missing bucket's does.
	if name, isLocal := strings.CutSuffix(host, ".localhost"); isLocal {
		return ambiguousHostError(host, name)
	}
	bucket, err := r.fs.FirstBucketOf(r.ctx, names)
	if err != nil {
		return err
	}
	if r.operation.name == "CreateBucket" && slices.Contains(names, r.bucket) {
		bucket = r.bucket // It would shut out everybody who uses this host name.
	}
	if bucket == "" {
		return nil
	}
	return ambiguousHostError(host, bucket)
}

func ambiguousHostError(host, bucket string) error {
	return errInvalidRequest.saying("The host %s may or may not name the bucket %s. Use path style with an IP address, or have the "+
		"front-ends started with --s3-domain %s if it does, or with --s3-domain %s if it does not.", host, bucket, host[len(bucket)+1:], host)
}

// noteHost follows a request that has succeeded. It records a host name that a new bucket could make ambiguous.
func (r *request) noteHost() {
	host := r.hostName()
	if r.bucket == "" || r.isAnonymous() || len(r.possibleBucketsOf(host)) == 0 {
		return
	}
	if err := r.keys.NoteHost(r.http.Context(), r.credential.ID, host); err != nil {
		r.slowLog.Warn("cannot record a host name that S3 clients use; give it to --s3-domain", "host", host, "err", err)
	}
}

// refuseNameOfHost refuses a new bucket that would shut out the users of a recorded host name.
func (r *request) refuseNameOfHost() error {
	host, err := r.keys.FindHost(r.ctx, func(host string) bool { return slices.Contains(r.possibleBucketsOf(host), r.bucket) })
	if err != nil || host == "" {
		return err
	}
	if _, err := r.findBucket(); !errors.Is(err, fs.ErrNoBucket) {
		return err // Creating it again shuts out nobody more.
	}
	return errInvalidRequest.saying("A bucket called %s would shut out the clients that use the host %s. "+
		"Choose another name, or have the front-ends started with --s3-domain %s.", r.bucket, host, host)
}
