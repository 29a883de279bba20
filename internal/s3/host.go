package s3

import (
	"net"
	"net/netip"
	"slices"
	"strings"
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
	host := r.hostName()
	bucket := ""
	for _, suffix := range r.suffixes {
		if host == suffix[1:] {
			return ""
		}
		if name, ok := strings.CutSuffix(host, suffix); ok && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	return bucket
}

// possibleBucketsOfHost returns what a host outside the configured domains may name as a bucket.
func (r *request) possibleBucketsOfHost() (names []string) {
	host := r.hostName()
	if _, err := netip.ParseAddr(host); err == nil {
		return nil
	}
	if r.bucketOfHost() != "" || slices.Contains(r.suffixes, "."+host) {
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
	names := r.possibleBucketsOfHost()
	if len(names) == 0 {
		return nil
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
	host := r.hostName()
	return errInvalidRequest.saying("The host %s may or may not name the bucket %s. Use path style with an IP address, or have the "+
		"front-ends started with --s3-domain %s if it does, or with --s3-domain %s if it does not.", host, bucket, host[len(bucket)+1:], host)
}
