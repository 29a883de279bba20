package rpc

import (
	"context"

	"shoal/internal/fair"
	"shoal/internal/flow"
	"shoal/internal/nfs/xdr"
)

// A Head is the start of a call whose rest has yet to be read.
type Head struct {
	Connection     uint64
	Procedure, UID uint32
	Args           xdr.Decoder
}

// queue returns the ticket of the call that starts with head, or nil if it needs none.
func (c *conn) queue(head []byte) *fair.Ticket {
	var h Header
	var credential Credential
	args := xdr.NewDecoder(head)
	if h.decode(&args) != nil || !credential.decode(h.flavour, h.credential) {
		return nil
	}
	c.noteCaller(&h, &credential)
	p := c.server.program(h.program)
	if p == nil || p.Queue == nil {
		return nil
	}
	return p.Queue(Head{c.number, h.Procedure, credential.UID, args})
}

// admitInTurn is admit for a call that has a ticket, which it gives to the slot or cancels.
//
// A call with bulk waits for its turn here, so that a job which is held back does not hold the
// others' memory. A small one waits later, on its worker, and so the calls behind it can be read and dated.
func (c *conn) admitInTurn(ctx context.Context, ticket *fair.Ticket, requestRoom, replyRoom int) (s *slot, err error) {
	if requestRoom+replyRoom > flow.StackCost {
		err = ticket.Wait(ctx)
	}
	if err == nil {
		s, err = c.admit(ctx, c.memory.Under(ticket.Limit(0)), requestRoom, replyRoom)
	}
	if err != nil {
		ticket.Cancel()
		return nil, err
	}
	s.Ticket = ticket
	return s, nil
}
