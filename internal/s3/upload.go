package s3

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/fs"
	"shoal/internal/s3/checksum"
)

// S3's limits on an upload.
const (
	maxParts    = fs.MaxParts
	minPartSize = 5 << 20
)

// uploadIno decodes the request's uploadId.
func (r *request) uploadIno() (fs.Ino, error) {
	if id := r.query.Get("uploadId"); len(id) == 32 {
		if ino, err := strconv.ParseUint(id[16:], 16, 64); err == nil {
			return fs.Ino(ino), nil
		}
	}
	return 0, fs.ErrNoUpload
}

func (r *request) findUpload() (fs.Upload, error) {
	ino, err := r.uploadIno()
	if err != nil {
		return fs.Upload{}, err
	}
	var u fs.Upload
	err = r.lookAtTarget(func(c fs.Caller) (err error) {
		u, err = r.fs.Upload(r.ctx, c, r.bucket, r.key, ino)
		return err
	})
	return u, err
}

func (r *request) partNumber() (int, error) {
	n, err := strconv.Atoi(r.query.Get("partNumber"))
	if err != nil || n < 1 || n > maxParts {
		return 0, errInvalidArgument.saying("partNumber must be an integer from 1 to %d.", maxParts)
	}
	return n, nil
}

// schemeFor returns how an object of several parts is checksummed with an algorithm.
func (r *request) schemeFor(algorithm checksum.Algorithm) (scheme, error) {
	s := scheme{algorithm, algorithm != checksum.None && algorithm != checksum.CRC64NVME}
	switch kind := strings.ToUpper(r.header(checksumTypeHeader)); {
	case kind == "" || kind == "COMPOSITE" && s.composite:
	case kind == "FULL_OBJECT" && algorithm.IsCRC():
		s.composite = false
	default:
		return scheme{}, errInvalidRequest.saying("The checksum type %s does not go with the algorithm %q.", kind, algorithm)
	}
	return s, nil
}

func (r *request) createUpload() (err error) {
	if strings.HasSuffix(r.key, "/") {
		return errDirectoryWithContent
	}
	var p plan
	if p.meta, err = r.metadata(); err != nil {
		return err
	}
	if p.algorithm, err = r.namedAlgorithm(checksumAlgorithmHeader); err != nil {
		return err
	}
	if p.scheme, err = r.schemeFor(p.algorithm); err != nil {
		return err
	}
	if err := r.checkConditionNow(); err != nil {
		return err
	}
	u, err := r.fs.StartUpload(r.ctx, r.caller, r.bucket, r.key, p.encode())
	if err != nil {
		return err
	}
	if p.algorithm != checksum.None {
		r.set(checksumAlgorithmHeader, p.algorithm.String())
		r.setChecksumType(p.scheme)
	}
	r.setAbortDate(u)
	return r.reply(r.aboutUpload("InitiateMultipartUploadResult", u))
}

func (r *request) aboutUpload(root string, u fs.Upload) *document {
	d := newDocument(root)
	d.text("Bucket", r.bucket)
	d.text("Key", r.key)
	d.text("UploadId", u.Name())
	return d
}

// putPart adds what stage yields to the request's upload.
func (r *request) putPart(stage func(u fs.Upload, number int) (*fs.Draft, tag, error)) (fs.Part, tag, error) {
	number, err := r.partNumber()
	if err != nil {
		return fs.Part{}, tag{}, err
	}
	u, err := r.findUpload()
	if err != nil {
		return fs.Part{}, tag{}, err
	}
	draft, t, err := stage(u, number)
	if fs.IsShortage(err) || (r.sourceBucket != "" && isRefusal(err)) {
		err = cmp.Or(r.fs.RefusePart(r.ctx, r.caller, u, number), err)
	}
	if err != nil {
		return fs.Part{}, tag{}, err
	}
	defer draft.Discard()
	part, err := r.fs.PutPart(r.ctx, r.caller, r.bucket, r.key, u.ID, number, draft, t.encode())
	if fs.IsShortage(err) {
		err = cmp.Or(r.fs.RefusePart(r.ctx, r.caller, u, number), err)
	}
	return part, t, err
}

func (r *request) uploadPart() error {
	_, t, err := r.putPart(func(u fs.Upload, _ int) (*fs.Draft, tag, error) {
		return r.stageBody(planOf(u).algorithm)
	})
	if err != nil {
		return err
	}
	r.set("ETag", t.etag())
	r.setChecksum(t)
	return r.respond(http.StatusOK)
}

func (r *request) uploadPartCopy() error {
	bucket, key, err := r.copySource()
	if err != nil {
		return err
	}
	part, t, err := r.putPart(func(u fs.Upload, number int) (*fs.Draft, tag, error) {
		source, body, err := r.openSource(bucket, key, r.header(copySourceHeader+"-Range"))
		if err != nil {
			return nil, tag{}, err
		}
		if planOf(u).algorithm == checksum.None {
			if draft, err := r.stageClone(source, body); draft != nil || err != nil {
				return draft, opaqueTag(), err
			}
		}
		return r.stageCopy(body, planOf(u).algorithm, func() error {
			return r.fs.CheckPart(r.ctx, r.caller, r.bucket, r.key, u.ID, number)
		})
	})
	if err != nil {
		return err
	}
	return r.reply(copyResult("CopyPartResult", t, part.Modified))
}

func (r *request) abortUpload() error {
	ino, err := r.uploadIno()
	if err != nil {
		return err
	}
	if err := r.confirm(); err != nil {
		return err
	}
	if err := r.fs.AbortUpload(r.ctx, r.caller, r.bucket, r.key, ino); err != nil {
		return err
	}
	return r.respond(http.StatusNoContent)
}

func (r *request) listParts() error {
	u, err := r.findUpload()
	if err != nil {
		return err
	}
	parts, err := r.fs.Parts(r.ctx, r.caller, r.bucket, r.key, u.ID)
	if err != nil {
		return err
	}
	r.setAbortDate(u)
	d := r.aboutUpload("ListPartsResult", u)
	d.uploader(u)
	d.scheme(planOf(u).scheme)
	if err := d.pageOfParts(parts, r.query.Get("part-number-marker"), r.query.Get("max-parts")); err != nil {
		return err
	}
	return r.reply(d)
}

func (d *document) uploader(u fs.Upload) {
	d.user("Initiator", u.UID)
	d.user("Owner", u.UID)
	d.text("StorageClass", storageClass)
}

// pageOfParts writes up to size of the parts that follow marker.
func (d *document) pageOfParts(parts []fs.Part, marker, size string) error {
	after, badMarker := count("The part number marker", marker, 0)
	limit, badSize := count("The number of parts", size, maxPage)
	if err := cmp.Or(badMarker, badSize); err != nil {
		return err
	}
	limit = min(limit, maxPage)
	start, _ := searchParts(parts, after+1)
	page, more := firstOf(parts[start:], limit)

	d.number("PartNumberMarker", int64(after))
	if len(page) > 0 {
		d.number("NextPartNumberMarker", int64(page[len(page)-1].Number))
	}
	d.number("MaxParts", int64(limit))
	d.boolean("IsTruncated", more)
	for _, p := range page {
		t, _ := decodeTag(p.Tag)
		d.open("Part")
		d.number("PartNumber", int64(p.Number))
		d.time("LastModified", p.Modified)
		d.etag(t)
		d.number("Size", p.Size)
		d.checksum(t)
		d.close("Part")
	}
	return nil
}

func searchParts(parts []fs.Part, number int) (index int, found bool) {
	return slices.BinarySearchFunc(parts, number, func(p fs.Part, number int) int { return cmp.Compare(p.Number, number) })
}

// A listedUpload is an upload or, if it has no id, a common prefix in Key.
type listedUpload struct {
	fs.Upload
	id string
}

func (r *request) listUploads() error {
	d, q, err := r.beginListing("ListMultipartUploadsResult", "max-uploads", "MaxUploads")
	if err != nil {
		return err
	}
	q.After = r.query.Get("key-marker")
	afterID := r.query.Get("upload-id-marker")
	selected := uploadPage{Query: q, afterID: afterID}
	if err := r.fs.Uploads(r.ctx, r.caller, r.bucket, selected.seek, selected.consider); err != nil {
		return err
	}
	page, more := firstOf(selected.uploads, q.Limit)
	if more {
		if page, err = endOnExactName(d, page, func(u listedUpload) string { return u.Key }); err != nil {
			return err
		}
	}

	d.text("Bucket", r.bucket)
	d.name("Prefix", q.Prefix)
	d.name("KeyMarker", q.After)
	d.text("UploadIdMarker", afterID)
	d.boolean("IsTruncated", more)
	if more {
		d.name("NextKeyMarker", page[len(page)-1].Key)
		d.text("NextUploadIdMarker", page[len(page)-1].id)
	}
	for _, u := range page {
		if u.id != "" {
			d.open("Upload")
			d.name("Key", u.Key)
			d.text("UploadId", u.id)
			d.uploader(u.Upload)
			d.time("Initiated", u.Started)
			d.close("Upload")
		}
	}
	for _, u := range page {
		if u.id == "" {
			d.commonPrefix(u.Key)
		}
	}
	return r.reply(d)
}

// An uploadPage picks the first uploads that a query selects, and one more, from any number that come in any order.
type uploadPage struct {
	fs.Query
	// Uploads to the key After count if their ids follow afterID.
	afterID string
	uploads []listedUpload // in order
}

func compareUploads(a, b listedUpload) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.id, b.id))
}

// commonPrefix returns the one that stands for a key under the query's prefix, if any does.
func (p *uploadPage) commonPrefix(key string) (_ listedUpload, isFound bool) {
	stem, _, isFound := strings.Cut(key[len(p.Prefix):], p.Delimiter)
	return listedUpload{Upload: fs.Upload{Key: p.Prefix + stem + p.Delimiter}}, isFound && p.Delimiter != ""
}

func (p *uploadPage) consider(u fs.Upload) {
	if !strings.HasPrefix(u.Key, p.Prefix) {
		return
	}
	entry, isCommon := p.commonPrefix(u.Key)
	if !isCommon {
		entry = listedUpload{u, u.Name()}
	}
	followsMarker := entry.Key > p.After || (entry.Key == p.After && p.afterID != "" && entry.id > p.afterID)
	if at, isThere := slices.BinarySearchFunc(p.uploads, entry, compareUploads); followsMarker && !isThere {
		p.uploads = slices.Insert(p.uploads, at, entry)
		p.uploads = p.uploads[:min(len(p.uploads), p.Limit+1)]
	}
}

// afterAnyKey, added to a prefix, comes after all the keys that have that.
var afterAnyKey = strings.Repeat("\xff", fs.MaxKey)

// seek is an fs.UploadSeeker.
func (p *uploadPage) seek(key string) (next string, isAnyWanted bool) {
	key = max(key, p.Prefix, p.After)
	if !strings.HasPrefix(key, p.Prefix) {
		return "", false
	}
	entry, isCommon := p.commonPrefix(key)
	if !isCommon {
		entry.Key = key
	}
	at, isThere := slices.BinarySearchFunc(p.uploads, entry, compareUploads)
	if isCommon && (isThere || entry.Key <= p.After) {
		return entry.Key + afterAnyKey, true
	}
	return key, at <= p.Limit
}
