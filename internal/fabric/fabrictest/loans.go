package fabrictest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shoal/internal/crc32c"
	"shoal/internal/fabric"
)

// raggedLoan returns a loan of so many blocks, the memory that it borrows, and its bytes.
// Its payloads are cut at random, and some of the pieces are fabric.Zeros.
func raggedLoan(seed uint64, blocks int) (_ *fabric.Loan, memory, want []byte) {
	rng := rand.New(rand.NewPCG(seed, 0))
	memory = random(blocks * fabric.PayloadSize)
	var payloads [][]byte
	for rest := memory; len(rest) > 0; {
		piece := rest[:min(len(rest), 1+rng.IntN(len(memory))>>rng.IntN(12))]
		rest = rest[len(piece):]
		if rng.IntN(4) == 0 {
			piece = fabric.Zeros(len(piece))
		}
		payloads = append(payloads, piece)
	}
	var trailers []byte
	for payload := range slices.Chunk(bytes.Join(payloads, nil), fabric.PayloadSize) {
		trailer := random(fabric.TrailerSize)
		trailers = append(trailers, trailer...)
		want = append(append(want, payload...), trailer...)
	}
	return fabric.Lend(payloads, trailers, crc32c.Update(0, want)), memory, want
}

func writesLoans(s *subject) {
	for seed, blocks := range []int{fabric.MaxTransfer / block, 70, 17, 2, 1, 1} {
		loan, _, want := raggedLoan(uint64(seed), blocks)
		s.expect(nil, write(bulk, fabric.Patch{Offset: block, Loan: loan}))
		s.expectBytes(bulk, block, want)
		s.expect(fabric.ErrInvalid, write(fast, fabric.Patch{Loan: loan}))
		s.expect(fabric.ErrInvalid, write(bulk, fabric.Patch{Loan: loan, Data: want}))
	}
}

// The writes are more than the sockets hold, so some are recalled when they have been partly sent.
func aLoanIsRecalledWithoutWaiting(s *subject) {
	const count = 6
	var ops [count]*fabric.Op
	var memories, wants [count][]byte
	for i := range ops {
		s.expect(nil, write(bulk, at(0, random(block)))) // This opens the connections.
		patch := fabric.Patch{Offset: int64(i) * fabric.MaxTransfer}
		patch.Loan, memories[i], wants[i] = raggedLoan(uint64(i), fabric.MaxTransfer/block)
		ops[i] = write(bulk, patch)
	}
	s.rig.Server(0).Freeze()
	var done sync.WaitGroup
	done.Add(count)
	for _, op := range ops {
		s.link.Start(op, &done)
	}
	time.Sleep(50 * time.Millisecond)
	for i, op := range ops {
		op.Patches[0].Loan.Recall()
		clear(memories[i])
	}
	s.rig.Server(0).Thaw()
	done.Wait()
	for i, op := range ops {
		if op.Err != nil {
			s.Fatalf("a recalled write failed: %v", op.Err)
		}
		s.expectBytes(bulk, op.Patches[0].Offset, wants[i])
	}
}
