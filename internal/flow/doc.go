// Package flow decides which connections and requests a front-end takes on, so
// that its memory is bounded whatever clients send, over all protocols together.
// Enclosures and servers bound their admin ports with it too.
//
// A client is a stranger until it has shown a right to something: a signature
// over S3, or a file handle over NFS. The two cases call for opposite remedies.
//
//   - Nobody may be kept waiting for what strangers hold, because there can be any
//     number of them and they may share an address with honest clients. So the
//     Table of connections never refuses and never waits. When it is full, it
//     closes an old connection to make room for the new one.
//   - Clients with rights must not be dropped for being many, because a checkpoint
//     is exactly that. So their requests wait for their turn at the Budget.
package flow
