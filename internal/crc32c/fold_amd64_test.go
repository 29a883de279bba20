//go:build !purego

package crc32c

import "testing"

func TestReadingAheadAgreesWithThePortableTwin(t *testing.T) { checkEveryLength(t, updateReadingAhead) }
