package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/project"
)

// ErrNoCopy means that a URL has no finished copy, or none of that number.
var ErrNoCopy = errors.New("there is no such copy")

// Format is the version of a manifest, and of all that it leads to. A build reads every format up to its own.
const Format = 1

const (
	maxManifest = 256 << 20

	finished   = "copies/"
	unfinished = "unfinished/"
)

// A Copy is what a user is told of one.
type Copy struct {
	// Number counts the copies at a URL, from 1.
	Number uint64 `json:"number"`
	// Path is where the project was, and Created when its snapshot was made.
	Path    string    `json:"path"`
	Created time.Time `json:"created"`
	// Files counts all inodes but directories, and Bytes the lengths of the regular ones.
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
}

// A manifest describes a copy, which may be unfinished.
type manifest struct {
	Copy
	// Series is a name that all the copies at a URL share. It is part of the names of their snapshots.
	Series string `json:"series"`
	// Cluster and Top tell one project from another of the same path.
	Cluster  string           `json:"cluster"`
	Top      fs.Ino           `json:"top"`
	Settings project.Settings `json:"settings"`
	// Snapshot is the ID of its snapshot, and Base that of the copy that it is made from. If Base is 0, it shares nothing with earlier copies.
	Snapshot fs.Ino `json:"snapshot"`
	Base     fs.Ino `json:"base"`

	Root []byte `json:"root"`
	// NodePacks counts the index's nodes in each pack. One with none is a pack that this copy is the first not to need.
	NodePacks map[packID]int `json:"node_packs"`
	// Cursor leads to the changes that an unfinished copy may lack.
	Cursor *fs.ChangeCursor `json:"cursor,omitempty"`
}

// An envelope is a manifest as it is stored. The checksum is the XXH64 of the very bytes of the content.
type envelope struct {
	Format   int             `json:"format"`
	Checksum string          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

func checksum(content []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(content)) }

func manifestKey(prefix string, number uint64) string {
	return fmt.Sprintf("%s%010d.json", prefix, number)
}

// snapshotName is that of the copy of the series that has a number.
func (m *manifest) snapshotName(number uint64) string { return fmt.Sprint(m.snapshotPrefix(), number) }

func (m *manifest) snapshotPrefix() string { return "replica-" + m.Series + "-" }

func (m *manifest) encode() ([]byte, error) {
	content, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	return json.Marshal(envelope{Format, checksum(content), content})
}

func readManifest(ctx context.Context, store Store, prefix string, number uint64) (*manifest, error) {
	key := manifestKey(prefix, number)
	stored, err := store.Get(ctx, key, 0, 0)
	if errors.Is(err, ErrNoKey) {
		return nil, ErrNoCopy
	}
	if err != nil {
		return nil, err
	}
	var e envelope
	var m manifest
	if json.Unmarshal(stored, &e) == nil && e.Format > Format {
		return nil, fmt.Errorf("%s has format %d, and this build reads %d; use the release that wrote it, or a later one", key, e.Format, Format)
	}
	if e.Checksum != checksum(e.Content) || json.Unmarshal(e.Content, &m) != nil || m.Number != number {
		return nil, fmt.Errorf("%w: %s has other bytes than were written", ErrDamaged, key)
	}
	return &m, nil
}

func (m *manifest) openIndex(store Store, nodeSize int) (*index, error) {
	var root blob
	if r := codec.NewReader(m.Root); r.More() {
		if root = readBlob(&r); r.End() != nil {
			return nil, malformed("", r.End())
		}
	}
	packs := map[packID]int{}
	maps.Copy(packs, m.NodePacks)
	return openIndex(store, root, packs, nodeSize), nil
}

// listNumbers returns those of the finished or the unfinished manifests, in order.
func listNumbers(ctx context.Context, store Store, prefix string) (numbers []uint64, _ error) {
	err := store.List(ctx, prefix, func(key string) error {
		var number uint64
		if _, err := fmt.Sscanf(key, prefix+"%d.json", &number); err == nil && key == manifestKey(prefix, number) {
			numbers = append(numbers, number)
		}
		return nil
	})
	slices.Sort(numbers)
	return numbers, err
}

// findCopy returns the newest if number is 0.
func findCopy(ctx context.Context, store Store, number uint64) (*manifest, error) {
	if number == 0 {
		numbers, err := listNumbers(ctx, store, finished)
		if err != nil {
			return nil, err
		}
		if len(numbers) == 0 {
			return nil, ErrNoCopy
		}
		number = slices.Max(numbers)
	}
	return readManifest(ctx, store, finished, number)
}

// Copies lists the finished copies, the oldest first. It returns the sound ones along with the errors of the rest.
func Copies(ctx context.Context, store Store) (copies []Copy, failure error) {
	numbers, err := listNumbers(ctx, store, finished)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		m, err := readManifest(ctx, store, finished, number)
		switch {
		case err == nil:
			copies = append(copies, m.Copy)
		case errors.Is(err, ErrDamaged):
			failure = errors.Join(failure, err)
		case !errors.Is(err, ErrNoCopy): // It has just expired.
			return nil, err
		}
	}
	return copies, failure
}
