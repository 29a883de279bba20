package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// An upload is an inode with no name, and each of its parts is another. Extents
// never change inode, or their back-references would look dead. So completing
// an upload makes an object that lists the parts, and the upload lives on as
// their owner for as long as the object does.

// MaxParts is the highest number of a part. It is S3's limit, and bounds the
// memory of whatever reads all the parts of an upload.
const MaxParts = 10_000

// decodeUpload takes an upload's record.
func decodeUpload(key, value []byte) Upload {
	r := codec.NewReader(value)
	return schema.ReadUpload(&r, key)
}

// uploadKeyOf returns the key of the record that names an unfinished upload's inode.
func uploadKeyOf(n *schema.Inode) []byte { return schema.UploadKey(n.Parent, n.Ino, string(n.Name)) }

func decodePart(value []byte) Part {
	r := codec.NewReader(value)
	return schema.ReadPart(&r)
}

// StartUpload begins an upload, if c could put the key now.
func (f *FS) StartUpload(ctx context.Context, c Caller, bucket, key string, meta []byte) (Upload, error) {
	p, err := parsePath(bucket, key)
	if err = cmp.Or(err, Label{Meta: meta}.check()); err != nil {
		return Upload{}, err
	}
	if p.name == "" {
		return Upload{}, ErrBadKey
	}
	ctx = f.begin(ctx, c)
	b := &pendingInode{ino: f.newIno(Regular)}
	defer f.abandon(b)
	u := Upload{ID: b.ino, Key: key, UID: c.UID, Started: f.now(), Meta: meta}
	if f.session.Map().Has(cluster.SortedUploads) {
		u.SortKey = schema.SortKeyOfUpload(key)
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil {
			return err
		}
		if t.blocked {
			return ErrNotDir
		}
		dir := watchInode(tx, t.last(), nil)
		if err := c.mayUseDir(dir, MayWrite|MayExecute); err != nil {
			return err
		}
		if dir.Project == 0 { // The upload's inode names only its bucket.
			tx.Refuse(f.withinPendingQuota(ctx, Root, dir.Ino))
		}
		n := schema.Inode{Attr: Attr{Ino: b.ino, Kind: Regular, UID: c.UID, Project: dir.Project}, Flags: schema.IsUpload, Parent: t.dirs[1]}
		n.Name = []byte(u.SortKey)
		b.with = n.SetBlob(meta)
		f.prepare(ctx, tx, b, &n)
		tx.Put(uploadKeyOf(&n), u.Encode())
		return nil
	})
	b.named = err == nil
	if err != nil {
		return Upload{}, err
	}
	return u, f.keepBucket(ctx, b.written.Parent)
}

// Uploads go with their bucket, so its removal must be overtaken by a newer upload
// or part. Those do not write the bucket's inode, which would make it a lock.
// Instead each side writes first, and then reads what the other writes, so that at
// least one sees the other. The removal marks the bucket as dying, and then calls
// meetUploads. An upload or a part is committed, and then calls keepBucket.

// meetUploads makes a request meet the stamps of a dying bucket's uploads.
func (f *FS) meetUploads(ctx context.Context, bucket Ino) error {
	return f.scanUploads(ctx, bucket, func(u Upload) error {
		// Parts stamp their upload's inode. Unlike a read, a scan meets merged stamps.
		key := u.ID.Key()
		return f.db.Scan(ctx, key, append(key, 0), func(_, _ []byte) bool { return false })
	})
}

// keepBucket makes whoever is removing a bucket look at its uploads again.
func (f *FS) keepBucket(ctx context.Context, bucket Ino) error {
	n, err := f.readInode(ctx, bucket)
	if err == nil && n.Dying != 0 {
		err = f.reprieve(ctx, bucket)
	}
	if errors.Is(err, ErrStale) || n.Is(schema.Removed) {
		return ErrNoBucket // The sweep aborts the upload, if the removal has not.
	}
	return err
}

// findUpload also returns the upload's inode, whose parent is the bucket.
func (f *FS) findUpload(ctx context.Context, c Caller, bucket, key string, id Ino) (u Upload, n schema.Inode, err error) {
	p, err := parsePath(bucket, "")
	if err != nil {
		return u, n, err
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil {
			return err
		}
		tx.LeaveNoTrace() // An upload that is missing will never be there.
		recordKey := schema.UploadKey(t.last(), id, schema.SortKeyOfUpload(key))
		value := tx.Get(recordKey)
		if value == nil {
			recordKey = schema.UploadKey(t.last(), id, "")
			value = tx.Get(recordKey)
		}
		switch u = decodeUpload(recordKey, value); {
		case value == nil || u.Key != key:
			return ErrNoUpload
		case c.UID != 0 && c.UID != u.UID:
			return ErrAccess
		}
		if n = *watchInode(tx, id, nil); !n.Exists() {
			return dangling(id)
		}
		c.Project.Set(n.Project)
		u.Meta, err = readBlob(&n, tx)
		return err
	})
	return u, n, err
}

// Upload finds an upload in progress. Only its owner, or root, may use it.
func (f *FS) Upload(ctx context.Context, c Caller, bucket, key string, id Ino) (Upload, error) {
	u, _, err := f.findUpload(ctx, c, bucket, key, id)
	return u, err
}

// abortAll aborts the uploads of a bucket that has been removed.
func (f *FS) abortAll(ctx context.Context, bucket Ino) error {
	return f.scanUploads(ctx, bucket, func(u Upload) error { return ignoring(f.abort(ctx, bucket, u), ErrNoUpload) })
}

// uploadEdit is inodeEdit for an upload that must still be in progress.
func uploadEdit(id Ino, edit func(*schema.Inode) error) txn.Edit {
	return func(old []byte) ([]byte, error) {
		if n := schema.DecodeInode(id, old); !n.Is(schema.IsUpload) || n.Is(schema.Completed) {
			return nil, ErrNoUpload
		}
		return inodeEdit(id, edit)(old)
	}
}

// PutPart makes a draft a part of an upload, in place of any with that number.
func (f *FS) PutPart(ctx context.Context, c Caller, bucket, key string, id Ino, number int, d *Draft, tag []byte) (Part, error) {
	ctx = f.begin(ctx, c)
	_, upload, err := f.findUpload(ctx, c, bucket, key, id)
	if err = cmp.Or(err, Label{Tag: tag}.check()); err != nil {
		return Part{}, err
	}
	if err := f.withinQuota(upload.Project); err != nil && !d.account.isAdmittedTo(upload.Project) {
		return Part{}, err
	}
	if upload.Project == 0 {
		if err := f.keyWithinPendingQuota(ctx, bucket, key); err != nil {
			return Part{}, err
		}
	}
	if number < 1 || number > MaxParts {
		return Part{}, ErrInvalid
	}
	partKey := id.Numbered(schema.PartRecord, uint64(number))
	n := d.content()
	n.Flags, n.Parent, n.Name = schema.IsPart, id, partKey
	p := Part{Number: number, Size: d.size, Tag: tag, Ino: d.ino, Depth: d.cloneDepth}
	var replaced Part
	err = f.run(ctx, func(tx *txn.Tx) error {
		tx.NeedsRoom(growthTrace)
		tx.FencedByLaterAttempts() // See FencePart.
		f.prepare(ctx, tx, &d.pendingInode, &n)
		var growth int64
		project := schema.DecodeInode(id, tx.Peek(id.Key())).Project
		if project != 0 { // The parts count as the upload's size, towards the quota.
			growth = p.Size - decodePart(tx.Get(partKey)).Size
		}
		tx.Merge(id.Key(), uploadEdit(id, func(u *schema.Inode) error {
			if u.Project != project {
				return txn.Retry() // It has been adopted.
			}
			u.CountUploadChange()
			u.Size += growth
			return nil
		}))
		tx.Edit(partKey, func(old []byte) ([]byte, error) {
			replaced, p.Modified = decodePart(old), f.now()
			return p.Encode(), nil
		})
		return nil
	})
	if d.named = err == nil; d.named && replaced.Ino != 0 {
		f.later(func(ctx context.Context) error { return f.destroy(ctx, replaced.Ino, nil) })
	}
	if err != nil {
		return Part{}, err
	}
	return p, f.keepBucket(ctx, upload.Parent)
}

// Parts lists an upload's parts by number.
func (f *FS) Parts(ctx context.Context, c Caller, bucket, key string, id Ino) ([]Part, error) {
	if _, err := f.Upload(ctx, c, bucket, key, id); err != nil {
		return nil, err
	}
	parts, err := f.scanParts(ctx, id, schema.PartRecord)
	if err == nil { // An abort or a completion may have removed some meanwhile.
		_, err = f.Upload(ctx, c, bucket, key, id)
	}
	return parts, err
}

// PartsOf lists the parts that o was completed from, in order.
func (f *FS) PartsOf(ctx context.Context, o Object) ([]Part, error) {
	if o.Parts == 0 {
		return nil, nil
	}
	var parts []Part
	err := f.In(ctx, o.realm, func(ctx context.Context) (err error) {
		parts, err = f.scanParts(ctx, o.Ino, schema.LayoutRecord)
		for err == nil && len(parts) == 1 && parts[0].Cut != 0 { // A clone has those of its source.
			parts, err = f.scanParts(txn.AsOf(ctx, parts[0].Cut), parts[0].Ino, schema.LayoutRecord)
		}
		return err
	})
	if err == nil && len(parts) != o.Parts {
		err = ErrChanged
	}
	return parts, err
}

func (f *FS) scanParts(ctx context.Context, ino Ino, kind byte) (parts []Part, err error) {
	from, to := ino.Span(kind)
	err = f.db.Scan(ctx, from, to, func(_, value []byte) bool {
		parts = append(parts, decodePart(value))
		return true
	})
	return parts, translate(err)
}

// AbortUpload drops an upload and its parts.
func (f *FS) AbortUpload(ctx context.Context, c Caller, bucket, key string, id Ino) error {
	ctx = f.begin(ctx, c)
	u, n, err := f.findUpload(ctx, c, bucket, key, id)
	if err != nil {
		return err
	}
	return f.abort(ctx, n.Parent, u)
}

func (f *FS) abort(ctx context.Context, bucket Ino, u Upload) error {
	return f.abortIf(ctx, bucket, u, func(*txn.Tx) error { return nil })
}

func (f *FS) abortIf(ctx context.Context, bucket Ino, u Upload, guard func(*txn.Tx) error) error {
	m := f.newMutation(ctx, Caller{})
	err := m.runDelete(func() error {
		if err := guard(m.Tx); err != nil {
			return err
		}
		m.Put(schema.UploadKey(bucket, u.ID, u.SortKey), nil)
		m.Edit(u.ID.Key(), uploadEdit(u.ID, func(n *schema.Inode) error {
			n.Ino = 0
			return nil
		}))
		return nil
	})
	if err == nil {
		f.reap(garbage{records: u.ID})
	}
	return err
}

// A Chooser picks an upload's parts, and labels the object that they will make.
type Chooser = func(Upload, []Part) ([]Part, Label, error)

var errPartsChanged = errors.New("a part was put meanwhile")

// CompleteUpload puts the parts that choose picks, in its order, under the
// upload's key, without copying them. choose may be called more than once.
// Repeating a completion calls choose with the parts that were picked, and
// returns the object, for as long as that exists.
func (f *FS) CompleteUpload(ctx context.Context, c Caller, bucket, key string, id Ino, choose Chooser, cond Condition) (Object, error) {
	ctx = f.begin(ctx, c)
	var refusal error
	noting := cond
	if cond != nil {
		noting = func(current *Object) error {
			refusal = cond(current)
			return refusal
		}
	}
	for {
		o, err := f.complete(ctx, c, bucket, key, id, choose, noting)
		if refusal != nil && errors.Is(err, refusal) {
			// What the condition has met may be the work of another copy of this request.
			if o, again := f.repeatCompletion(txn.WithoutRequest(ctx), c, bucket, key, id, choose); !errors.Is(again, ErrNoUpload) {
				return o, again
			}
		}
		if errors.Is(err, ErrNoUpload) {
			return f.repeatCompletion(txn.WithoutRequest(ctx), c, bucket, key, id, choose)
		}
		if !errors.Is(err, errPartsChanged) {
			return o, err
		}
	}
}

func (f *FS) complete(ctx context.Context, c Caller, bucket, key string, id Ino, choose Chooser, cond Condition) (Object, error) {
	u, _, err := f.findUpload(ctx, c, bucket, key, id)
	if err != nil {
		return Object{}, err
	}
	// The count of changes is read before the parts that it vouches for.
	upload, err := f.readInode(ctx, id)
	if errors.Is(err, ErrStale) || upload.Is(schema.Completed) {
		return Object{}, ErrNoUpload
	}
	all, scanErr := f.scanParts(ctx, id, schema.PartRecord)
	p, pathErr := parsePath(bucket, key)
	if err = cmp.Or(err, scanErr, pathErr); err != nil {
		return Object{}, err
	}
	chosen, label, err := choose(u, slices.Clone(all))
	if err != nil { // A part may be missing only because the upload has just ended.
		_, _, ended := f.findUpload(ctx, c, bucket, key, id)
		err = cmp.Or(ended, err)
	}
	if err = cmp.Or(err, label.check()); err != nil {
		return Object{}, err
	}

	b := &pendingInode{ino: f.newIno(Regular)}
	defer f.abandon(b)
	content := schema.Inode{Attr: Attr{Ino: b.ino}, Tag: label.Tag, Upload: id, Parts: len(chosen)}
	b.with = content.SetBlob(label.Meta)
	unused := make(map[int]Part, len(all))
	for _, part := range all {
		unused[part.Number] = part
	}
	for i, choice := range chosen {
		part, ok := unused[choice.Number]
		if !ok {
			return Object{}, ErrInvalid
		}
		delete(unused, part.Number)
		content.Size += part.Size
		b.with = append(b.with, schema.Record{Key: b.ino.LayoutKey(content.Size, i), Value: part.Encode()})
	}
	content.BaseSize = content.Size
	if err := f.refuseDamagedParts(ctx, chosen); err != nil {
		return Object{}, err
	}

	o, err := f.put(ctx, c, p, b, content, cond, nil, func(tx *txn.Tx) error {
		tx.Put(schema.UploadKey(upload.Parent, id, u.SortKey), nil)
		tx.Edit(id.Key(), uploadEdit(id, func(u *schema.Inode) error {
			if u.UploadVersion() != upload.UploadVersion() {
				return errPartsChanged
			}
			u.Flags, u.Parent = u.Flags&^schema.Unclaimed|schema.Completed, b.ino
			u.Name = nil
			return nil
		}))
		return nil
	})
	if err == nil && len(unused) > 0 {
		f.later(func(ctx context.Context) (err error) {
			for number := range unused {
				err = cmp.Or(err, f.dropPart(ctx, id.Numbered(schema.PartRecord, uint64(number))))
			}
			return err
		})
	}
	return o, err
}

func (f *FS) repeatCompletion(ctx context.Context, c Caller, bucket, key string, id Ino, choose Chooser) (Object, error) {
	o, err := f.Head(ctx, c, bucket, key)
	mayRead := !errors.Is(err, ErrAccess)
	var upload schema.Inode
	if err == nil || !mayRead {
		upload, err = f.readInode(ctx, id)
	}
	if err == nil && !mayRead {
		// Its owner needed no right to read for the first answer, and is told no more now.
		if !upload.Is(schema.Completed) || upload.UID != c.UID {
			return Object{}, ErrNoUpload
		}
		o, err = f.Head(ctx, Caller{}, bucket, key)
	}
	var parts []Part
	if err == nil && upload.Is(schema.Completed) && upload.Parent == o.Ino {
		parts, err = f.PartsOf(ctx, o)
	}
	if err = ignoring(err, ErrNotFound, ErrStale, ErrChanged, ErrAccess); err != nil || len(parts) != o.Parts || parts == nil {
		return Object{}, cmp.Or(err, ErrNoUpload)
	}
	u := Upload{ID: id, Key: key, UID: upload.UID}
	err = f.run(ctx, func(tx *txn.Tx) (err error) {
		if tx.Get(id.Key()) == nil { // The object has gone since, and the blob with it.
			return ErrNoUpload
		}
		u.Meta, err = readBlob(&upload, tx)
		return err
	})
	if err != nil {
		return Object{}, err
	}
	chosen, _, err := choose(u, parts)
	if err == nil && len(chosen) != len(parts) {
		return Object{}, ErrNoUpload // It asks for another object than the one that was made.
	}
	return o, err
}
