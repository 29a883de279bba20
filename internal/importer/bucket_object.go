package importer

import (
	"context"
	"io"

	"shoal/internal/replica"
)

// A large object is read in so many ranges at once, which with the one in use make maxWeight.
const rangeSize, rangesAhead = 8 << 20, 3

// An objectReader reads ahead.
type objectReader struct {
	ctx     context.Context
	stop    context.CancelFunc
	objects Objects
	object  replica.Object
	unread  []byte
	// asked is where the ranges that are coming end.
	asked  int64
	coming []chan fetched
}

type fetched struct {
	data []byte
	err  error
}

func newObjectReader(ctx context.Context, objects Objects, o replica.Object, first []byte) *objectReader {
	r := &objectReader{objects: objects, object: o, unread: first, asked: int64(len(first))}
	r.ctx, r.stop = context.WithCancel(ctx)
	r.askAhead()
	return r
}

func (r *objectReader) askAhead() {
	for len(r.coming) < rangesAhead && r.asked < r.object.Size {
		offset, length, result := r.asked, min(rangeSize, r.object.Size-r.asked), make(chan fetched, 1)
		r.asked, r.coming = offset+length, append(r.coming, result)
		go func() {
			data, _, err := r.objects.Read(r.ctx, r.object, offset, length)
			result <- fetched{data, unlessOutage(err)}
		}()
	}
}

func (r *objectReader) Read(into []byte) (int, error) {
	if len(r.unread) == 0 {
		if len(r.coming) == 0 {
			return 0, io.EOF
		}
		next := <-r.coming[0]
		if next.err != nil {
			r.coming[0] <- next // It must not be read past.
			return 0, next.err
		}
		r.unread, r.coming = next.data, r.coming[1:]
		r.askAhead()
	}
	n := copy(into, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *objectReader) Close() error {
	r.stop()
	return nil
}
