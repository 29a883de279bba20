package access

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// Each access key has a record of the host names by which it has lately reached the cluster:
//
//	key    | HostNames | the access key's id |
//	value  the names, oldest first, with spaces between them
//
// The records admit nothing. They only keep a new bucket from taking a name that would make
// such a host ambiguous. They need no feature: earlier builds never read this part of the tree.
const (
	maxHostsRecord = 1024 // bytes
	maxHostName    = 253
	// maxNotingTime bounds how long a request is held up for the sake of its host's record.
	maxNotingTime = time.Second
)

// notedHosts holds the names that this front-end has tried to record, by the ids of their keys.
type notedHosts struct {
	mu    sync.Mutex
	byKey map[string][]string
}

// add reports whether the host is new for that key.
func (n *notedHosts) add(id, host string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if slices.Contains(n.byKey[id], host) {
		return false
	}
	if n.byKey == nil {
		n.byKey = map[string][]string{}
	}
	n.byKey[id] = withNewest(n.byKey[id], host)
	return true
}

func withNewest(hosts []string, newest string) []string {
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return host == newest })
	hosts = append(hosts, newest)
	for len(strings.Join(hosts, " ")) > maxHostsRecord {
		hosts = hosts[1:]
	}
	return hosts
}

// NoteHost records that a key has been served under a host name. It tries only
// once, so that a cluster which cannot be written to does not delay every read.
func (ks *Keys) NoteHost(ctx context.Context, id, host string) error {
	if len(host) > maxHostName || !ks.hosts.add(id, host) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxNotingTime)
	defer cancel()
	return ks.db.Run(ctx, func(tx *txn.Tx) error {
		tx.Rewrite(append([]byte{keyspace.HostNames}, id...), func(old []byte) ([]byte, error) {
			hosts := withNewest(strings.Fields(string(old)), host)
			return []byte(strings.Join(hosts, " ")), nil
		})
		return nil
	})
}

// FindHost returns a recorded host name that matches, or "". Those of revoked keys do not count.
func (ks *Keys) FindHost(ctx context.Context, matches func(host string) bool) (string, error) {
	found := map[string]string{} // by the key's id
	prefix := []byte{keyspace.HostNames}
	err := ks.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		for host := range strings.FieldsSeq(string(value)) {
			if matches(host) {
				found[string(key[1:])] = host
			}
		}
		return true
	})
	if err != nil {
		return "", err
	}
	for id, host := range found {
		if _, err := ks.Lookup(ctx, id); !errors.Is(err, ErrNoKey) {
			return host, err
		}
	}
	return "", nil
}
