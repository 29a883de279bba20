// Package lane spreads the names of a directory over lanes, by a keyed hash. So a storm of names that
// only increase still lands on many leaves. All of this is part of the format.
//
// Front-ends store a name by its lane. A native mount uses the lane only to choose a front-end.
package lane

import (
	"encoding/binary"
	"strings"

	"github.com/dchest/siphash"
)

const (
	Bits  = 10
	Count = 1 << Bits
)

// A Key is a cluster's own.
type Key [16]byte

// Hash is SipHash-2-4.
func (k *Key) Hash(name string) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(k[0:]), binary.LittleEndian.Uint64(k[8:]), []byte(name))
}

// Of returns the lane of a name.
func (k *Key) Of(name string) uint16 {
	return uint16(k.Hash(withoutTemporarySuffix(name)) >> (64 - Bits))
}

// Programs write a file under its name and one of these, and then rename it. Both
// names get the same lane, so that the rename changes one shared leaf and not two.
var temporarySuffixes = []string{".tmp", ".temp", ".part", ".partial", ".incomplete", ".new", "~"}

func withoutTemporarySuffix(name string) string {
	for _, suffix := range temporarySuffixes {
		if stem, ok := strings.CutSuffix(name, suffix); ok {
			return stem
		}
	}
	return name
}
