package s3

import (
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"shoal/internal/fs"
	"shoal/internal/s3/meta"
)

// S3's limits on tags. Lengths are in characters.
const (
	maxObjectTags = 10
	maxBucketTags = 50
	maxTagKey     = 128
	maxTagValue   = 256
)

// maxObjectTagBytes is ours. It allows the longest tags in ASCII, and leaves room for maxMetadata.
const maxObjectTagBytes = 6 << 10

// checkTags sorts tags by key, and refuses them if they are too many or too long.
func checkTags(tags []meta.Field, maxCount, maxBytes int) error {
	if len(tags) > maxCount {
		return errInvalidTag.saying("There can be at most %d tags.", maxCount)
	}
	slices.SortFunc(tags, func(a, b meta.Field) int { return strings.Compare(a.Key, b.Key) })
	for i, t := range tags {
		text := t.Key + t.Value
		switch {
		case t.Key == "" || utf8.RuneCountInString(t.Key) > maxTagKey || utf8.RuneCountInString(t.Value) > maxTagValue:
			return errInvalidTag.saying("A tag's key has 1 to %d characters, and its value at most %d.", maxTagKey, maxTagValue)
		case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
			return errInvalidTag.saying("Tags are text in UTF-8, with no control characters.")
		case i > 0 && t.Key == tags[i-1].Key:
			return errInvalidTag.saying("Two tags have the key %q.", t.Key)
		}
	}
	if len(meta.Encode(nil, tags)) > maxBytes {
		return errInvalidTag.saying("The tags take more than %d bytes.", maxBytes)
	}
	return nil
}

// tagsInHeader returns the tags for a new object.
func (r *request) tagsInHeader() (tags []meta.Field, _ error) {
	header := r.header("X-Amz-Tagging")
	if header == "" {
		return nil, nil
	}
	if strings.Count(header, "&") >= maxObjectTags {
		return nil, errInvalidTag.saying("There can be at most %d tags.", maxObjectTags)
	}
	query, err := url.ParseQuery(header)
	if err != nil {
		return nil, errInvalidArgument.saying("x-amz-tagging must be KEY=VALUE&KEY=VALUE, URL-encoded.")
	}
	for key, values := range query {
		for _, value := range values {
			tags = append(tags, meta.Field{Key: key, Value: value})
		}
	}
	return tags, checkTags(tags, maxObjectTags, maxObjectTagBytes)
}

type taggingDocument struct {
	XMLName xml.Name     `xml:"Tagging"`
	Tags    []meta.Field `xml:"TagSet>Tag"`
}

// Tags in the wrong place would be taken for none, and the request would remove them all.
func (taggingDocument) shape() shape {
	return shape{"Tagging": {"TagSet"}, "TagSet": {"Tag"}, "Tag": {"Key", "Value"}}
}

func (r *request) tagsInBody(maxCount, maxBytes int) ([]meta.Field, error) {
	var tagging taggingDocument
	if err := r.readChecksummedDocument(&tagging); err != nil {
		return nil, err
	}
	if tagging.XMLName.Local == "" {
		return nil, errMalformedXML
	}
	return tagging.Tags, checkTags(tagging.Tags, maxCount, maxBytes)
}

func (r *request) readChecksummedDocument(into any) error {
	claimed, err := r.claimedChecksum()
	if err != nil {
		return err
	}
	return r.readDocument(claimed, into)
}

func (r *request) replyWithTags(encoded []byte) error {
	_, tags := meta.Decode(encoded)
	d := newDocument("Tagging")
	d.open("TagSet")
	d.tags(tags)
	d.close("TagSet")
	return r.reply(d)
}

func (d *document) tags(tags []meta.Field) {
	for _, t := range tags {
		d.open("Tag")
		d.text("Key", t.Key)
		d.text("Value", t.Value)
		d.close("Tag")
	}
}

func (r *request) getObjectTagging() error {
	o, err := r.fs.Head(r.ctx, r.caller, r.bucket, r.key)
	if err != nil {
		return err
	}
	return r.replyWithTags(o.Meta)
}

func (r *request) putObjectTagging() error {
	tags, err := r.tagsInBody(maxObjectTags, maxObjectTagBytes)
	if err != nil {
		return err
	}
	return r.setObjectTags(tags, http.StatusOK)
}

func (r *request) deleteObjectTagging() error {
	if err := r.confirm(); err != nil {
		return err
	}
	return r.setObjectTags(nil, http.StatusNoContent)
}

func (r *request) setObjectTags(tags []meta.Field, status int) error {
	editMeta := r.fs.EditOwnMeta
	if len(tags) == 0 {
		editMeta = r.fs.EditMeta // No rule expires a key for lack of a tag.
	}
	err := editMeta(r.ctx, r.caller, r.bucket, r.key, func(old []byte) []byte {
		headers, _ := meta.Decode(old)
		return meta.Encode(headers, tags)
	})
	if err != nil {
		return err
	}
	return r.respond(status)
}

func (r *request) getBucketTagging() error {
	encoded, err := r.fs.Setting(r.ctx, r.caller, r.bucket, fs.BucketTags)
	if err != nil {
		return err
	}
	if len(encoded) == 0 {
		return errNoTags
	}
	return r.replyWithTags(encoded)
}

func (r *request) putBucketTagging() error {
	tags, err := r.tagsInBody(maxBucketTags, fs.MaxSetting)
	if err != nil {
		return err
	}
	if err := r.fs.SetSetting(r.ctx, r.caller, r.bucket, fs.BucketTags, meta.Encode(nil, tags)); err != nil {
		return err
	}
	return r.respond(http.StatusNoContent)
}

func (r *request) deleteBucketTagging() error { return r.clearSetting(fs.BucketTags) }

func (r *request) clearSetting(kind fs.SettingKind) error {
	if err := r.confirm(); err != nil {
		return err
	}
	if err := r.fs.SetSetting(r.ctx, r.caller, r.bucket, kind, nil); err != nil {
		return err
	}
	return r.respond(http.StatusNoContent)
}
