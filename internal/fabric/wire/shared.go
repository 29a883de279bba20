package wire

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// On a connection for BulkReads, a reply's bytes may pass from the enclosure to the server in
// memory that they share (package shared):
//
//  1. The server's first request is ShareMemory, with a random name for itself as the owner.
//     An enclosure that agrees passes the memory's descriptor with its answer.
//  2. Of a shared reply, the enclosure sends only the header, which says where the bytes are.
//     The server sends that on, followed by the bytes.
//  3. The front-end reads them, and later sends a Receipt with that place as its offset.
//     This frees the memory of that reply, and of all before it on the connection.
//
// The server closes its end only when it will send nothing more from the memory for that connection.

// ErrNoDescriptor means that the connection is of no use. A security policy can cause it.
var ErrNoDescriptor = errors.New("the descriptor of the enclosure's shared memory did not arrive")

// AskForMemory takes the first step. It returns nil if the enclosure shares no memory.
func AskForMemory(conn *net.UnixConn, server uint64) (*os.File, error) {
	var b Batch
	b.AddRequest(&Request{Verb: ShareMemory, Owner: server})
	if err := b.Flush(conn); err != nil {
		return nil, err
	}
	first, control := make([]byte, 1), make([]byte, unix.CmsgSpace(4))
	n, controlLength, _, _, err := conn.ReadMsgUnix(first, control)
	if err != nil {
		return nil, err
	}
	memory := passedFile(control[:controlLength])
	agrees, err := readConsent(io.MultiReader(bytes.NewReader(first[:n]), conn))
	switch {
	case !agrees:
		memory.Close()
		return nil, err
	case memory == nil:
		return nil, ErrNoDescriptor
	}
	return memory, nil
}

// passedFile returns nil unless the control messages hold one descriptor.
func passedFile(control []byte) *os.File {
	messages, _ := unix.ParseSocketControlMessage(control)
	if len(messages) != 1 {
		return nil
	}
	fds, _ := unix.ParseUnixRights(&messages[0])
	if len(fds) != 1 {
		return nil
	}
	return os.NewFile(uintptr(fds[0]), "shared memory")
}
