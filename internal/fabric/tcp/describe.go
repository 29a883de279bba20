package tcp

import (
	"encoding/json"
	"fmt"
	"sync"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

// Describe implements fabric.Describer.
func (l *link) Describe() (fabric.Description, error) {
	op := fabric.Op{Verb: wire.Describe, Urgent: true, Into: make([]byte, wire.MaxDescriptionSize)}
	var done sync.WaitGroup
	done.Add(1)
	l.route(call{op: &op, done: &done})
	done.Wait()
	if op.Err != nil {
		return fabric.Description{}, op.Err
	}
	// The answer came over a connection, so there has been a handshake.
	server := l.lastMet.Load()
	description := fabric.Description{ServerRelease: server.Release, ServerIdentity: server.Identity}
	if err := json.Unmarshal(op.Into, &description); err != nil {
		return fabric.Description{}, fmt.Errorf("%w: %w", fabric.ErrUnreachable, err)
	}
	return description, nil
}
