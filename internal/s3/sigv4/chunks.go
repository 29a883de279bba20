package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"strconv"
	"strings"
)

const (
	maxLine         = 512 // of a chunk's header, or of a trailing header
	maxTrailerLines = 16

	emptySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// A chunkReader decodes aws-chunked:
//
//	size[;chunk-signature=S] CRLF  data CRLF     any number of times
//	0[;chunk-signature=S] CRLF
//	[name:value CRLF]...                         in the TRAILER forms
//	[x-amz-trailer-signature:S CRLF]             if also signed
//	CRLF
//
// Each signature covers the one before, starting from the request's, so chunks
// cannot be dropped, repeated or reordered.
type chunkReader struct {
	in        *bufio.Reader
	signature *Signature
	declared  int64 // the sum of all sizes, or -1
	total     int64 // the sum so far
	left      int64 // unread in this chunk
	err       error
	trailer   map[string]string

	hash     hash.Hash // of this chunk; nil if chunks are unsigned
	digest   [sha256.Size]byte
	claimed  string // this chunk's signature
	previous string // the last that was verified
}

func newChunkReader(s *Signature, body io.Reader, declared int64) *chunkReader {
	c := &chunkReader{in: bufio.NewReaderSize(body, maxLine), signature: s, declared: declared, previous: s.value}
	if s.payload != unsignedChunksTrailer {
		c.hash = sha256.New()
	}
	return c
}

func (c *chunkReader) Read(p []byte) (n int, err error) {
	if c.err == nil && c.left == 0 {
		c.err = c.beginChunk()
	}
	if c.err != nil {
		return 0, c.err
	}
	n, err = c.in.Read(p[:min(int64(len(p)), c.left)])
	if c.hash != nil {
		c.hash.Write(p[:n])
	}
	c.left -= int64(n)
	switch {
	case err == io.EOF:
		c.err = fmt.Errorf("%w: it ends within a chunk", ErrFraming)
	case err != nil:
		c.err = err
	case c.left == 0:
		c.err = c.endChunk()
	}
	return n, c.err
}

// beginChunk returns io.EOF if the chunk is the last, and all is in order.
func (c *chunkReader) beginChunk() error {
	header, err := c.line()
	if err == io.EOF {
		return fmt.Errorf("%w: the final chunk is missing", ErrFraming)
	} else if err != nil {
		return err
	}
	digits, claimed, _ := bytes.Cut(header, []byte(";chunk-signature="))
	size, err := strconv.ParseUint(string(digits), 16, 48)
	if err != nil {
		return fmt.Errorf("%w: a chunk has no size", ErrFraming)
	}
	c.left, c.claimed = int64(size), string(claimed)
	c.total += c.left
	if c.declared >= 0 && (c.total > c.declared || size == 0 && c.total < c.declared) {
		return fmt.Errorf("%w: its length is not x-amz-decoded-content-length", ErrFraming)
	}
	if size > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (c *chunkReader) endChunk() error {
	switch rest, err := c.line(); {
	case err == io.EOF || len(rest) > 0:
		return fmt.Errorf("%w: a chunk does not end where it should", ErrFraming)
	case err != nil:
		return err
	}
	return c.verifyChunk()
}

func (c *chunkReader) verifyChunk() error {
	if c.hash == nil {
		return nil
	}
	c.hash.Sum(c.digest[:0])
	c.hash.Reset()
	if !c.signature.key.signedPiece(c.signature, c.claimed, algorithm+"-PAYLOAD", c.digest, c.previous, emptySHA256) {
		return ErrMismatch
	}
	c.previous = c.claimed
	return nil
}

// readTrailer reads to the end of the body. Clients disagree on where blank
// lines go, so those are skipped.
func (c *chunkReader) readTrailer() error {
	var canonical []byte
	var claimed string
	c.trailer = map[string]string{}
	for range maxTrailerLines {
		line, err := c.line()
		if err == io.EOF {
			return c.verifyTrailer(canonical, claimed)
		} else if err != nil {
			return err
		}
		name, value, isHeader := strings.Cut(string(line), ":")
		name, value = strings.ToLower(name), strings.Trim(value, " \t")
		switch {
		case len(line) == 0:
		case !isHeader || c.signature.payload == signedChunks:
			return fmt.Errorf("%w: something follows the final chunk", ErrFraming)
		case name == "x-amz-trailer-signature":
			claimed = value
		default:
			c.trailer[name] = value
			canonical = appendLines(canonical, name+":"+value)
		}
	}
	return fmt.Errorf("%w: the trailer is too long", ErrFraming)
}

func (c *chunkReader) verifyTrailer(canonical []byte, claimed string) error {
	s := c.signature
	if s.payload == signedChunksTrailer && !s.key.signedPiece(s, claimed, algorithm+"-TRAILER", sha256.Sum256(canonical), c.previous) {
		return ErrMismatch
	}
	return nil
}

// line returns the next line, without its ending, until the next read. It
// returns io.EOF only between lines.
func (c *chunkReader) line() ([]byte, error) {
	line, err := c.in.ReadSlice('\n')
	switch {
	case err == bufio.ErrBufferFull || err == io.EOF && len(line) > 0:
		return nil, fmt.Errorf("%w: a line does not end", ErrFraming)
	case err != nil:
		return nil, err
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}
