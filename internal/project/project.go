// Package project keeps the settings of projects, and accounts for what they use.
//
// Usage is derived, not counted. The truth is in the inodes, each of which names its
// project, and a create or a write changes nothing else. What this package stores is a
// summary, which can be made again from them at any time:
//
//	| Tallies | range | project |      what a project uses in one range of inode numbers
//	| Tallies | range | 0 |            a receipt: when that range was last counted
//	| Projects | project |             its settings, and the sum of its tallies
//	| DirtyZones | session | zone |    a mark: the session may have outdated tallies here
//
// Three rules keep the summary true, whoever dies or is paused:
//
//  1. A tally and its project's sum change in one transaction.
//  2. A session that changes an inode counts that range again afterwards, and corrects
//     its tallies. A correction that was slow may be out of date, and so the session
//     counts once more. See quietTime.
//  3. Before it changes either, a session durably marks the zone around the range as
//     dirty, and the mark stays until rule 2 is met. Another session inherits the marks
//     of one that has been evicted, and counts those zones.
//
// The marks work as the write-intent bitmap of a RAID does. They are coarse and they
// linger, so nearly every change finds its mark there already.
//
// Adding each change to a counter would be simpler. But a counter in the change's own
// transaction is a page that every writer waits for, and one that is flushed later is
// wrong for good once a front-end has died.
package project

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// An ID is the inode number of a project's top directory. 0 means no project.
type ID uint64

// Settings are what an operator chooses for a project.
type Settings struct {
	// Quota is the number of bytes at which writers are refused. 0 means no limit.
	Quota int64
	// HeldLimit takes the quota's place as the limit on HeldBytes.
	HeldLimit int64
	// Trash is how long deleted files are kept. 0 means that there is no trash.
	Trash time.Duration
	Share
}

// Usage is what some inodes take up. What is in the trash is counted apart from the rest.
type Usage struct {
	Bytes      int64 `json:"bytes"`
	Files      int64 `json:"files"`
	TrashBytes int64 `json:"trash_bytes"`
	TrashItems int64 `json:"trash_items"`
	// LingeringBytes are in deleted files that mounts still read. One that its remover has open is in Bytes.
	LingeringBytes int64 `json:"lingering_bytes"`
}

// AddBytes stays at the greatest number, since sparse files can have more bytes than that.
func AddBytes(a, b int64) int64 { return wideSum{low: uint64(a)}.plus(b).clamped() }

// Plus returns the sum of two usages.
func (u Usage) Plus(v Usage) Usage {
	return Usage{
		Bytes:          AddBytes(u.Bytes, v.Bytes),
		Files:          u.Files + v.Files,
		TrashBytes:     AddBytes(u.TrashBytes, v.TrashBytes),
		TrashItems:     u.TrashItems + v.TrashItems,
		LingeringBytes: AddBytes(u.LingeringBytes, v.LingeringBytes),
	}
}

// append leaves out LingeringBytes, which tallies and totals keep at their ends.
func (u Usage) append(w codec.Writer) codec.Writer {
	return w.Int(u.Bytes).Int(u.Files).Int(u.TrashBytes).Int(u.TrashItems)
}

func readUsage(r *codec.Reader) Usage {
	return Usage{Bytes: r.Int(), Files: r.Int(), TrashBytes: r.Int(), TrashItems: r.Int()}
}

// A Project is stored as varints.
//
//	| revision | quota | trash | bytes | files | trash bytes | trash items | [ high bytes | high trash bytes
//	[ weight | bytes a second | operations a second [ held limit | in snapshots | lingering bytes | their high half ] ] ]
type Project struct {
	ID ID // 0 if there is no such project
	Settings
	// Usage shows the total, as far as its numbers reach.
	Usage
	total total
	// InSnapshots is how many bytes only its snapshots held, when they were last measured.
	InSnapshots int64
	// revision rises with every change, so that the record never has an old value again.
	revision uint64
}

// IsOverQuota reports whether the project's writers are to be refused.
func (p Project) IsOverQuota() bool { return p.Quota > 0 && p.Bytes >= p.Quota }

func (id ID) key() []byte { return codec.Writer{keyspace.Projects}.Word(uint64(id)) }

const projectKeySize = 1 + 8

// next returns the record's next value.
func (p Project) next() []byte {
	w := p.total.appendLow(codec.Writer(nil).Uint(p.revision + 1).Int(p.Quota).Int(int64(p.Trash)))
	hasShare := p.Share != Share{} || p.hasHeldPart()
	if hasShare || p.total.isWide() {
		w = p.total.appendHigh(w)
	}
	if hasShare {
		w = p.Share.append(w)
	}
	if p.hasHeldPart() {
		w = p.appendHeldPart(w)
	}
	return w
}

func readProject(r *codec.Reader, id ID) Project {
	p := Project{ID: id, revision: r.Uint()}
	p.Settings = Settings{Quota: r.Int(), Trash: time.Duration(r.Int())}
	p.total = readTotal(r)
	if r.More() {
		p.Share = readShare(r)
	}
	if r.More() {
		p.readHeldPart(r)
	}
	p.Usage = p.total.usage()
	return p
}

func decodeProject(id ID, value []byte) Project {
	if value == nil {
		return Project{}
	}
	r := codec.NewReader(value)
	return readProject(&r, id)
}

// checkRecord is the txn.Format of every record in this package.
func checkRecord(key, value []byte) error {
	r := codec.NewReader(value)
	switch key[0] {
	case keyspace.Projects:
		p := readProject(&r, 0)
		r.Require(len(key) == projectKeySize && p.Quota >= 0 && p.Trash >= 0)
	case keyspace.Tallies:
		if len(key) != tallyKeySize {
			return txn.ErrMalformed
		}
		if parseTallyKey(key).isReceipt() {
			readReceipt(&r)
		} else {
			readTally(&r)
		}
	case keyspace.DirtyZones:
		r.Require(r.Byte() == markValue && len(key) == markKeySize)
	}
	return r.End()
}

// Configure makes tx create a project, or change its settings.
func Configure(tx *txn.Tx, id ID, change func(*Settings)) (before, after Settings) {
	before = decodeProject(id, tx.Peek(id.key())).Settings
	after = before
	change(&after)
	tx.Edit(id.key(), func(old []byte) ([]byte, error) {
		p := decodeProject(id, old)
		if p.Settings != before {
			return nil, txn.Retry()
		}
		p.Settings = after
		return p.next(), nil
	})
	return before, after
}

// Drop makes tx delete a project. Its tallies go as its inodes do.
func Drop(tx *txn.Tx, id ID) { tx.Put(id.key(), nil) }

// WatchTrash returns how long a project keeps what is deleted, and makes tx depend on that.
func WatchTrash(tx *txn.Tx, id ID) time.Duration {
	period := decodeProject(id, tx.Peek(id.key())).Trash
	tx.Watch(id.key(), func(value []byte) bool { return decodeProject(id, value).Trash == period })
	return period
}

// WantsTrash reports whether tx is to keep what it deletes in a project. A hint that
// says so is not checked, which saves a read: what is kept in vain expires at once.
func WantsTrash(tx *txn.Tx, id ID) bool {
	if id == 0 {
		return false
	}
	return decodeProject(id, tx.Peek(id.key())).Trash > 0 || WatchTrash(tx, id) > 0
}

// Get reads a project. If there is none, its ID is 0.
func (l *Ledger) Get(ctx context.Context, id ID) (Project, error) {
	value, err := l.db.Get(ctx, id.key())
	return decodeProject(id, value), err
}

// RefreshPeriod is the pause between a front-end's calls of Refresh.
const RefreshPeriod = 2 * time.Second

// Refresh reads all the projects, and remembers them for Recall.
func (l *Ledger) Refresh(ctx context.Context) (map[ID]Project, error) {
	projects := map[ID]Project{}
	prefix := []byte{keyspace.Projects}
	err := l.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		id := ID(binary.BigEndian.Uint64(key[1:]))
		projects[id] = decodeProject(id, value)
		return true
	})
	if err != nil {
		return nil, err
	}
	l.remembered.Store(&projects)
	return projects, nil
}

// Recall returns a project as Refresh last found it. It takes no lock.
func (l *Ledger) Recall(id ID) Project { return (*l.remembered.Load())[id] }

// Remembered returns, in order, the projects that Refresh last found.
func (l *Ledger) Remembered() []ID { return slices.Sorted(maps.Keys(*l.remembered.Load())) }
