package mount

import (
	"fmt"
	"net"
	"path"
	"strings"
)

const (
	sourceScheme = "nfs://"
	defaultPort  = "2049"
)

// A Source is a directory of a cluster, and the way to find that cluster.
type Source struct {
	Addresses []string // of one front-end or more
	Path      string
	// AsGiven names the mount, since 'mount -a' looks for the text that is in fstab.
	AsGiven string
}

// ParseSource reads nfs://HOST[:PORT][,HOST[:PORT]...]/PATH.
func ParseSource(text string) (Source, error) {
	rest, hasScheme := strings.CutPrefix(text, sourceScheme)
	hosts, dir, _ := strings.Cut(rest, "/")
	source := Source{Path: path.Clean("/" + dir), AsGiven: text}
	for address := range strings.SplitSeq(hosts, ",") {
		if !hasScheme || address == "" {
			return Source{}, fmt.Errorf("cannot mount %q; want nfs://HOST:PORT/PATH", text)
		}
		if _, _, err := net.SplitHostPort(address); err != nil {
			address = net.JoinHostPort(strings.Trim(address, "[]"), defaultPort)
		}
		source.Addresses = append(source.Addresses, address)
	}
	return source, nil
}

func (s Source) String() string { return sourceScheme + strings.Join(s.Addresses, ",") + s.Path }
