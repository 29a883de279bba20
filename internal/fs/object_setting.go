package fs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A bucket's settings are records of their own, which only its owner or root may change.
//
//	key    | Settings | kind | bucket's inode |
//	value  | version | uid | gid | written | content |
//
// They belong to the inode, so a new bucket of the same name starts with none. One that is
// cleared keeps its record, and with it the stamp that stops an older request from bringing
// the setting back. The sweep removes it once the bucket has gone.
const (
	settingVersion = 1
	settingKeySize = 1 + 1 + 8
	// MaxSetting bounds the content of a setting.
	MaxSetting = txn.MaxValue - 32
)

// A SettingKind says what a setting is about.
type SettingKind byte

const (
	BucketTags SettingKind = 't'
	Lifecycle  SettingKind = 'l'
)

// A Setting is what a protocol has attached to a bucket.
type Setting struct {
	Kind    SettingKind
	Bucket  Ino
	Content []byte // empty if there is none
	// Who set it, and when.
	UID, GID uint32
	Written  Time
}

func settingKey(kind SettingKind, bucket Ino) []byte {
	return codec.Writer{keyspace.Settings, byte(kind)}.Word(uint64(bucket))
}

func (s Setting) encode() []byte {
	return codec.Writer{settingVersion}.Uint(uint64(s.UID)).Uint(uint64(s.GID)).Word(uint64(s.Written)).Bytes(s.Content)
}

func readSetting(r *codec.Reader, key []byte) Setting {
	r.Require(r.Byte() == settingVersion)
	return Setting{
		Kind: SettingKind(key[1]), Bucket: Ino(binary.BigEndian.Uint64(key[2:])),
		UID: uint32(r.Uint()), GID: uint32(r.Uint()), Written: Time(r.Word()), Content: bytes.Clone(r.Bytes()),
	}
}

func decodeSetting(key, value []byte) Setting {
	r := codec.NewReader(value)
	return readSetting(&r, key)
}

func checkSetting(key, value []byte) error {
	if len(key) != settingKeySize {
		return txn.ErrMalformed
	}
	r := codec.NewReader(value)
	readSetting(&r, key)
	return r.End()
}

// SetSetting replaces a setting of a bucket. Empty content clears it.
func (f *FS) SetSetting(ctx context.Context, c Caller, bucket string, kind SettingKind, content []byte) error {
	p, err := parsePath(bucket, "")
	if err != nil {
		return err
	}
	if len(content) > MaxSetting {
		return ErrTooLarge
	}
	ctx = f.begin(ctx, c)
	return f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil {
			return err
		}
		if !c.owns(watchInode(tx, t.bucket(), nil).Attr) {
			return ErrNotOwner
		}
		key := settingKey(kind, t.bucket())
		// A full cluster must still let its users call off an expiry.
		if len(content) > 0 || tx.Get(key) == nil {
			tx.Refuse(f.mayGrow())
		}
		stampInode(tx, t.bucket()) // The setting would go with the bucket.
		tx.Put(key, Setting{Content: content, UID: c.UID, GID: c.GID, Written: f.now()}.encode())
		return nil
	})
}

// Setting returns the content of a bucket's setting, which is empty if there is none.
func (f *FS) Setting(ctx context.Context, c Caller, bucket string, kind SettingKind) (content []byte, _ error) {
	p, err := parsePath(bucket, "")
	if err != nil {
		return nil, err
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil {
			return err
		}
		key := settingKey(kind, t.bucket())
		content = decodeSetting(key, tx.Get(key)).Content
		return c.maySearch(tx, t.bucket())
	})
	return content, err
}

// SettingOf returns a bucket's setting, whose content is empty if there is none. It checks no permissions.
func (f *FS) SettingOf(ctx context.Context, bucket Ino, kind SettingKind) (Setting, error) {
	key := settingKey(kind, bucket)
	value, err := f.db.Get(ctx, key)
	return decodeSetting(key, value), translate(err)
}

// Settings returns all the settings of one kind. Some may be of buckets that have gone.
func (f *FS) Settings(ctx context.Context, kind SettingKind) (settings []Setting, _ error) {
	prefix := []byte{keyspace.Settings, byte(kind)}
	err := f.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if s := decodeSetting(key, value); len(s.Content) > 0 {
			settings = append(settings, s)
		}
		return true
	})
	return settings, translate(err)
}

func (f *FS) sweepSetting(ctx context.Context, key []byte) error {
	bucket := Ino(binary.BigEndian.Uint64(key[2:]))
	if value, err := f.db.Get(ctx, bucket.Key()); err != nil || value != nil {
		return err
	}
	return f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Put(key, nil)
		return nil
	})
}

// requireInForce makes tx depend on a setting's not having changed. It only watches
// the record, since an intent there would let all of a bucket's expiries in one at a time.
func (s Setting) requireInForce(tx *txn.Tx) error {
	key, encoded := settingKey(s.Kind, s.Bucket), s.encode()
	isInForce := bytes.Equal(tx.Peek(key), encoded)
	tx.HoldWatches()
	tx.Watch(key, func(value []byte) bool { return bytes.Equal(value, encoded) == isInForce })
	if !isInForce {
		return ErrChanged
	}
	return nil
}

// Expire deletes the file under a key, with the rights of whoever made a setting, if isDue
// says so. The judgement and the removal are one transaction, which also checks that the setting
// still stands. So however long ago the caller listed the key, and however long it is paused,
// it removes nothing that has since been replaced, written, retagged or reprieved. It then
// returns ErrChanged, or ErrNotFound.
func (f *FS) Expire(ctx context.Context, by Setting, bucket, key string, isDue func(Object) bool) error {
	c := Caller{UID: by.UID, GID: by.GID, HasGrant: true, Arrived: time.Now()}
	exists := func(o *Object) error {
		if o == nil || o.Kind != Regular {
			return ErrNotFound
		}
		return nil
	}
	return f.delete(ctx, c, bucket, key, exists, nil, func(tx *txn.Tx, t trail, s *slot) (err error) {
		tx.LeaveNoTrace() // Nobody is told of a refusal, so none need be final.
		if s.Kind != Regular || t.bucket() != by.Bucket {
			return ErrChanged
		}
		n := schema.DecodeInode(s.Ino, tx.Get(s.Ino.Key()))
		o := objectOf(&n, t.named)
		o.Meta, err = f.readMeta(ctx, tx, &n)
		if err == nil && !isDue(o) {
			err = ErrChanged
		}
		if err = cmp.Or(err, by.requireInForce(tx)); err != nil {
			return err
		}
		return f.requireSealed(ctx, &n)
	})
}

// ExpireUploads aborts those uploads of a setting's bucket that isDue picks, whoever began
// them. It returns ErrChanged once the setting no longer stands.
func (f *FS) ExpireUploads(ctx context.Context, by Setting, isDue func(Upload) bool) error {
	ctx = txn.WithoutRequest(ctx)
	return f.scanUploads(ctx, by.Bucket, func(u Upload) error {
		if !isDue(u) {
			return nil
		}
		return ignoring(f.abortIf(ctx, by.Bucket, u, by.requireInForce), ErrNoUpload)
	})
}
