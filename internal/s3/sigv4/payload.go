package sigv4

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// The values of x-amz-content-sha256 that are not hashes.
const (
	unsignedPayload       = "UNSIGNED-PAYLOAD"
	signedChunks          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedChunksTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// A Payload is a request's body, without its framing. Bytes are passed on before
// they are verified, so that chunks can have any size: they may be trusted only
// once Read has returned io.EOF.
type Payload struct {
	io.Reader
	// Size is the length that the client declared, or -1.
	Size int64
}

// Trailer returns a trailing header, by its lower-case name, once Read has returned io.EOF.
func (p Payload) Trailer(name string) string {
	if c, ok := p.Reader.(*chunkReader); ok {
		return c.trailer[name]
	}
	return ""
}

// Payload decodes body, which holds the bytes of r.Body. s must have been verified.
func (s *Signature) Payload(r *http.Request, body io.Reader) (Payload, error) {
	switch s.payload {
	case signedChunks, signedChunksTrailer, unsignedChunksTrailer:
		size := int64(-1)
		if declared := first(r.Header, "X-Amz-Decoded-Content-Length"); declared != "" {
			n, err := strconv.ParseUint(declared, 10, 63)
			if err != nil {
				return Payload{}, fmt.Errorf("%w: x-amz-decoded-content-length is not a length", ErrFraming)
			}
			size = int64(n)
		}
		return Payload{newChunkReader(s, body, size), size}, nil
	}
	if claimsChunks(r.Header) {
		return Payload{}, fmt.Errorf("%w: an aws-chunked body needs a STREAMING one", ErrPayloadForm)
	}
	// A presigned URL may leave the body unsigned, and its request still give a hash.
	claimed := s.payload
	for _, other := range r.Header["X-Amz-Content-Sha256"] {
		if claimed == unsignedPayload && other != "" {
			claimed = other
		} else if other != "" && other != unsignedPayload && !strings.EqualFold(other, claimed) {
			return Payload{}, ErrPayloadHash
		}
	}
	if claimed == unsignedPayload {
		return Payload{body, r.ContentLength}, nil
	}
	if len(claimed) != 2*sha256.Size {
		return Payload{}, ErrPayloadForm
	}
	h := &hashedReader{body: body, hash: sha256.New()}
	if _, err := hex.Decode(h.want[:], []byte(claimed)); err != nil {
		return Payload{}, ErrPayloadForm
	}
	return Payload{h, r.ContentLength}, nil
}

// claimsChunks reports whether the headers describe a body that has framing. The encoding alone
// does not tell: some stores keep it with an object, and a tool that copies one passes it on.
func claimsChunks(h http.Header) bool {
	hasEncoding := strings.Contains(strings.Join(h["Content-Encoding"], ","), "aws-chunked")
	return hasEncoding && first(h, "X-Amz-Decoded-Content-Length") != ""
}

// A hashedReader reads a body whose SHA-256 was given.
type hashedReader struct {
	body      io.Reader
	hash      hash.Hash
	want, got [sha256.Size]byte
}

func (h *hashedReader) Read(p []byte) (int, error) {
	n, err := h.body.Read(p)
	h.hash.Write(p[:n])
	if err == io.EOF && !bytes.Equal(h.hash.Sum(h.got[:0]), h.want[:]) {
		err = ErrPayloadHash
	}
	return n, err
}
