package nfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"

	"shoal/internal/codec"
	"shoal/internal/former"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/nfs/rpc"
	"shoal/internal/txn"
)

// Only a client's kernel, or its root, can use a port below firstUnprivileged.
const firstUnprivileged = 1024

// Limits on an export, which is one record.
const (
	MaxExportPath = txn.MaxKey - 1
	MaxNetworks   = 64
)

// ErrNoExport means that a path is not exported.
var ErrNoExport = errors.New("no such export")

// ErrExportMoved means that a path still exports the directory that had it before.
var ErrExportMoved = errors.New("the directory that had this path has been renamed, and is still exported under it")

// An Export lets some clients mount a directory, and any directory below it. A path
// may have several, called its rules. They share their file handles, and a client is
// judged by the one with the narrowest network that holds its address.
type Export struct {
	Path     string         `json:"path"`
	Networks []netip.Prefix `json:"networks"`
	ReadOnly bool           `json:"read_only"`
	// RootSquash makes user and group 0 count as nobody.
	RootSquash bool `json:"root_squash"`
	// PrivilegedPort admits only source ports below 1024, which only a client's
	// administrator can use. Without it, any user there can claim to be any other.
	PrivilegedPort bool `json:"privileged_port"`
	// NeedsSecret admits only a MOUNT that gives the secret, where an address says too little:
	// a pod's connections may bear its node's. Handles are sealed, so no other call needs it.
	NeedsSecret bool `json:"needs_secret"`
	secretHash  secretHash
}

type secretHash [16]byte

func hashSecret(secret []byte) secretHash {
	sum := sha256.Sum256(secret)
	return secretHash(sum[:len(secretHash{})])
}

// Limits on an export's secret. Its hash is a quick one, so the secret must be too long to guess.
const minSecret, maxSecret = 16, 1024

// DemandSecret sets NeedsSecret, and the secret.
func (e *Export) DemandSecret(secret string) error {
	if len(secret) < minSecret || len(secret) > maxSecret {
		return fmt.Errorf("an export's secret must have from %d to %d characters", minSecret, maxSecret)
	}
	e.NeedsSecret, e.secretHash = true, hashSecret([]byte(secret))
	return nil
}

func (e *Export) opensTo(secret []byte) bool {
	return !e.NeedsSecret || hashSecret(secret) == e.secretHash
}

// Loopback lists the networks of the machine itself.
func Loopback() []netip.Prefix {
	return []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
}

// AddExport exports the directory that is now at e.Path, to e's networks alone.
// If it is already exported, its rules are replaced and its mounts stay good.
func AddExport(ctx context.Context, db *txn.DB, files *fs.FS, e Export) error {
	return putRule(ctx, db, files, e, func([]Export) []Export { return nil })
}

// ExtendExport is AddExport, but networks that e does not name keep their rules.
// It fails with ErrExportMoved if it would make the mounts of another directory stale.
func ExtendExport(ctx context.Context, db *txn.DB, files *fs.FS, e Export) error {
	if err := refuseIfMoved(ctx, db, files, e.Path); err != nil {
		return fmt.Errorf("export %s: %w", e.Path, err)
	}
	return putRule(ctx, db, files, e, func(old []Export) []Export { return withoutNetworks(old, e.Networks) })
}

// refuseIfMoved leaves it to putRule to judge the path, and to mend a damaged record.
func refuseIfMoved(ctx context.Context, db *txn.DB, files *fs.FS, dir string) error {
	if len(dir) > MaxExportPath {
		return nil
	}
	key := exportKey(dir)
	value, err := db.Get(ctx, key)
	if err != nil || value == nil {
		return err
	}
	exported, _, err := decodeRules(key, value)
	if err != nil {
		return nil
	}
	current, err := walk(ctx, files, fs.Caller{}, fs.Root, path.Clean(dir))
	if err != nil || current == exported {
		return err
	}
	where, err := files.PathOf(ctx, exported)
	if err == nil {
		// A directory in the trash, or in a removed tree, has a path that does not lead to it.
		current, err = walk(ctx, files, fs.Caller{}, fs.Root, where)
	}
	switch {
	case err == nil && current == exported:
		return fmt.Errorf("%w; it is now %q", ErrExportMoved, where)
	case errors.Is(err, fs.ErrStale) || errors.Is(err, fs.ErrNotFound) || errors.Is(err, fs.ErrNotDir) || errors.Is(err, fs.ErrDamaged):
		return nil
	}
	return err
}

func putRule(ctx context.Context, db *txn.DB, files *fs.FS, e Export, keep func(old []Export) []Export) error {
	switch {
	case !path.IsAbs(e.Path) || len(e.Path) > MaxExportPath:
		return fmt.Errorf("export %q: the path must start with / and have at most %d bytes", e.Path, MaxExportPath)
	case len(e.Networks) == 0:
		return fmt.Errorf("export %s: name a network that may mount it", e.Path)
	case slices.ContainsFunc(e.Networks, func(n netip.Prefix) bool { return !n.IsValid() }):
		return fmt.Errorf("export %s: invalid network", e.Path)
	}
	root, err := walk(ctx, files, fs.Caller{}, fs.Root, path.Clean(e.Path))
	if err != nil {
		return fmt.Errorf("export %s: %w", e.Path, err)
	}
	key := exportKey(e.Path)
	return changeExport(db.Stamping(ctx), db, key, func(tx *txn.Tx) error {
		var rules []Export
		// The rules of another directory that once had this path must not open this one.
		// Nor can those of a damaged record be kept, and this is the way to mend one.
		if oldRoot, old, err := decodeRules(key, tx.Get(key)); err == nil && oldRoot == root {
			rules = keep(old)
		}
		rules = append(rules, e)
		if countNetworks(rules) > MaxNetworks {
			return fmt.Errorf("export %s: it can have at most %d networks; use wider ones", e.Path, MaxNetworks)
		}
		// The stamp stops a held call whose other copy was refused for the lack of the export.
		tx.Put(key, encodeRules(root, rules))
		return nil
	})
}

// changeExport is the one way to change an export's record. It keeps the rules that it replaces.
func changeExport(ctx context.Context, db *txn.DB, key []byte, body func(*txn.Tx) error) error {
	return former.Replace(ctx, db, func(tx *txn.Tx) (old former.Record, _ error) {
		if root, _, err := decodeRules(key, tx.Get(key)); err == nil {
			old.Subject = codec.Writer{keyspace.Exports}.Word(uint64(exportIDOf(root, string(key[1:]))))
			old.Value = tx.Get(key)
		}
		return old, body(tx)
	})
}

// loadFormerExports returns each version of the rules that an export has lately had.
func loadFormerExports(ctx context.Context, db *txn.DB) (map[exportID][][]*export, error) {
	records, err := former.Recent(ctx, db, []byte{keyspace.Exports})
	if err != nil {
		return nil, fmt.Errorf("read the former exports: %w", err)
	}
	versions := map[exportID][][]*export{}
	for _, r := range records {
		subject := codec.NewReader(r.Subject[1:])
		id := exportID(subject.Word())
		root, rules, _ := decodeRules(r.Subject[:1], r.Value) // Its path is not kept. A damaged record has no rules.
		var version []*export
		for _, e := range rules {
			version = append(version, &export{Export: e, root: root, id: id})
		}
		versions[id] = append(versions[id], version)
	}
	return versions, nil
}

// RemoveNetworks withdraws an export from some of its networks, and with the last from all.
func RemoveNetworks(ctx context.Context, db *txn.DB, dir string, networks []netip.Prefix) error {
	if len(dir) > MaxExportPath {
		return ErrNoExport
	}
	key := exportKey(dir)
	return changeExport(ctx, db, key, func(tx *txn.Tx) error {
		record := tx.Get(key)
		if record == nil {
			return fmt.Errorf("%s: %w", dir, ErrNoExport)
		}
		root, rules, err := decodeRules(key, record)
		if err != nil {
			return err
		}
		for _, network := range networks {
			if !slices.ContainsFunc(rules, func(e Export) bool { return slices.Contains(e.Networks, network.Masked()) }) {
				return fmt.Errorf("%s to %v: %w", dir, network, ErrNoExport)
			}
		}
		if rules = withoutNetworks(rules, networks); len(rules) == 0 {
			tx.Put(key, nil)
		} else {
			tx.Put(key, encodeRules(root, rules))
		}
		return nil
	})
}

// withoutNetworks takes some networks out of the rules, and drops those that have no other.
func withoutNetworks(rules []Export, networks []netip.Prefix) (left []Export) {
	for _, e := range rules {
		e.Networks = slices.DeleteFunc(slices.Clone(e.Networks), func(n netip.Prefix) bool {
			return slices.ContainsFunc(networks, func(gone netip.Prefix) bool { return gone.Masked() == n })
		})
		if len(e.Networks) > 0 {
			left = append(left, e)
		}
	}
	return left
}

func countNetworks(rules []Export) (n int) {
	for _, e := range rules {
		n += len(e.Networks)
		if e.NeedsSecret {
			n++ // It takes as much of the record.
		}
	}
	return n
}

// RemoveExport makes the handles of an export stale, on every front-end within
// a few seconds. Adding it again revives them.
func RemoveExport(ctx context.Context, db *txn.DB, dir string) error {
	if len(dir) > MaxExportPath {
		return ErrNoExport
	}
	return changeExport(ctx, db, exportKey(dir), func(tx *txn.Tx) error {
		if tx.Get(exportKey(dir)) == nil {
			return fmt.Errorf("%s: %w", dir, ErrNoExport)
		}
		tx.Put(exportKey(dir), nil)
		return nil
	})
}

// ListExports returns the exports in order of path. A new cluster has none.
func ListExports(ctx context.Context, db *txn.DB) ([]Export, error) {
	exports, err := loadExports(ctx, db)
	list := make([]Export, len(exports))
	for i, e := range exports {
		list[i] = e.Export
	}
	return list, err
}

// An export is tied to a directory, not to its name: nobody who can rename
// directories can thereby put another one on show.
type export struct {
	Export
	root fs.Ino
	id   exportID
	// changed is the stamp of the last change that may have given rights.
	changed txn.Stamp
}

// An exportID is a hash of an export's path and root.
type exportID uint64

const exportIDBits = 56

func exportIDOf(root fs.Ino, dir string) exportID {
	sum := sha256.Sum256(codec.Writer{}.Word(uint64(root)).String(dir))
	return exportID(binary.BigEndian.Uint64(sum[:]) >> (64 - exportIDBits))
}

func (e *export) admits(peer netip.AddrPort) bool {
	return e.reaches(peer.Addr()) && (!e.PrivilegedPort || peer.Port() < firstUnprivileged)
}

func (e *export) reaches(addr netip.Addr) bool { return e.narrowest(addr) >= 0 }

// narrowest returns the longest prefix of a network that holds addr, or -1 if none does.
func (e *export) narrowest(addr netip.Addr) int {
	bits := -1
	for _, n := range e.Networks {
		if n.Contains(addr) {
			bits = max(bits, n.Bits())
		}
	}
	return bits
}

// identify fills in who a call counts as.
func (e *export) identify(caller *fs.Caller, c *rpc.Call) {
	who := &c.Credential
	caller.UID, caller.GID, caller.Groups, caller.Arrived = who.UID, who.GID, who.Groups, c.Arrived
	caller.Machine = fs.MachineOf(who.Machine)
	caller.Received = c.ArrivedBy
	caller.FirstSent = c.FirstSent
	caller.RightsChanged = e.changed
	caller.Order = fs.Order{Connection: c.Connection, Position: c.Position}
	if e.RootSquash {
		caller.UID, caller.GID = cmp.Or(who.UID, rpc.Nobody), cmp.Or(who.GID, rpc.Nobody)
		caller.Groups = slices.Clone(who.Groups) // A former rule may need them as they were.
		for i, gid := range caller.Groups {
			caller.Groups[i] = cmp.Or(gid, rpc.Nobody)
		}
	}
}

// walk finds a directory by a clean path. It follows no symbolic link.
func walk(ctx context.Context, files *fs.FS, caller fs.Caller, dir fs.Ino, below string) (fs.Ino, error) {
	for name := range strings.FieldsFuncSeq(below, func(c rune) bool { return c == '/' }) {
		found, _, err := files.Lookup(ctx, caller, dir, name)
		if err != nil {
			return 0, err
		}
		if found.Kind != fs.Directory {
			return 0, fs.ErrNotDir
		}
		dir = found.Ino
	}
	return dir, nil
}

// An export's record:
//
//	key:   keyspace.Exports | path
//	value: version | root inode | count | rule...
//	rule:  flags | [ the secret's hash ] | count | (length | address | prefix bits)...
//
// Package fs reads the root inode too, so that it does not prune that directory.
const exportVersion = 2

const (
	flagReadOnly = 1 << iota
	flagRootSquash
	flagPrivilegedPort
	flagNeedsSecret
)

func exportKey(dir string) []byte { return append([]byte{keyspace.Exports}, path.Clean(dir)...) }

func (e *Export) flags() map[byte]*bool {
	return map[byte]*bool{
		flagReadOnly: &e.ReadOnly, flagRootSquash: &e.RootSquash, flagPrivilegedPort: &e.PrivilegedPort, flagNeedsSecret: &e.NeedsSecret,
	}
}

func encodeRules(root fs.Ino, rules []Export) []byte {
	w := codec.Writer{exportVersion}.Uint(uint64(root)).Uint(uint64(len(rules)))
	for _, e := range rules {
		var flags byte
		for flag, set := range e.flags() {
			if *set {
				flags |= flag
			}
		}
		w = w.Byte(flags)
		if e.NeedsSecret {
			w = w.Bytes(e.secretHash[:])
		}
		w = w.Uint(uint64(len(e.Networks)))
		for _, n := range e.Networks {
			w = w.Bytes(n.Masked().Addr().AsSlice()).Byte(byte(n.Bits()))
		}
	}
	return w
}

func decodeRules(key, value []byte) (root fs.Ino, rules []Export, _ error) {
	dir := string(key[1:])
	r := codec.NewReader(value)
	if version := r.Byte(); version != exportVersion {
		return 0, nil, fmt.Errorf("export %s has format %d, and this build reads %d: %w", dir, version, exportVersion, fs.ErrDamaged)
	}
	root = fs.Ino(r.Uint())
	for range r.Count() {
		e := Export{Path: dir}
		flags := r.Byte()
		for flag, set := range e.flags() {
			*set = flags&flag != 0
		}
		if e.NeedsSecret {
			r.Require(copy(e.secretHash[:], r.Bytes()) == len(e.secretHash))
		}
		for range r.Count() {
			addr, _ := netip.AddrFromSlice(r.Bytes()) // an invalid network contains nobody
			e.Networks = append(e.Networks, netip.PrefixFrom(addr, int(r.Byte())))
		}
		rules = append(rules, e)
	}
	if err := r.End(); err != nil {
		return 0, nil, fmt.Errorf("export %s: %w: %w", dir, err, fs.ErrDamaged)
	}
	return root, rules, nil
}

func loadExports(ctx context.Context, db *txn.DB) (exports []*export, err error) {
	prefix := []byte{keyspace.Exports}
	scanErr := db.ScanStamped(ctx, prefix, keyspace.End(prefix), func(key, value []byte, changed txn.Stamp) bool {
		root, rules, damage := decodeRules(key, value)
		for _, e := range rules {
			exports = append(exports, &export{e, root, exportIDOf(root, e.Path), changed})
		}
		err = damage
		return err == nil
	})
	if err = cmp.Or(scanErr, err); err != nil {
		return nil, fmt.Errorf("read the exports: %w", err)
	}
	return exports, nil
}

// EarlierPaths returns the other paths under which the directory at dir is exported. An export
// stays with its directory, so those still open it after a rename.
func EarlierPaths(ctx context.Context, db *txn.DB, files *fs.FS, dir string) (paths []string, _ error) {
	dir = path.Clean(dir)
	root, err := walk(ctx, files, fs.Caller{}, fs.Root, dir)
	if errors.Is(err, fs.ErrNotFound) || errors.Is(err, fs.ErrNotDir) || errors.Is(err, fs.ErrNameTooLong) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	exports, err := loadExports(ctx, db)
	for _, e := range exports {
		if e.root == root && e.Path != dir {
			paths = append(paths, e.Path)
		}
	}
	return slices.Compact(paths), err
}
