// Package volume keeps the volumes of the CSI driver, and their snapshots, in the cluster's namespace.
//
//	DIR/NAME                    a volume, which is a project
//	DIR/.csi/volumes/NAME@INO   its record: the driver has made that inode, and from what
//	DIR/.csi/deleted/NAME@INO   it has been deleted, and stays only for its snapshots
//	DIR/.csi/snapshots/NAME     which volume has the snapshot of that name
//	DIR/.csi/sizes/NAME         the quota that the volume had when that was made
//	DIR/.csi/drafts/...         volumes that are being made
//
// Records are symbolic links, since those are made whole or not at all, and only once.
//
// Any number of stores may work on one directory with no lock, and each may die or pause at any point.
// Two invariants allow that:
//
//  1. A volume gets its name by a rename that replaces nothing, once it has its files, quota and record.
//     So nobody sees half of one, and of two rivals just one succeeds.
//  2. Outside the drafts, a name is removed only while it means an inode that has a record. Inode numbers
//     are never reused, so no delete reaches an operator's directory, or a later volume of the same name.
package volume

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strings"

	"golang.org/x/sync/semaphore"

	"shoal/internal/cluster"
	"shoal/internal/fs"
)

// The expected failures, besides those of package fs.
var (
	ErrNotFound = errors.New("not found")
	ErrConflict = errors.New("the name is taken")
	ErrTooSmall = errors.New("the volume would be too small")
	ErrStatic   = errors.New("the driver did not make it, and leaves it as it is")
	// ErrBusy says that the same call will succeed later.
	ErrBusy = errors.New("another call is at work there")
)

const stateName = ".csi"

// A Store is the volumes in one directory, as one session reaches them. It is safe for concurrent use.
type Store struct {
	session *cluster.Session
	files   *fs.FS
	path    string
	adding  *semaphore.Weighted

	dir, volumes, deleted, snapshots, sizes, drafts fs.Ino
}

// Open makes the directory at a clean path, and those for the records, if they are missing.
func Open(ctx context.Context, session *cluster.Session, files *fs.FS, dir string) (*Store, error) {
	s := &Store{session: session, files: files, path: dir, adding: semaphore.NewWeighted(maxAdding), dir: fs.Root}
	for name := range strings.SplitSeq(dir[1:], "/") {
		found, err := s.ensureDirectory(ctx, s.dir, name, 0o755)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", dir, err)
		}
		if found.Project != 0 {
			return nil, fmt.Errorf("%w, and %s is in one; keep the volumes elsewhere", fs.ErrNested, dir)
		}
		s.dir = found.Ino
	}
	state, err := s.ensureDirectory(ctx, s.dir, stateName, 0o700)
	if err != nil {
		return nil, err
	}
	if state.UID != 0 || state.Mode&0o022 != 0 {
		return nil, fmt.Errorf("%s says what the driver may delete, so only root may be able to write there", path.Join(dir, stateName))
	}
	for name, ino := range map[string]*fs.Ino{"volumes": &s.volumes, "deleted": &s.deleted, "snapshots": &s.snapshots, "sizes": &s.sizes, "drafts": &s.drafts} {
		found, err := s.ensureDirectory(ctx, state.Ino, name, 0o700)
		if err != nil {
			return nil, err
		}
		*ino = found.Ino
	}
	return s, nil
}

func (s *Store) ensureDirectory(ctx context.Context, dir fs.Ino, name string, mode uint32) (fs.Attr, error) {
	found, _, err := s.files.Lookup(ctx, fs.Caller{}, dir, name)
	if errors.Is(err, fs.ErrNotFound) {
		found, _, err = s.files.Create(ctx, fs.Caller{}, dir, name, fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: &mode}})
	}
	if errors.Is(err, fs.ErrExists) {
		found, _, err = s.files.Lookup(ctx, fs.Caller{}, dir, name)
	}
	if err == nil && found.Kind != fs.Directory {
		err = fs.ErrNotDir
	}
	return found, err
}

// Frontends returns the NFS addresses of those that are running.
func (s *Store) Frontends() (addresses []string) {
	for _, other := range s.session.Map().Sessions {
		if other.NFS != "" {
			addresses = append(addresses, other.NFS)
		}
	}
	return addresses
}

// addRecord writes a record, unless there is one of that name.
func (s *Store) addRecord(ctx context.Context, dir fs.Ino, name string, value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		_, _, err = s.files.Create(ctx, fs.Caller{}, dir, name, fs.Spec{Kind: fs.Symlink, Target: string(text)})
	}
	if errors.Is(err, fs.ErrExists) {
		return nil
	}
	return err
}

func (s *Store) readRecord(ctx context.Context, dir fs.Ino, name string, value any) (exists bool, _ error) {
	var text string
	link, _, err := s.files.Lookup(ctx, fs.Caller{}, dir, name)
	if err == nil {
		text, _, err = s.files.Readlink(ctx, link.Ino)
	}
	if err == nil {
		err = json.Unmarshal([]byte(text), value)
	}
	return err == nil, unlessGone(err)
}

func (s *Store) removeRecord(ctx context.Context, dir fs.Ino, name string) error {
	_, err := s.files.Remove(ctx, fs.Caller{}, dir, name)
	return unlessGone(err)
}

// eachName visits all the names in a directory, even if some visits fail.
func (s *Store) eachName(ctx context.Context, dir fs.Ino, visit func(name string) error) (failures error) {
	const pageSize = 1000
	for cookie := uint64(0); ; {
		page, err := s.files.ReadDir(ctx, fs.Caller{}, dir, cookie, pageSize)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			failures = errors.Join(failures, visit(entry.Name))
			cookie = entry.Cookie
		}
		if page.End {
			return failures
		}
	}
}

// IsGone reports whether a call has failed because what it was about does not exist, or no longer does.
func IsGone(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, fs.ErrNotFound) || errors.Is(err, fs.ErrStale) ||
		errors.Is(err, fs.ErrNoSnapshot) || errors.Is(err, fs.ErrNotProjectTop)
}

func unlessGone(err error) error {
	if IsGone(err) {
		return nil
	}
	return err
}
