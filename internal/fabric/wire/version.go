package wire

// This build can talk to any whose range of versions overlaps with its own.
//
// A server passes requests on without translating them, and merges those of many
// front-ends. So no version of the frames is agreed for a connection, and a frame means
// the same in every version. A new version may add verbs, and forms that a verb shows to be
// understood. An enclosure answers a verb that it does not know with fabric.ErrInvalid, and
// the sender must then do without. A release that can no longer do without raises OldestVersion.
//
// Version 5 adds the checksum of Bulk writes, and the handshake's proof of addresses. Version 4 is
// refused, since whoever relays its handshake gets the connection.
// The Scratch space, sparse writes and shared replies need no version: see sparse.go and shared.go.
const (
	Version       = 5
	OldestVersion = 5
)
