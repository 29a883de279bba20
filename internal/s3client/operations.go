package s3client

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// MaxBatch is the most keys that one DeleteBatch or one page of a List holds.
const MaxBatch = 1000

// Range is the header that asks for length bytes at offset.
func Range(offset, length int64) Field {
	return Field{"range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}
}

// IfMatch is the header that requires the object to have etag.
func IfMatch(etag string) Field { return Field{"if-match", etag} }

// IfNoneMatch is the header that requires the object not to have etag, or with "*" not to exist.
func IfNoneMatch(etag string) Field { return Field{"if-none-match", etag} }

// CreateBucket makes a bucket.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	_, err := c.Put(ctx, bucket, "", nil)
	return err
}

// DeleteBucket removes an empty bucket.
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	return c.Delete(ctx, bucket, "")
}

// Buckets lists the names of the buckets.
func (c *Client) Buckets(ctx context.Context) ([]string, error) {
	var result struct {
		Names []string `xml:"Buckets>Bucket>Name"`
	}
	err := c.doXML(ctx, Request{Method: http.MethodGet}, &result)
	return result.Names, err
}

// Put stores an object and returns its ETag.
func (c *Client) Put(ctx context.Context, bucket, key string, body []byte, header ...Field) (string, error) {
	resp, err := c.Do(ctx, Request{Method: http.MethodPut, Bucket: bucket, Key: key, Body: body, Header: header})
	return resp.ETag(), err
}

// Get reads an object into memory.
func (c *Client) Get(ctx context.Context, bucket, key string, header ...Field) (Response, error) {
	return c.Do(ctx, Request{Method: http.MethodGet, Bucket: bucket, Key: key, Header: header})
}

// Head returns an object's size and headers.
func (c *Client) Head(ctx context.Context, bucket, key string, header ...Field) (Response, error) {
	return c.Do(ctx, Request{Method: http.MethodHead, Bucket: bucket, Key: key, Header: header})
}

// Delete removes an object, if it exists.
func (c *Client) Delete(ctx context.Context, bucket, key string, header ...Field) error {
	_, err := c.Do(ctx, Request{Method: http.MethodDelete, Bucket: bucket, Key: key, Header: header})
	return err
}

// Copy copies an object within the server, and returns the copy's ETag.
func (c *Client) Copy(ctx context.Context, fromBucket, fromKey, bucket, key string, header ...Field) (string, error) {
	source := Field{"x-amz-copy-source", string(appendEscaped(nil, "/"+fromBucket+"/"+fromKey, true))}
	var result struct{ ETag string }
	err := c.doXML(ctx, Request{Method: http.MethodPut, Bucket: bucket, Key: key, Header: append([]Field{source}, header...)}, &result)
	return result.ETag, err
}

// DeleteBatch removes up to MaxBatch objects, and reports the first that it could not.
// A key that is refused with SlowDown is treated as if its own DELETE had been: it is sent again.
func (c *Client) DeleteBatch(ctx context.Context, bucket string, keys []string) error {
	return c.config.Policy.Run(ctx, func() (retry bool, _ error) {
		failures, err := c.deleteKeys(ctx, bucket, keys)
		if err != nil || len(failures) == 0 {
			return false, err
		}
		keys = nil
		for _, f := range failures {
			if f.Code != "SlowDown" {
				return false, f.withStatus(http.StatusOK)
			}
			keys = append(keys, f.Key)
		}
		return true, failures[0].withStatus(http.StatusServiceUnavailable)
	})
}

// A keyFailure is the refusal of one key of a batch.
type keyFailure struct{ Key, Code, Message string }

func (f keyFailure) withStatus(status int) error {
	return fmt.Errorf("delete %s: %w", f.Key, &Error{Status: status, Code: f.Code, Message: f.Message})
}

func (c *Client) deleteKeys(ctx context.Context, bucket string, keys []string) ([]keyFailure, error) {
	var body bytes.Buffer
	body.WriteString("<Delete><Quiet>true</Quiet>")
	for _, key := range keys {
		body.WriteString("<Object><Key>")
		xml.EscapeText(&body, []byte(key))
		body.WriteString("</Key></Object>")
	}
	body.WriteString("</Delete>")
	sum := md5.Sum(body.Bytes())

	var result struct {
		Failures []keyFailure `xml:"Error"`
	}
	err := c.doXML(ctx, Request{
		Method: http.MethodPost, Bucket: bucket, Query: []Field{{Name: "delete"}}, Body: body.Bytes(),
		Header: []Field{{"content-md5", base64.StdEncoding.EncodeToString(sum[:])}},
	}, &result)
	return result.Failures, err
}

// ListOptions selects a page of a listing. Zero fields are not sent.
type ListOptions struct {
	Prefix, Delimiter, StartAfter, Token string
	MaxKeys                              int
}

// Object is an entry in a listing.
type Object struct {
	Key, ETag    string
	Size         int64
	LastModified time.Time
}

// Page is one answer to ListObjectsV2.
type Page struct {
	Objects   []Object `xml:"Contents"`
	Prefixes  []string `xml:"CommonPrefixes>Prefix"`
	Truncated bool     `xml:"IsTruncated"`
	NextToken string   `xml:"NextContinuationToken"`
}

// List returns one page of a bucket's keys.
func (c *Client) List(ctx context.Context, bucket string, o ListOptions) (page Page, err error) {
	query := []Field{{"list-type", "2"}}
	for _, f := range []Field{{"prefix", o.Prefix}, {"delimiter", o.Delimiter}, {"start-after", o.StartAfter}, {"continuation-token", o.Token}} {
		if f.Value != "" {
			query = append(query, f)
		}
	}
	if o.MaxKeys > 0 {
		query = append(query, Field{"max-keys", strconv.Itoa(o.MaxKeys)})
	}
	err = c.doXML(ctx, Request{Method: http.MethodGet, Bucket: bucket, Query: query}, &page)
	return page, err
}

// Upload names a multipart upload. Any Client may continue it.
type Upload struct {
	Bucket, Key string
	ID          string `xml:"UploadId"`
}

// Part is an uploaded part.
type Part struct {
	Number int `xml:"PartNumber"`
	ETag   string
}

func (u Upload) request(method string, query ...Field) Request {
	return Request{Method: method, Bucket: u.Bucket, Key: u.Key, Query: append(query, Field{"uploadId", u.ID})}
}

// PartRequest returns the request that uploads a part, for the caller to give a body.
func (u Upload) PartRequest(number int) Request {
	return u.request(http.MethodPut, Field{"partNumber", strconv.Itoa(number)})
}

// StartUpload begins a multipart upload.
func (c *Client) StartUpload(ctx context.Context, bucket, key string, header ...Field) (Upload, error) {
	var result Upload
	err := c.doXML(ctx, Request{Method: http.MethodPost, Bucket: bucket, Key: key, Query: []Field{{Name: "uploads"}}, Header: header}, &result)
	return Upload{Bucket: bucket, Key: key, ID: result.ID}, err
}

// UploadPart uploads one part. Numbers start at 1.
func (c *Client) UploadPart(ctx context.Context, u Upload, number int, body []byte) (Part, error) {
	req := u.PartRequest(number)
	req.Body = body
	resp, err := c.Do(ctx, req)
	return Part{Number: number, ETag: resp.ETag()}, err
}

// CompleteUpload joins parts into the object, and returns its ETag.
func (c *Client) CompleteUpload(ctx context.Context, u Upload, parts []Part, header ...Field) (etag string, err error) {
	req := u.request(http.MethodPost)
	req.Header = header
	req.Body, err = xml.Marshal(struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Parts   []Part   `xml:"Part"`
	}{Parts: parts})
	if err != nil {
		return "", err
	}
	var result struct{ ETag, Code, Message string }
	if err = c.doXML(ctx, req, &result); err == nil && result.Code != "" {
		// A slow completion sends its status before it knows the outcome.
		err = &Error{Status: http.StatusOK, Code: result.Code, Message: result.Message}
	}
	return result.ETag, err
}

// AbortUpload discards an upload and its parts.
func (c *Client) AbortUpload(ctx context.Context, u Upload) error {
	_, err := c.Do(ctx, u.request(http.MethodDelete))
	return err
}

// Uploads returns the first page of a bucket's unfinished uploads.
func (c *Client) Uploads(ctx context.Context, bucket string) ([]Upload, error) {
	var result struct {
		Uploads []Upload `xml:"Upload"`
	}
	err := c.doXML(ctx, Request{Method: http.MethodGet, Bucket: bucket, Query: []Field{{Name: "uploads"}}}, &result)
	for i := range result.Uploads {
		result.Uploads[i].Bucket = bucket
	}
	return result.Uploads, err
}

func (c *Client) doXML(ctx context.Context, req Request, result any) error {
	resp, err := c.Do(ctx, req)
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(resp.Body, result); err != nil {
		return fmt.Errorf("decode the answer to %s /%s/%s: %w", req.Method, req.Bucket, req.Key, err)
	}
	return nil
}
