package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// maxSigningKeys bounds a verifier's cache, which is emptied when it is full.
const maxSigningKeys = 4096

// A Verifier checks signatures for one region.
type Verifier struct {
	region string

	mu sync.RWMutex
	// keys saves four HMACs a request. Only a valid signature adds to it.
	keys map[secretAndDay]*signingKey
}

type secretAndDay struct{ secret, day string }

// NewVerifier returns a verifier that refuses signatures for any other region.
func NewVerifier(region string) *Verifier {
	return &Verifier{region: region, keys: map[secretAndDay]*signingKey{}}
}

// Verify checks that s, the signature of r, was made with secret and is in date.
func (v *Verifier) Verify(s *Signature, r *http.Request, query url.Values, secret string, now time.Time) error {
	if s.isVersion2 {
		return s.verifyVersion2(r, query, s.HostBucket, secret, now)
	}
	if s.region() != v.region {
		return fmt.Errorf("%w: expecting '%s'", ErrRegion, v.region)
	}
	if err := s.checkTime(now); err != nil {
		return err
	}
	if err := s.checkCoverage(r.Header); err != nil {
		return err
	}

	id := secretAndDay{secret, s.stamp[:dayLength]}
	v.mu.RLock()
	key, cached := v.keys[id]
	v.mu.RUnlock()
	if !cached {
		key = deriveKey(secret, s.scope)
	}
	if !key.signedRequest(s, r, query) {
		return ErrMismatch
	}
	if !cached {
		v.remember(id, key)
	}
	s.key = key
	return nil
}

func (v *Verifier) remember(id secretAndDay, key *signingKey) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.keys) >= maxSigningKeys {
		clear(v.keys)
	}
	v.keys[secretAndDay{id.secret, strings.Clone(id.day)}] = key
}

// checkCoverage refuses headers that could change what a signed request does.
// Otherwise the holder of a presigned PUT could add x-amz-copy-source, and read
// whatever the signer can.
func (s *Signature) checkCoverage(h http.Header) error {
	if !s.Covers("host") {
		return fmt.Errorf("%w: host", ErrUnsignedHeader)
	}
	for name := range h {
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256" && !s.Covers(name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, strings.ToLower(name))
		}
	}
	return nil
}

// Covers reports whether a header is among those that are signed.
func (s *Signature) Covers(header string) bool {
	for name := range strings.SplitSeq(s.headers, ";") {
		if len(name) == len(header) && strings.EqualFold(name, header) {
			return true
		}
	}
	return false
}

// A signingKey is a secret, narrowed to one scope.
type signingKey struct{ signers sync.Pool }

// A signer is a keyed HMAC with room to build its messages.
type signer struct {
	mac     hash.Hash
	scratch []byte
}

func deriveKey(secret, scope string) *signingKey {
	key := []byte("AWS4" + secret)
	for step := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(step))
		key = mac.Sum(nil)
	}
	return &signingKey{sync.Pool{New: func() any { return &signer{mac: hmac.New(sha256.New, key)} }}}
}

func (k *signingKey) signedRequest(s *Signature, r *http.Request, query url.Values) bool {
	w := k.signers.Get().(*signer)
	defer k.signers.Put(w)
	signedWith := func(appendPath func([]byte, *url.URL) []byte, expect string) bool {
		w.scratch = appendCanonicalRequest(w.scratch[:0], s, r, query, appendPath, expect)
		return w.signed(s, s.value, algorithm, sha256.Sum256(w.scratch))
	}
	signedExpecting := func(expect string) bool {
		// Some clients, such as curl, sign the path as they spell it.
		return signedWith(appendCanonicalPath, expect) || signedWith(appendPathAsSent, expect)
	}
	// A proxy that answers an Expect header takes it out. It has only one value, which clients spell in two ways.
	return signedExpecting("100-continue") || (s.Covers("expect") && signedExpecting("100-Continue"))
}

// signedPiece checks the signature of a chunk or of the trailer.
func (k *signingKey) signedPiece(s *Signature, claimed, kind string, digest [sha256.Size]byte, lines ...string) bool {
	w := k.signers.Get().(*signer)
	defer k.signers.Put(w)
	return w.signed(s, claimed, kind, digest, lines...)
}

// signed reports whether claimed is the signature of this "string to sign":
//
//	kind \n stamp \n scope \n (line \n)... hex(digest)
func (w *signer) signed(s *Signature, claimed, kind string, digest [sha256.Size]byte, lines ...string) bool {
	b := appendLines(w.scratch[:0], kind, s.stamp, s.scope)
	b = hex.AppendEncode(appendLines(b, lines...), digest[:])
	w.mac.Reset()
	w.mac.Write(b)
	b = w.mac.Sum(b[:0])
	b = append(hex.AppendEncode(b, b), claimed...)
	w.scratch = b
	return hmac.Equal(b[sha256.Size:3*sha256.Size], b[3*sha256.Size:])
}

func appendLines(b []byte, lines ...string) []byte {
	for _, line := range lines {
		b = append(append(b, line...), '\n')
	}
	return b
}
