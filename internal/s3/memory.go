package s3

import (
	"net/http"

	"shoal/internal/flow"
	"shoal/internal/fs"
)

const (
	// pageCost is the price of a page of a listing, or of all the parts of an object,
	// with names of a usual length. S3's own limits keep the worst within ten times that.
	pageCost = 1 << 20
	// An XML body costs documentByteCost for each of its bytes once it is decoded, and
	// by the limits of boundedTokens never more than maxDocumentCost.
	documentByteCost = 32
	maxDocumentCost  = 24 << 20
)

// A price is what a request must take from the budget, besides its stack.
type price struct {
	share flow.Share
	bytes int64
}

// A pricing finds the price of an operation from its request's headers.
type pricing func(*request) price

func plain(*request) price   { return price{flow.Short, 0} }
func paged(*request) price   { return price{flow.Documents, pageCost} }
func copying(*request) price { return price{flow.Uploads, 2 * fs.StreamMemory} }

// fetching is for a GET or a HEAD. A GET pays anew if its body turns out to be long.
func fetching(r *request) price {
	switch {
	case r.query.Has("partNumber"):
		return paged(r)
	case r.http.Method == http.MethodHead:
		return plain(r)
	}
	return price{flow.Short, fs.StreamMemory}
}

func storing(r *request) price {
	if length := r.http.ContentLength; 0 <= length && length <= fs.StreamMemory {
		return price{flow.Short, fs.StreamMemory}
	}
	return price{flow.Uploads, fs.StreamMemory}
}

func parsing(r *request) price {
	length := r.http.ContentLength
	if length < 0 || length > maxDocument {
		length = maxDocument
	}
	return price{flow.Documents, pageCost + min(length*documentByteCost, maxDocumentCost)}
}

// pay waits until the request has the memory that p names. It gives back what it
// had first, because requests that hold some memory and wait for more can deadlock.
// The budget is fair to access keys, since many clients may come through one proxy.
func (r *request) pay(p price) error {
	r.refund()
	if r.memory == nil {
		r.memory = r.budget.Join("key "+r.credential.ID, r.hangUp)
		if r.conn != nil {
			r.memory.Departed = r.conn.PeerClosed
		}
	}
	p = r.withStack(p)
	r.timer.Pause() // the budget times those that it keeps waiting
	defer r.timer.Start()
	account := r.currentAccount()
	if err := account.Acquire(r.ctx, p.share, p.bytes); err != nil {
		return err
	}
	r.paid, r.account = p, account
	return nil
}

// tryPay is pay for a request that has paid before, and must not wait now.
func (r *request) tryPay(p price) bool {
	p = r.withStack(p)
	account := r.currentAccount()
	if !account.TryAcquire(p.share, p.bytes) {
		return false
	}
	r.refund()
	r.paid, r.account = p, account
	return true
}

// currentAccount goes by the request's project if that has been found, and otherwise by a guess.
func (r *request) currentAccount() flow.Account {
	return r.memory.Under(r.turns.ticket.Limit(r.projectID()))
}

// payAsProject comes before a request reads a body that it will hold for long. If it has paid
// on a wrong guess of its project, it pays again.
func (r *request) payAsProject() error {
	if r.projectID() == 0 || r.currentAccount() == r.account {
		return nil
	}
	if err := r.pay(price{r.paid.share, r.paid.bytes - flow.StackCost}); err != nil {
		return err
	}
	return r.reauthorize() // The wait can be long.
}

func (r *request) withStack(p price) price {
	return price{p.share, min(p.bytes+flow.StackCost, r.budget.ClientLimit(p.share))}
}

// refundBlock gives back the memory for a body that has been stored. Giving an object
// its name can take much longer, and goes faster the more requests do it together.
func (r *request) refundBlock() { r.keepOnly(0) }

// keepOnly gives back all that the request has paid, but for its stack and so many bytes.
func (r *request) keepOnly(bytes int64) {
	unused := max(r.paid.bytes-flow.StackCost-bytes, 0)
	r.account.Release(r.paid.share, unused)
	r.paid.bytes -= unused
}

func (r *request) refund() {
	if r.paid.bytes > 0 {
		r.account.Release(r.paid.share, r.paid.bytes)
		r.paid = price{}
	}
}

// leaveBudget ends a request's use of memory.
func (r *request) leaveBudget() {
	if r.memory != nil {
		r.refund()
		r.memory.Leave()
	}
}
