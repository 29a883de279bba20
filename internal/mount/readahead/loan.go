package readahead

// A Loan is the bytes of one read, where they lie. They are the borrower's until Release, and must not be changed.
type Loan struct {
	Parts [][]byte
	Len   int // of all the parts
	// WasReady says that the read found all its bytes fetched already.
	WasReady bool

	reader *Reader
	pieces []*piece
	// topUp, if not nil, starts the fetches that have been put off until the read is answered.
	topUp func()
}

// LoanOf returns a Loan of bytes that no Reader owns.
func LoanOf(p []byte) *Loan { return &Loan{Parts: [][]byte{p}, Len: len(p)} }

func (l *Loan) add(part []byte) {
	l.Parts = append(l.Parts, part)
	l.Len += len(part)
}

// CopyTo may be given the read's own buffer. It returns the part of p that it has filled.
func (l *Loan) CopyTo(p []byte) []byte {
	p = p[:0]
	for _, part := range l.Parts {
		p = append(p, part...)
	}
	return p
}

// Release must be called once.
func (l *Loan) Release() {
	if len(l.pieces) > 0 {
		l.reader.release(l.pieces)
	}
	if l.topUp != nil {
		l.topUp()
	}
}
