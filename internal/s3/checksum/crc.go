package checksum

import "encoding/binary"

// Concatenate returns the CRC of the pieces' bytes, without reading them. As
// polynomials, crc(A ‖ B) = crc(A) · x^(8·len(B)) + crc(B): the inversions at
// the start and the end of each CRC cancel.
func (a Algorithm) Concatenate(pieces []Piece) []byte {
	size := algorithms[a].size
	field := residues{modulus: algorithms[a].polynomial, one: 1 << (8*size - 1)}
	var crc uint64
	shift, shiftBytes := field.one, int64(0)
	for _, p := range pieces {
		if p.Size != shiftBytes { // most parts are as long as the one before
			shift, shiftBytes = field.power(field.one>>8, p.Size), p.Size
		}
		var word [8]byte
		copy(word[8-size:], p.Sum)
		crc = field.multiply(crc, shift) ^ binary.BigEndian.Uint64(word[:])
	}
	return binary.BigEndian.AppendUint64(nil, crc)[8-size:]
}

// residues are polynomials over GF(2), modulo that of a CRC. As in the CRC
// itself, the highest bit is x⁰, so a shift to the right multiplies by x.
type residues struct{ modulus, one uint64 }

func (f residues) multiply(a, b uint64) (product uint64) {
	for term := f.one; term != 0; term >>= 1 {
		if a&term != 0 {
			product ^= b
		}
		b = b>>1 ^ (b&1)*f.modulus
	}
	return product
}

func (f residues) power(base uint64, exponent int64) uint64 {
	result := f.one
	for ; exponent > 0; exponent >>= 1 {
		if exponent&1 != 0 {
			result = f.multiply(result, base)
		}
		base = f.multiply(base, base)
	}
	return result
}
