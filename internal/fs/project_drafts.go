package fs

import (
	"shoal/internal/fs/schema"
	"shoal/internal/project"
)

// A long upload's inode is written as it grows, before it has a name. If its project has a quota, that
// inode names the project and has the length so far, and so the ledger counts it like any file.
//
// An upload must not be refused for its own bytes, nor for those of the others in its checkpoint. So one
// that began while its project had room is let through at its end. It is cut short only if the rest of the
// project reaches twice the quota, which leaves room to replace every file at once.
// See journal/bugs/hoard4-puts-that-have-not-ended.md.

// A DraftCharge says whose quota a draft counts towards while it grows.
type DraftCharge struct {
	Project Ino
	// MayHaveAdded is what an earlier attempt at the request may have put into the project.
	MayHaveAdded int64
	// RetriedSize is the length of a retry's content. The draft of its last attempt may count for as much, until that is freed.
	RetriedSize int64
}

// HasRoomFor reports whether a long upload may begin.
func (f *FS) HasRoomFor(charge DraftCharge) bool {
	p := f.ledger.Recall(project.ID(charge.Project))
	p.Bytes -= charge.RetriedSize
	return !p.IsOverQuota() && f.withinHeldLimit(charge.Project) == nil
}

// A draftAccount is what a draft has been counted for.
type draftAccount struct {
	DraftCharge
	beganWithRoom bool
	bytes         int64
}

func (f *FS) openAccount(charge DraftCharge) draftAccount {
	return draftAccount{DraftCharge: charge, beganWithRoom: f.HasRoomFor(charge)}
}

// count adds a batch to the draft's account. It returns the inode's new record, or none if no quota applies.
func (d *Draft) count(batch []pendingData) ([]schema.Record, error) {
	a := &d.account
	p := d.f.ledger.Recall(project.ID(a.Project))
	if p.Quota == 0 {
		return nil, nil
	}
	if rest := p.Bytes - a.bytes - max(a.MayHaveAdded, a.RetriedSize); rest/2 >= p.Quota {
		return nil, ErrQuota
	}
	for _, one := range batch {
		for _, e := range one.Extents {
			a.bytes += e.End() - e.Offset
		}
	}
	d.written.Project = a.Project
	d.written.Size = a.bytes
	return []schema.Record{{Key: d.ino.Key(), Value: d.written.Encode()}}, nil
}

// isAdmittedTo reports whether a project's quota has been applied to the draft already, and has its bytes in it.
func (a draftAccount) isAdmittedTo(id Ino) bool {
	return a.beganWithRoom && a.bytes > 0 && a.Project == id
}
