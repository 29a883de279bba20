package access

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"shoal/internal/codec"
	"shoal/internal/txn"
)

// Rights are what a key may do in a bucket, provided that the permissions of
// the files allow it too.
type Rights uint8

const (
	Read  Rights = 1 << iota // get and list
	Write                    // put and delete, and create or remove the bucket itself

	None      Rights = 0
	ReadWrite        = Read | Write
)

// AllBuckets, as the bucket of a grant, stands for every bucket, present and future.
const AllBuckets = "*"

// Anonymous is the id of the key that stands for requests with no signature. It exists
// once it has been granted something, can only read, and acts as the user stranger.
//
// A grant to it lets clients read a bucket with no key; there is no gain to measure. It has none by
// default, because anybody who reaches the S3 port could read. Grant it only buckets that are meant to be
// public. See journal/design/s3-users.md.
const Anonymous = "anonymous"

// stranger is the uid and the gid of the anonymous key. To Linux it means "no id", so no file
// has it. The user nobody would not do, since it owns all that a squashed root makes.
const stranger = 1<<32 - 1

var rightsNames = []string{None: "none", Read: "read", Write: "write", ReadWrite: "read-write"}

func (r Rights) String() string { return rightsNames[r&ReadWrite] }

// MarshalText makes rights readable in JSON.
func (r Rights) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (r *Rights) UnmarshalText(text []byte) error {
	i := slices.Index(rightsNames, string(text))
	if i < 0 {
		return fmt.Errorf("unknown rights %q: use one of %s", text, strings.Join(rightsNames, ", "))
	}
	*r = Rights(i)
	return nil
}

// A Key is an S3 credential, and the POSIX identity that its requests have.
type Key struct {
	ID      string            `json:"id"`
	Secret  string            `json:"secret,omitempty"`
	Name    string            `json:"name"` // for people; need not be unique
	UID     uint32            `json:"uid"`
	GID     uint32            `json:"gid"`
	Grants  map[string]Rights `json:"grants"` // by scope: see grant.go
	Created time.Time         `json:"created"`
	Expires time.Time         `json:"expires,omitzero"` // never, if it is zero
	// Changed is the stamp of its last change, if it comes from Lookup.
	Changed txn.Stamp `json:"-"`
}

func (k *Key) hasExpiredBy(t time.Time) bool { return !k.Expires.IsZero() && !t.Before(k.Expires) }

// LogValue keeps the secret out of logs.
func (k Key) LogValue() slog.Value { return slog.StringValue(k.ID) }

// Limits on the parts of a key.
const (
	MinID, MaxID         = 3, 128
	MinSecret, MaxSecret = 8, 128
	MaxName              = 128
)

func randomID() string     { return "SK" + rand.Text()[:18] }
func randomSecret() string { return (rand.Text() + rand.Text())[:40] }

// validID admits only characters that need no escaping in a signature's scope.
func validID(id string) bool {
	foreign := func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '-' || c == '_' || c == '.')
	}
	return MinID <= len(id) && len(id) <= MaxID && !strings.ContainsFunc(id, foreign)
}

func (k *Key) validate() error {
	switch {
	case !validID(k.ID):
		return fmt.Errorf("%w: an id has %d to %d letters, digits, dots, dashes or underscores", ErrInvalid, MinID, MaxID)
	case len(k.Secret) < MinSecret || len(k.Secret) > MaxSecret:
		return fmt.Errorf("%w: a secret has %d to %d characters", ErrInvalid, MinSecret, MaxSecret)
	case len(k.Name) > MaxName:
		return fmt.Errorf("%w: a name has at most %d characters", ErrInvalid, MaxName)
	}
	for bucket, rights := range k.Grants {
		if k.ID == Anonymous && rights&Write != None {
			return fmt.Errorf("%w: requests with no signature may only read; grant %s=read", ErrInvalid, bucket)
		}
		if err := checkScope(bucket); err != nil {
			return err
		}
	}
	return nil
}

// A key is one record, so that it changes atomically:
//
//	'a' id  →  version | sealed secret | name | uid | gid | created | count | (scope | rights)... [ | expires ]
//
// The secret is sealed with AES-GCM under a key derived from the cluster's, which is
// on no drive. So a drive that is retired or stolen does not give it away. The seal
// covers the id too, so that it cannot be moved to another record.
const recordVersion = 2

// NewSealer returns a cipher for secrets that are kept in the tree. Each purpose has a key of its own.
func NewSealer(clusterKey []byte, purpose string) cipher.AEAD {
	// None of these steps can fail with a key of this length.
	const keyLength = 32
	key, err := hkdf.Key(sha256.New, clusterKey, nil, purpose, keyLength)
	if err != nil {
		panic(err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	sealer, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err)
	}
	return sealer
}

func (k *Key) encode(sealer cipher.AEAD) ([]byte, error) {
	if err := k.validate(); err != nil {
		return nil, err
	}
	sealed := sealer.Seal(nil, nil, []byte(k.Secret), []byte(k.ID))
	w := codec.Writer{recordVersion}.Bytes(sealed).String(k.Name).
		Uint(uint64(k.UID)).Uint(uint64(k.GID)).Int(k.Created.Unix())
	buckets := slices.DeleteFunc(slices.Sorted(maps.Keys(k.Grants)), func(bucket string) bool { return k.Grants[bucket] == None })
	w = w.Uint(uint64(len(buckets)))
	for _, bucket := range buckets {
		w = w.String(bucket).Byte(byte(k.Grants[bucket]))
	}
	if !k.Expires.IsZero() {
		w = w.Int(k.Expires.Unix())
	}
	if len(w) > txn.MaxValue {
		return nil, fmt.Errorf("%w: its grants do not fit in %d bytes; grant %q, or use several keys", ErrInvalid, txn.MaxValue, AllBuckets)
	}
	return w, nil
}

var errVersion = fmt.Errorf("%w, or one written by another version of Shoal", codec.ErrMalformed)

// decode returns a key with its secret.
func decode(sealer cipher.AEAD, id string, record []byte) (*Key, error) {
	k, sealed, err := decodeSealed(id, record)
	if err != nil {
		return nil, err
	}
	secret, err := sealer.Open(nil, nil, sealed, []byte(id))
	if err != nil {
		return nil, fmt.Errorf("%w: %s was made under another cluster key; revoke it, and create it again", ErrNoKey, id)
	}
	k.Secret = string(secret)
	return k, nil
}

// decodeSealed returns a key without its secret, and the secret as it is stored.
func decodeSealed(id string, record []byte) (k *Key, sealed []byte, err error) {
	if record == nil {
		return nil, nil, ErrNoKey
	}
	r := codec.NewReader(record)
	if r.Byte() != recordVersion {
		return nil, nil, fmt.Errorf("access key %s: %w", id, errVersion)
	}
	sealed = r.Bytes()
	k = &Key{
		ID: id, Name: string(r.Bytes()),
		UID: uint32(r.Uint()), GID: uint32(r.Uint()),
		Created: time.Unix(r.Int(), 0).UTC(), Grants: map[string]Rights{},
	}
	if id == Anonymous { // Earlier builds stored the ids of the user nobody.
		k.UID, k.GID = stranger, stranger
	}
	for range r.Count() {
		bucket := string(r.Bytes())
		k.Grants[bucket] = Rights(r.Byte())
	}
	if r.More() {
		k.Expires = time.Unix(r.Int(), 0).UTC()
	}
	if err := r.End(); err != nil {
		return nil, nil, fmt.Errorf("access key %s: %w", id, err)
	}
	return k, sealed, nil
}
