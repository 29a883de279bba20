package s3

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/s3/meta"
)

// A span is a range of an object's bytes.
type span struct{ offset, length int64 }

// parseRange reads a Range header. As in S3, one that is malformed or has
// several ranges counts as none, and then ok is false.
func parseRange(header string, size int64) (s span, ok bool, err error) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	from, to, hasDash := strings.Cut(spec, "-")
	if !isBytes || !hasDash {
		return span{}, false, nil
	}
	first, hasFirst := parseOffset(from)
	last, hasLast := parseOffset(to)
	switch {
	case from == "" && hasLast:
		first, last = max(size-last, 0), size
	case hasFirst && to == "":
		last = size
	case !hasFirst || !hasLast || last < first:
		return span{}, false, nil
	}
	if first >= size {
		return span{}, false, errInvalidRange
	}
	return span{first, min(last, size-1) - first + 1}, true, nil
}

func parseOffset(text string) (int64, bool) {
	if text == "" {
		return 0, false
	}
	n, err := strconv.ParseUint(text, 10, 63)
	return int64(n), err == nil
}

// A selection is what a GET or a HEAD asks for, in one version of an object.
type selection struct {
	span
	object  fs.Object
	tag     tag
	partial bool
	// content describes the span, if that is the whole object or one of its parts.
	content tag
	byPart  bool
}

func (r *request) selectFrom(o fs.Object) (selection, error) {
	s := selection{span: span{0, o.Size}, object: o, tag: tagOf(&o)}
	s.content = s.tag
	if err := r.preconditions().check(&o, s.tag); err != nil {
		return s, err
	}
	header := r.header("Range")
	if r.query.Has("partNumber") {
		if header != "" {
			return s, errInvalidRequest.saying("A request cannot have both a Range and a partNumber.")
		}
		return s, r.selectPart(&s)
	}
	if header == "" || !s.satisfies(r.header("If-Range")) {
		return s, nil
	}
	wanted, ok, err := parseRange(header, o.Size)
	if ok {
		s.span, s.partial = wanted, true
	}
	if s.length != o.Size {
		s.content = tag{}
	}
	return s, err
}

func (s *selection) satisfies(ifRange string) bool {
	if ifRange == "" || s.tag.hasETag(ifRange) {
		return true
	}
	date, ok := parseDate(ifRange)
	return ok && date.Equal(lastModified(&s.object))
}

// selectPart narrows s to a part. Clients count from 1 to the number of parts, so those
// are numbered by position. An object that has none is its own first part.
func (r *request) selectPart(s *selection) error {
	number, err := r.partNumber()
	if err != nil {
		return err
	}
	if number > max(s.object.Parts, 1) {
		return errInvalidPart.saying("The object has no part %d.", number)
	}
	if s.object.Parts > 0 {
		part, start, err := r.fs.PartOf(r.ctx, s.object, number-1)
		if err != nil {
			return err
		}
		s.offset, s.length = start, part.Size
		s.content, _ = decodeTag(part.Tag)
	}
	s.byPart, s.partial = true, s.length > 0
	return nil
}

// errMustWait ends the lookup of a long body for which there is no memory yet.
var errMustWait = errors.New("the download must wait for its turn")

// getObject pays for a long body before it maps the file. A map can take hundreds
// of KiB, and any number of requests may be waiting.
func (r *request) getObject() error {
	downloading := price{flow.Downloads, fs.StreamMemory}
	d := &download{request: r}
	r.expectDownload()
	_, body, err := r.fs.Get(r.ctx, r.caller, r.bucket, r.key, func(o fs.Object) (offset, length int64, err error) {
		d.selected, err = r.selectFrom(o)
		if err == nil {
			r.beginTransfer(d.selected.length)
		}
		mustPay := err == nil && d.selected.length > fs.StreamMemory && r.paid.share != downloading.share
		if mustPay && !r.tryPay(downloading) {
			err = errMustWait
		}
		return d.selected.offset, d.selected.length, err
	})
	if errors.Is(err, errMustWait) {
		if err := r.pay(downloading); err != nil {
			return err
		}
		return r.getObject()
	}
	if err != nil {
		return r.explain(&d.selected, err)
	}
	if body.Len() == 0 {
		return r.respondWith(&d.selected)
	}
	finish := r.refuseAtOnce()
	_, err = body.WriteTo(d)
	return finish(err)
}

// A download begins its response with the first of its bytes, so that a failure
// to read those can still be answered with an error.
type download struct {
	*request
	selected selection
}

func (d *download) Write(p []byte) (int, error) {
	if d.transfer.keep(); d.transfer.isRefused() {
		return 0, errShed // It must touch nothing else: see refuseAtOnce.
	}
	if err := d.reauthorize(); err != nil {
		return 0, err
	}
	if !d.responded {
		d.respondWith(&d.selected)
	}
	return d.wire.Write(p)
}

func (r *request) headObject() error {
	o, err := r.fs.Head(r.ctx, r.caller, r.bucket, r.key)
	if err != nil {
		return err
	}
	s, err := r.selectFrom(o)
	if err != nil {
		return r.explain(&s, err)
	}
	return r.respondWith(&s)
}

// explain adds the headers that go with a refused selection.
func (r *request) explain(s *selection, err error) error {
	switch translate(err) {
	case errNotModified:
		r.setValidators(s)
		r.setFreshness(&s.object)
	case errInvalidRange:
		size := strconv.FormatInt(s.object.Size, 10)
		r.set("Content-Range", "bytes */"+size)
		r.errorDetails = [][2]string{{"RangeRequested", r.header("Range")}, {"ActualObjectSize", size}}
	}
	return err
}

func (r *request) setValidators(s *selection) {
	r.set("ETag", s.tag.etag())
	r.set("Last-Modified", lastModified(&s.object).Format(http.TimeFormat))
}

// setFreshness sets the headers by which a cache renews its copy after a 304.
func (r *request) setFreshness(o *fs.Object) {
	names := []string{"Cache-Control", "Expires"}
	headers, _ := meta.Decode(currentMeta(o))
	for _, h := range headers {
		if slices.Contains(names, h.Key) {
			r.set(h.Key, h.Value)
		}
	}
	r.setOverrides(names)
}

// setOverrides sets those of the named headers for which the query gives a value.
func (r *request) setOverrides(names []string) {
	if len(r.query) == 0 {
		return
	}
	for _, name := range names {
		if override := r.query.Get("response-" + strings.ToLower(name)); override != "" {
			r.set(name, override)
		}
	}
}

func (r *request) respondWith(s *selection) error {
	r.setValidators(s)
	r.setMetadata(currentMeta(&s.object))
	r.setMtime(&s.object)
	r.set("Accept-Ranges", "bytes")
	r.set("Content-Length", strconv.FormatInt(s.length, 10))
	r.setOverrides(storedHeaders)
	r.setExpiration(s.object)
	if strings.EqualFold(r.header(checksumModeHeader), "ENABLED") && s.content.sum != nil {
		r.setChecksum(s.content)
		r.setChecksumType(s.tag.scheme)
	}
	if s.byPart && s.object.Parts > 0 {
		r.set("X-Amz-Mp-Parts-Count", strconv.Itoa(s.object.Parts))
	}
	if !s.partial {
		return r.respond(http.StatusOK)
	}
	b := strconv.AppendInt(append(make([]byte, 0, 64), "bytes "...), s.offset, 10)
	b = strconv.AppendInt(append(b, '-'), s.offset+s.length-1, 10)
	b = strconv.AppendInt(append(b, '/'), s.object.Size, 10)
	r.set("Content-Range", string(b))
	return r.respond(http.StatusPartialContent)
}

func (r *request) getObjectAttributes() error {
	o, err := r.fs.Head(r.ctx, r.caller, r.bucket, r.key)
	if err != nil {
		return err
	}
	t := tagOf(&o)
	if err := r.preconditions().check(&o, t); err != nil {
		return r.explain(&selection{object: o, tag: t}, err)
	}
	d := newDocument("GetObjectAttributesResponse")
	described := map[string]bool{}
	for name := range strings.SplitSeq(strings.Join(r.http.Header["X-Amz-Object-Attributes"], ","), ",") {
		name = strings.TrimSpace(name)
		if described[name] {
			continue // or a short header could ask for the list of parts thousands of times
		}
		described[name] = true
		switch name {
		case "ETag":
			d.text(name, strings.Trim(t.etag(), `"`))
		case "ObjectSize":
			d.number(name, o.Size)
		case "StorageClass":
			d.text(name, storageClass)
		case "Checksum":
			if t.sum != nil {
				d.open(name)
				d.text("Checksum"+t.algorithm.String(), t.bareChecksum()) // Here alone, S3 leaves out the count of parts.
				d.checksumType(t.scheme)
				d.close(name)
			}
		case "ObjectParts":
			err = r.describeParts(d, o)
		default:
			err = errInvalidArgument.saying("An object has no attribute %q.", name)
		}
		if err != nil {
			return err
		}
	}
	r.set("Last-Modified", lastModified(&o).Format(http.TimeFormat))
	return r.reply(d)
}

func (r *request) describeParts(d *document, o fs.Object) error {
	if o.Parts == 0 {
		return nil
	}
	parts, err := r.fs.PartsOf(r.ctx, o)
	if err != nil {
		return err
	}
	for i := range parts {
		parts[i].Number = i + 1 // An upload's numbers may have gaps. An object's have none: see selectPart.
	}
	d.open("ObjectParts")
	d.number("PartsCount", int64(len(parts)))
	err = d.pageOfParts(parts, r.header("X-Amz-Part-Number-Marker"), r.header("X-Amz-Max-Parts"))
	d.close("ObjectParts")
	return err
}
