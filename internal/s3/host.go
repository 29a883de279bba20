package s3

import (
	"net"
	"net/netip"
	"os"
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

// refuseUnknownHost refuses a host name that may begin with a bucket's, as many SDKs make it by default.
// Read in path style, their PUT of the key "data/x" would go to the bucket "data", and their DELETE of "x"
// would remove a bucket. Nor can it be read the other way. Only an operator knows which names are endpoints.
func (r *request) refuseUnknownHost() error {
	host := r.hostName()
	_, parent, hasDot := strings.Cut(host, ".")
	if !hasDot || r.bucketOfHost() != "" || slices.Contains(r.suffixes, "."+host) || slices.Contains(r.ownNames, host) {
		return nil
	}
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return nil
	}
	return errInvalidRequest.saying("The host %.253s may or may not name a bucket. Use path style with an IP address, or have the "+
		"front-ends started with --s3-domain %.253s if it does, or with --s3-domain %.253s if it does not.", host, parent, host)
}

// machineNames returns the machine's host name, and its other names in /etc/hosts.
func machineNames() []string {
	name, _ := os.Hostname()
	hosts, _ := os.ReadFile("/etc/hosts")
	return namesBeside(strings.ToLower(name), strings.ToLower(string(hosts)))
}

func namesBeside(name, hosts string) []string {
	names := []string{name}
	for line := range strings.Lines(hosts) {
		entry, _, _ := strings.Cut(line, "#")
		if fields := strings.Fields(entry); slices.Contains(fields, name) {
			names = append(names, fields[1:]...)
		}
	}
	return names
}
