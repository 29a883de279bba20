//go:build !amd64 || purego

package crc32c

func update(sum uint32, p []byte) uint32 { return updatePortably(sum, p) }
