package wire

import "shoal/internal/fabric"

// A Frame is a whole request or reply, still encoded, for those who pass it on.
type Frame []byte

// Tag returns the tag that pairs a request with its reply.
func (f Frame) Tag() uint32 { return le.Uint32(f[8:]) }

// RetagRequest changes a request's tag, and returns the most that its reply can take.
func (f Frame) RetagRequest(tag uint32) (replySize int) {
	f.retag(tag, requestHeaderSize)
	return ReplyHeaderSize + int(le.Uint32(f[20:]))
}

// RetagReply changes a reply's tag.
func (f Frame) RetagReply(tag uint32) { f.retag(tag, ReplyHeaderSize) }

// retag leaves the body's sum alone, so that it still holds from end to end.
func (f Frame) retag(tag uint32, headerSize int) {
	le.PutUint32(f[8:], tag)
	le.PutUint32(f, checksum(0, f[4:headerSize]))
}

// A Splitter cuts a stream that arrives in pieces into frames.
type Splitter struct{ partial []byte }

// Requests visits each small request that p completes. It refuses all that Decode
// would, so that a bad one is blamed on its sender and not on the relay. A visit
// may change its frame, but not keep it.
func (s *Splitter) Requests(p []byte, visit func(Frame) error) error {
	return s.split(p, firstRequest, visit)
}

// Replies is Requests for replies, of which it checks only the headers.
func (s *Splitter) Replies(p []byte, visit func(Frame) error) error {
	return s.split(p, firstReply, visit)
}

func (s *Splitter) split(p []byte, first func([]byte) (Frame, error), visit func(Frame) error) error {
	if len(s.partial) > 0 {
		p = append(s.partial, p...)
	}
	rest := p
	for {
		f, err := first(rest)
		if f != nil {
			err = visit(f)
		}
		if err != nil {
			return err
		}
		if f == nil {
			break
		}
		rest = rest[len(f):]
	}
	if len(s.partial) > 0 && len(rest) == len(p) {
		s.partial = p
	} else if s.partial = append(s.partial[:0], rest...); cap(s.partial) > keptCapacity && len(rest) == 0 {
		s.partial = nil
	}
	return nil
}

// firstRequest returns nil if b does not hold a whole request.
func firstRequest(b []byte) (Frame, error) {
	if len(b) < requestHeaderSize {
		return nil, nil
	}
	dataLength, tableLength, ok := requestLengths(b)
	if !ok || !intact(b[:requestHeaderSize]) || le.Uint32(b[20:]) > MaxSmall {
		return nil, ErrCorrupt
	}
	size := requestHeaderSize + tableLength + dataLength
	if len(b) < size {
		return nil, nil
	}
	summed := b[requestHeaderSize:size]
	if fabric.Space(b[18]) != fabric.Fast {
		summed = summed[:tableLength]
	}
	patches := summed[le.Uint32(b[56:]):tableLength]
	if checksum(0, summed) != le.Uint32(b[4:]) || !accountsFor(patches, dataLength) {
		return nil, ErrCorrupt
	}
	if _, sum, found := cutDataSum(patches); found && sum != checksum(0, b[size-dataLength:size]) {
		return nil, ErrCorrupt
	}
	return b[:size], nil
}

// firstReply returns nil if b does not hold a whole reply.
func firstReply(b []byte) (Frame, error) {
	if len(b) < ReplyHeaderSize {
		return nil, nil
	}
	if !intact(b[:ReplyHeaderSize]) {
		return nil, ErrCorrupt
	}
	if size := ReplyHeaderSize + replyLength(b); len(b) >= size {
		return b[:size], nil
	}
	return nil, nil
}
