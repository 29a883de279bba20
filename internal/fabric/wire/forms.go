package wire

import (
	"bufio"
	"io"

	"shoal/internal/fabric"
)

// Forms says which forms of a Bulk write an enclosure takes.
type Forms struct{ dataSums, sparse bool }

// AskForForms asks the enclosure behind a new connection. A connection never
// outlives its enclosure, so the answer stays true.
func AskForForms(conn io.ReadWriter) (f Forms, err error) {
	f.sparse, err = Ask(conn, SparseWrites)
	f.dataSums = f.sparse
	if err == nil && !f.sparse {
		f.dataSums, err = Ask(conn, DataSums)
	}
	return f, err
}

// Apply gives r the best of the forms, if it is a Bulk write.
func (f Forms) Apply(r *Request) {
	if r.Space == fabric.Bulk && len(r.Patches) > 0 {
		r.HasDataSum = f.dataSums
		r.MayBeSparse = f.sparse
	}
}

// Ask sends a verb on a connection that has nothing in flight, and reports whether the enclosure accepts it.
func Ask(conn io.ReadWriter, verb fabric.Verb) (bool, error) {
	var b Batch
	b.AddRequest(&Request{Verb: verb})
	if err := b.Flush(conn); err != nil {
		return false, err
	}
	return readConsent(conn)
}

// readConsent reads one reply, which must have no bytes, and nothing after it.
func readConsent(in io.Reader) (bool, error) {
	reply, err := DecodeReply(bufio.NewReaderSize(in, ReplyHeaderSize))
	if err == nil && reply.Length > 0 {
		err = ErrCorrupt
	}
	return err == nil && reply.Err == nil, err
}
