package volume

import (
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"shoal/internal/fs"
)

// Kubernetes stores IDs, so their forms must never change. They may have 128 bytes.
//
//	NAME@INO            a volume that the driver has made
//	NAME@INO/SNAPSHOT   a snapshot that it has made
//	/PATH               a static volume or snapshot: any directory, such as /corpus/.snapshot/v3

var (
	plainName  = regexp.MustCompile(`^[A-Za-z0-9][\w.-]*$`)
	hashedName = regexp.MustCompile(`^_[0-9a-f]+$`)
)

// maxName leaves room for Kubernetes' own names, of which the longest is snapshot-UUID.
const maxName = 48

// storedName returns the name in the cluster for one that a caller has chosen, which may be any text.
func storedName(chosen string) string {
	if len(chosen) <= maxName && plainName.MatchString(chosen) {
		return chosen
	}
	return fmt.Sprintf("_%.20x", sha256.Sum256([]byte(chosen)))
}

func isStoredName(name string) bool {
	return len(name) <= maxName && (plainName.MatchString(name) || hashedName.MatchString(name))
}

// IsStatic reports whether an ID is a path.
func IsStatic(id string) bool { return path.IsAbs(id) }

// TopOf returns the inode number of the top of a volume that the driver has made, or else 0.
func TopOf(id string) fs.Ino {
	if k, isValid := parseKey(id); isValid {
		return k.top
	}
	return 0
}

// A key is the ID of a volume that the driver may have made.
type key struct {
	name string
	top  fs.Ino
}

func (k key) String() string { return fmt.Sprintf("%s@%x", k.name, uint64(k.top)) }

func parseKey(id string) (_ key, isValid bool) {
	name, number, _ := strings.Cut(id, "@")
	top, _ := strconv.ParseUint(number, 16, 64)
	k := key{name, fs.Ino(top)}
	return k, isStoredName(name) && k.String() == id
}

func parseSnapshotID(id string) (_ key, name string, isValid bool) {
	volume, name, _ := strings.Cut(id, "/")
	k, isValid := parseKey(volume)
	return k, name, isValid && isStoredName(name)
}
