package txn

import (
	"errors"
	"fmt"

	"shoal/internal/codec"
)

// ErrMalformed means that a record does not decode. Its page has the right
// checksum, so it was written that way. That is damage, and never absence.
var ErrMalformed = codec.ErrMalformed

// A Format returns ErrMalformed unless a record decodes. It may be called on
// any goroutine, and must not keep its arguments.
type Format func(key, value []byte) error

// Expect gives the format of the records whose keys start with prefix. From then
// on, no value that fails it reaches a caller: whatever would have read or
// edited the record fails instead. So the decoders above need no error of their
// own, and no caller can forget to look at one.
func (db *DB) Expect(prefix byte, format Format) { db.formats[prefix].Store(&format) }

// checked decodes a record whose value is about to leave this package.
func (db *DB) checked(key, encoded []byte) (record, error) {
	rec, err := decodeRecord(key, encoded)
	if err == nil && rec.value != nil {
		err = db.checkFormat(key, rec.value)
	}
	if err != nil {
		return record{}, err
	}
	return rec, nil
}

func (db *DB) checkFormat(key, value []byte) error {
	if format := db.formats[key[0]].Load(); format != nil {
		if err := (*format)(key, value); err != nil {
			return inRecord(key, err)
		}
	}
	return nil
}

func isDamage(err error) bool { return errors.Is(err, ErrMalformed) || errors.Is(err, ErrDamaged) }

func inRecord(key []byte, err error) error { return fmt.Errorf("record %x: %w", key, err) }
