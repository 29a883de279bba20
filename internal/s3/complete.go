package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"shoal/internal/fs"
	"shoal/internal/s3/checksum"
)

// A wantedPart is a part as a completion describes it.
type wantedPart struct {
	PartNumber int
	ETag       string
	Checksums  []struct {
		XMLName xml.Name
		Text    string `xml:",chardata"`
	} `xml:",any"`
}

func (r *request) completeUpload() error {
	ino, err := r.uploadIno()
	if err != nil {
		return err
	}
	// Here alone, a checksum header describes the object and not the body.
	claimed, err := r.claimedChecksum()
	if err != nil {
		return err
	}
	wanted, err := r.readWantedParts()
	if err != nil {
		return err
	}

	var p plan
	choose := func(u fs.Upload, uploaded []fs.Part) ([]fs.Part, fs.Label, error) {
		parts, tags, err := pickParts(wanted, uploaded)
		if err != nil {
			return nil, fs.Label{}, err
		}
		p = planOf(u)
		whole, err := r.describeWhole(p.scheme, claimed, parts, tags)
		return parts, fs.Label{Tag: whole.encode(), Meta: p.meta}, err
	}
	caller := r.alwaysWithReceipt(r.caller, fmt.Appendf(nil, "%d %v", ino, wanted))
	o, err := r.fs.CompleteUpload(r.ctx, caller, r.bucket, r.key, ino, choose, r.writeCondition())
	if errors.Is(err, fs.ErrNoUpload) {
		return r.answerEndedUpload(caller.Attempt, err)
	}
	if err != nil {
		return err
	}

	o.Meta = p.meta
	r.setExpiration(o)
	whole := tagOf(&o)
	d := r.completionResult()
	d.etag(whole)
	d.checksum(whole)
	d.checksumType(whole.scheme)
	return r.reply(d)
}

// answerEndedUpload is for a completion that has found neither its upload nor its object. An earlier attempt may
// have made one that has changed since. Its tag has gone with it, so the answer has none.
func (r *request) answerEndedUpload(a fs.Attempt, refusal error) error {
	earlier, err := r.fs.RecallAttempt(r.ctx, a, r.bucket, r.key)
	if err != nil || !earlier.IsDone {
		return cmp.Or(err, earlier.Doubt(refusal))
	}
	return r.reply(r.completionResult())
}

func (r *request) completionResult() *document {
	d := newDocument("CompleteMultipartUploadResult")
	d.text("Location", r.location())
	d.text("Bucket", r.bucket)
	d.text("Key", r.key)
	return d
}

func (r *request) location() string {
	u := url.URL{Scheme: "http", Host: r.http.Host, Path: r.http.URL.Path}
	if r.http.TLS != nil {
		u.Scheme = "https"
	}
	return u.String()
}

func (r *request) readWantedParts() ([]wantedPart, error) {
	var list struct {
		Parts []wantedPart `xml:"Part"`
	}
	if err := r.readDocument(claim{}, &list); err != nil {
		return nil, err
	}
	if len(list.Parts) == 0 {
		return nil, errMalformedXML
	}
	for i := 1; i < len(list.Parts); i++ {
		if list.Parts[i].PartNumber <= list.Parts[i-1].PartNumber {
			return nil, errInvalidPartOrder
		}
	}
	return list.Parts, nil
}

// pickParts finds the wanted parts among those uploaded, and decodes their tags.
func pickParts(wanted []wantedPart, uploaded []fs.Part) ([]fs.Part, []tag, error) {
	parts, tags := make([]fs.Part, len(wanted)), make([]tag, len(wanted))
	for i, w := range wanted {
		at, found := searchParts(uploaded, w.PartNumber)
		if !found {
			return nil, nil, errInvalidPart.saying("Part %d has not been uploaded.", w.PartNumber)
		}
		parts[i] = uploaded[at]
		if tags[i], _ = decodeTag(parts[i].Tag); !w.describes(tags[i]) {
			return nil, nil, errInvalidPart.saying("Part %d has another ETag or checksum.", w.PartNumber)
		}
	}
	for _, p := range parts[:len(parts)-1] {
		if p.Size < minPartSize {
			return nil, nil, errEntityTooSmall
		}
	}
	return parts, tags, nil
}

func (w wantedPart) describes(t tag) bool {
	for _, c := range w.Checksums {
		name, isChecksum := strings.CutPrefix(c.XMLName.Local, "Checksum")
		if isChecksum && c.Text != "" && (name != t.algorithm.String() || c.Text != t.checksum()) {
			return false
		}
	}
	return t.hasETag(w.ETag)
}

// describeWhole derives an object's tag from its parts', and holds it against
// what the request claims. planned is the scheme that the upload began with.
func (r *request) describeWhole(planned scheme, claimed claim, parts []fs.Part, tags []tag) (whole tag, err error) {
	whole = tag{parts: len(parts), scheme: planned}
	if planned.algorithm == checksum.None && claimed.algorithm != checksum.None {
		if whole.scheme, err = r.schemeFor(claimed.algorithm); err != nil {
			return tag{}, err
		}
	}

	if kind := r.header(checksumTypeHeader); kind != "" && !strings.EqualFold(kind, whole.kind()) {
		return tag{}, errBadDigest.saying("The upload began with the checksum type %s.", whole.kind())
	}

	var size int64
	md5s := make([]byte, 0, len(parts)*md5.Size)
	pieces := make([]checksum.Piece, len(parts))
	for i, t := range tags {
		if whole.algorithm != checksum.None && t.algorithm != whole.algorithm {
			return tag{}, errInvalidRequest.saying("Part %d has no %v checksum.", parts[i].Number, whole.algorithm)
		}
		size += parts[i].Size
		md5s = append(md5s, t.md5[:]...)
		pieces[i] = checksum.Piece{Sum: t.sum, Size: parts[i].Size}
	}
	whole.md5 = md5.Sum(md5s)
	if whole.composite {
		whole.sum = whole.algorithm.Compose(pieces)
	} else if whole.algorithm != checksum.None {
		whole.sum = whole.algorithm.Concatenate(pieces)
	}

	if expected := r.header("X-Amz-Mp-Object-Size"); expected != "" && expected != strconv.FormatInt(size, 10) {
		return tag{}, errInvalidRequest.saying("The parts have %d bytes, not x-amz-mp-object-size.", size)
	}
	if !claimed.holdsFor(whole) {
		return tag{}, errBadDigest.saying("The parts do not match the object's %v checksum.", claimed.algorithm)
	}
	return whole, nil
}
