package nfs

import (
	"context"
	"hash/maphash"

	"shoal/internal/fair"
	"shoal/internal/nfs/rpc"
	"shoal/internal/project"
)

var clueSeed = maphash.MakeSeed()

// queue returns the ticket of a call to the NFS program. Calls about locks and leases need
// none: if they were held back, their clients would lose what they hold.
func (s *Server) queue(h rpc.Head) *fair.Ticket {
	if h.Procedure == procNull || h.Procedure >= uint32(len(procedures)) {
		return nil
	}
	handle := h.Args.Opaque(maxHandle)
	work := fair.Work{Operations: 1}
	if procedures[h.Procedure].effect != reads {
		work.Changes = 1
	}
	if h.Procedure == procRead || h.Procedure == procWrite {
		_, count := decodeRange(&h.Args)
		work.Bytes = int64(count)
	}
	habit := [...]uint64{h.Connection, uint64(h.UID), uint64(h.Procedure)}
	ticket := s.scheduler.Queue(fair.Request{
		Owner: fair.Owner{UID: h.UID},
		Clues: fair.Clues{Object: maphash.Bytes(clueSeed, handle), Habit: maphash.Comparable(clueSeed, habit)},
		Work:  work,
	})
	if ticket.IsHeldOnAGuess() {
		s.checkGuess(ticket, handle)
	}
	return ticket
}

func (s *Server) checkGuess(ticket *fair.Ticket, sealed []byte) {
	h, err := s.sealer.open(sealed, new(sealScratch))
	if err != nil {
		return
	}
	ticket.CheckGuess(func(ctx context.Context) (project.ID, error) {
		attr, err := s.fs.GetAttrIn(ctx, h.realm, h.ino)
		return project.ID(attr.Project), err
	})
}

// queueFrontends returns the ticket of a call to the front-ends program. Only those that do a program's work need one.
// With the rest a mount keeps its leases, open files and paths, for all its users, and they would come too late if they were held back.
func (s *Server) queueFrontends(h rpc.Head) *fair.Ticket {
	switch h.Procedure {
	case frontendsDirs, frontendsGetXattr, frontendsListXattrs:
		h.Procedure = procGetAttr
	case frontendsClone, frontendsChangeXattr, frontendsRenameNoReplace, frontendsExtend:
		h.Procedure = procSetAttr // It is a change that moves no bytes.
	default:
		return nil
	}
	return s.queue(h)
}
