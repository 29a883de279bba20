package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// A mutation is a transaction that may change names, extents and extended attributes. It is the only way to change those:
// every commit is inspected, and fails if it would change one that a mutation has not declared.
//
// An operation says what it wants of each name or chunk, and the mutation keeps the rules that go with that.
//
//	open       finds a request that has been sent again; checks rights, removed trees and buckets being removed
//	openInode  is open for a change to an inode itself
//	unlink     keeps the inode in the trash, lets it linger, or deletes it
//	setName    writes the entry with the request's id
//	editChunk  writes a chunk, and works out which bytes it has lost
//	setXattrs  writes extended attributes with their inode's digest, if they have room
//	(commit)   moves the times and the link count of each directory whose names have changed
//	(finish)   frees what was dropped, and does all else that must come before the ack
//
// The body may be run many times, and each attempt starts afresh.
type mutation struct {
	f   *FS
	ctx context.Context
	c   Caller
	// onEnd, if not nil, is called when the transaction has ended, before the work that follows a commit.
	onEnd func()

	// These outlast an attempt.
	vacancy vacancy
	// terms counts the times that each of dirs has been declared busy.
	terms [maxDirs]int

	mutationAttempt
	// isCommitted tells an error of the transaction from one of the work that follows it.
	isCommitted bool
}

// maxDirs is how many directories one mutation can open. A rename needs two.
const maxDirs = 2

// A mutationAttempt is what one run of a mutation's body has asked for.
type mutationAttempt struct {
	*txn.Tx
	// declared has the keys of the entries, chunks and extended attributes that it may change.
	declared [][]byte
	dirs     []*dirChange
	// ofInode is the change to the inode that openInode was given.
	ofInode Delta
	// repeatedIn is set if another copy of the request has made the change. It has that change's directories.
	repeatedIn []Ino
	// dropped has the bytes that each edited chunk has lost.
	dropped []*schema.Extents
	garbage garbage
	// unlisted is the path of a change by key, if its directory is not on the fence lists.
	unlisted []Ino
	// endRemoval, if not nil, shuts clients out of a tree that has lost its name.
	endRemoval func() error
}

func (f *FS) newMutation(ctx context.Context, c Caller) *mutation {
	return &mutation{f: f, ctx: ctx, c: c}
}

// run commits what body asks for, as FS.run does, and then finishes the change.
func (m *mutation) run(body func() error) error {
	attempt := func(tx *txn.Tx) error { return m.attempt(tx, body) }
	return m.finish(m.f.transact(m.ctx, m.requireDeclared, attempt))
}

// runDelete is run for a transaction that removes a name. If there is no room
// even for that, it waits, since the reserve can be used up for a while: other
// sessions may have taken its cells in advance, and the tombstone of a new name
// is longer than its entry was. The sweep gives back both.
//
// A request cannot outwait the stamps that may have overtaken it, so a long wait
// ends in ErrTooOld. Clients answer that by sending the request again.
func (m *mutation) runDelete(body func() error) error {
	const patience, pause = schema.TombstoneTTL + time.Minute, time.Second
	for deadline := time.Now().Add(patience); ; {
		// The delete of an absent key would free nothing, so it does not wait.
		var freesRoom bool
		err := m.f.transact(m.ctx, m.requireDeclared, func(tx *txn.Tx) error {
			err := m.attempt(tx, body)
			_, isPrerequisite := err.(prerequisite)
			freesRoom = isPrerequisite || tx.Writes()
			return err
		})
		if !errors.Is(err, ErrNoSpace) || !freesRoom || time.Now().After(deadline) {
			return m.finish(err)
		}
		if err := pace.Sleep(m.ctx, pause); err != nil {
			return m.finish(err)
		}
	}
}

func (m *mutation) attempt(tx *txn.Tx, body func() error) error {
	m.mutationAttempt = mutationAttempt{Tx: tx}
	if err := body(); err != nil {
		return m.paceRefusal(ignoring(err, errAlreadyDone))
	}
	return m.touchDirs()
}

// finish is given the outcome of the transaction.
func (m *mutation) finish(err error) error {
	if m.onEnd != nil {
		m.onEnd()
	}
	if err != nil {
		return err
	}
	m.isCommitted = true
	m.listIfBusy()
	for _, list := range m.dropped {
		m.f.release(*list)
	}
	// Upkeep must leave the reapers to the deletes of clients.
	isUpkeep := m.c.removal != nil || txn.RequestOf(m.ctx) == nil
	if !isUpkeep {
		m.f.reap(m.garbage)
	}
	err = m.closeDirs()
	if isUpkeep {
		err = cmp.Or(err, m.f.reapNow(m.ctx, m.garbage))
	}
	if err == nil && m.endRemoval != nil {
		err = m.endRemoval()
	}
	return err
}

// errBypassesMutation is a bug in this package.
var errBypassesMutation = errors.New("a name or a chunk may change only through a mutation")

// requireDeclared is the txn.Inspector of a mutation.
func (m *mutation) requireDeclared(key, old, new []byte) error {
	if slices.ContainsFunc(m.declared, func(declared []byte) bool { return bytes.Equal(declared, key) }) {
		return nil
	}
	return refuseNamesAndExtents(key, old, new)
}

// refuseNamesAndExtents is the txn.Inspector of every other transaction.
func refuseNamesAndExtents(key, old, new []byte) error {
	if key[0] != keyspace.Inodes && key[0] != keyspace.Lanes {
		return nil
	}
	var isChanged bool
	if _, kind, _ := schema.ParseKey(key); kind == schema.EntryRecord {
		before, _ := schema.DecodeTarget(old)
		after, _ := schema.DecodeTarget(new)
		isChanged = before != after
	} else if schema.IsChunkKey(key) {
		isChanged = !bytes.Equal(old, new)
	} else if kind == schema.XattrRecord {
		isChanged = new != nil && !bytes.Equal(old, new) // They are deleted after their inode, as other garbage is.
	}
	if isChanged {
		return fmt.Errorf("%w: key %x", errBypassesMutation, key)
	}
	return nil
}
