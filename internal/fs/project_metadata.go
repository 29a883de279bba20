package fs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/tree"
)

// A quota counts bytes, but empty files, directories, links, tags, and what renames and writes leave
// behind for two minutes, all take room in the metadata. So a quota also bounds a project's part of that:
//
//   - The project is entitled to the same part of the metadata as its quota is of the cluster's capacity.
//   - Beyond that it may have maxExcess times the room that is still free. So it never takes the last.
//
// Nothing is counted. While room is short, each front-end draws records at random and looks up whose they are.
// That covers every kind of record, and costs a request nothing. See journal/design/metadata-quotas.md.
const (
	maxExcess = 4
	// The estimate rests on the latest sampleSize draws. Each survey renews some, and fewer if there are many front-ends.
	sampleSize = 256
	leastDraws = 32
)

// ErrMetadataLimit is the ErrQuota of a project that has taken too much of the room for files.
var ErrMetadataLimit = fmt.Errorf("%w for its number of files and names, since the cluster's metadata is filling up", ErrQuota)

// A metadataSurvey is what the front-end knows of who has filled the metadata.
type metadataSurvey struct {
	hogs atomic.Pointer[map[Ino]bool]
	due  atomic.Pointer[Usage] // the latest, until it has been surveyed

	// Only SurveyMetadata uses these.
	owners   []Ino // of the records that were drawn, the oldest first
	loggedAt Time
}

func (s *metadataSurvey) isHog(id Ino) bool {
	hogs := s.hogs.Load()
	return hogs != nil && (*hogs)[id]
}

func (s *metadataSurvey) hasHogs() bool {
	hogs := s.hogs.Load()
	return hogs != nil && len(*hogs) > 0
}

// withinMetadataLimit applies to every change but a delete, since each leaves some record.
func (f *FS) withinMetadataLimit(id Ino) error {
	if f.metadataSurvey.isHog(id) {
		return ErrMetadataLimit
	}
	return nil
}

// SurveyMetadata finds the projects that have too much of the metadata, if Usage has been called since it last did.
// It reads nothing while no project can have that much. Only one goroutine may call it.
func (f *FS) SurveyMetadata(ctx context.Context) error {
	u := f.metadataSurvey.due.Swap(nil)
	if u == nil {
		return nil
	}
	free := float64(u.FreeFiles) / float64(u.Files)
	used, s := 1-free, &f.metadataSurvey
	hasQuota := func(id project.ID) bool { return f.ledger.Recall(id).Quota > 0 }
	if used <= maxExcess*free || !slices.ContainsFunc(f.ledger.Remembered(), hasQuota) {
		s.owners = nil
		s.hogs.Store(nil)
		return nil
	}
	draws := max(sampleSize-len(s.owners), sampleSize/len(f.session.Map().Sessions), leastDraws)
	drawn, err := f.drawOwners(ctx, draws)
	if err != nil {
		return translate(err)
	}
	s.owners = append(s.owners, drawn...)
	s.owners = s.owners[max(len(s.owners)-sampleSize, 0):]

	parts, hogs := map[Ino]float64{}, map[Ino]bool{}
	for _, id := range s.owners {
		parts[id] += used / float64(len(s.owners))
	}
	for _, id := range slices.Sorted(maps.Keys(parts)) {
		quota := f.ledger.Recall(project.ID(id)).Quota
		entitled := float64(quota) / float64(max(u.Bytes, 1))
		if quota == 0 || parts[id]-entitled <= maxExcess*free {
			continue
		}
		hogs[id] = true
		if !s.isHog(id) {
			f.logMetadataHog(id, parts[id])
		}
	}
	s.hogs.Store(&hogs)
	return nil
}

// drawOwners returns the projects of up to n records, with 0 for those of none. A record is as likely as it is long.
func (f *FS) drawOwners(ctx context.Context, n int) (owners []Ino, _ error) {
	pages, err := f.db.Cells().Sample(ctx, n)
	if err != nil {
		return nil, err
	}
	var inos []Ino
	for _, body := range pages {
		key := drawKey(tree.LeafRecords(body), f.session.Random())
		if len(key) > schema.LaneKeySize && key[0] == keyspace.Lanes || len(key) >= schema.InodeKeySize && key[0] == keyspace.Inodes {
			ino, _, _ := schema.ParseKey(key)
			inos = append(inos, ino)
		} else {
			owners = append(owners, 0)
		}
	}
	inodes, err := readInodes(f.db.View(ctx), inos)
	for _, n := range inodes {
		owners = append(owners, n.Project)
	}
	return owners, err
}

func drawKey(records []tree.Record, random uint64) []byte {
	sizeOf := func(r tree.Record) uint64 { return uint64(len(r.Key) + len(r.Value)) }
	var total uint64
	for _, r := range records {
		total += sizeOf(r)
	}
	at := random % max(total, 1)
	for _, r := range records {
		if at < sizeOf(r) {
			return r.Key
		}
		at -= sizeOf(r)
	}
	return nil
}

func (f *FS) logMetadataHog(id Ino, part float64) {
	if now := f.now(); now-f.metadataSurvey.loggedAt > Time(time.Minute) {
		f.metadataSurvey.loggedAt = now
		f.session.Logger().Warn("a project has too much of the metadata, and may only read and delete; remove some of its files, or raise its quota",
			"project_inode", uint64(id), "percent", int(100*part))
	}
}
