package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (r *rig) wantHeader(got reply, name, value string) {
	r.Helper()
	if got.header.Get(name) != value {
		r.Errorf("%s: %s is %q, want %q", got.request, name, got.header.Get(name), value)
	}
}

func TestOnlyOneDeleteByETagSucceeds(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"task", "queue/task"} {
		etag := r.put(key, "work")
		r.want("204", r.do(r.a, "DELETE", "/bucket/"+key, "", "If-Match: "+etag))
		for _, match := range []string{etag, "*"} {
			r.want("NoSuchKey", r.do(r.b, "DELETE", "/bucket/"+key, "", "If-Match: "+match))
			batch := r.do(r.b, "POST", "/bucket?delete", "<Delete><Object><Key>"+key+"</Key><ETag>"+match+"</ETag></Object></Delete>")
			if !strings.Contains(batch.body, "<Code>NoSuchKey</Code>") {
				t.Error(batch.body)
			}
		}
		r.want("204", r.do(r.b, "DELETE", "/bucket/"+key, "", "X-Amz-If-Match-Size: 4"))
	}
}

func TestAWeakETagMatchesOnlyInIfNoneMatch(t *testing.T) {
	r := newRig(t)
	weak := "W/" + r.put("k", "old")
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		r.want("PreconditionFailed", r.do(r.b, method, "/bucket/k", "", "If-Match: "+weak))
	}
	r.want("304", r.do(r.b, "GET", "/bucket/k", "", "If-None-Match: "+weak))
}

func TestNotModifiedRenewsACachedCopy(t *testing.T) {
	r := newRig(t)
	const expires = "Tue, 01 Jan 2030 00:00:00 GMT"
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "", "Cache-Control: max-age=5", "Expires: "+expires))
	got := r.want("304", r.do(r.b, "GET", "/bucket/k", "", "If-None-Match: *"))
	r.wantHeader(got, "Cache-Control", "max-age=5")
	r.wantHeader(got, "Expires", expires)
	r.wantHeader(r.do(r.b, "HEAD", "/bucket/k?response-cache-control=private", "", "If-None-Match: *"), "Cache-Control", "private")
}

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "", "Pragma: no-cache"))
	r.wantHeader(r.do(r.b, "HEAD", "/bucket/k", ""), "Cache-Control", "")
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "", "Pragma: no-cache", "Cache-Control: no-cache"))
	r.wantHeader(r.do(r.b, "HEAD", "/bucket/k", ""), "Cache-Control", "no-cache")
}

func TestAttributesDescribeThePartsThatAGetReturns(t *testing.T) {
	r := newRig(t)
	u := r.startUpload("k", types.ChecksumAlgorithmSha256, "")
	done := must(u.complete(r.a, u.send(r.a, 2, random(5<<20)), u.send(r.a, 4, "end")))
	got := must(r.aws(r.b).GetObjectAttributes(t.Context(), &awss3.GetObjectAttributesInput{
		Bucket: new(bucket), Key: u.key, ObjectAttributes: []types.ObjectAttributes{"Checksum", "ObjectParts"},
	}))
	if *got.Checksum.ChecksumSHA256+"-2" != *done.ChecksumSHA256 || len(got.ObjectParts.Parts) != 2 {
		t.Errorf("%s is described as %s, with %d parts", *done.ChecksumSHA256, *got.Checksum.ChecksumSHA256, len(got.ObjectParts.Parts))
	}
	for _, p := range got.ObjectParts.Parts {
		part := r.want("206", r.do(r.b, "HEAD", fmt.Sprint("/bucket/k?partNumber=", *p.PartNumber), "", "X-Amz-Checksum-Mode: ENABLED"))
		r.wantHeader(part, "X-Amz-Checksum-Sha256", *p.ChecksumSHA256)
	}
	r.want("PreconditionFailed", r.do(r.b, "GET", "/bucket/k?attributes", "", "X-Amz-Object-Attributes: ETag", "If-Match: other"))
	r.want("304", r.do(r.b, "GET", "/bucket/k?attributes", "", "X-Amz-Object-Attributes: ETag", "If-None-Match: "+*done.ETag))
}

func TestAnAlgorithmWithoutAChecksumIsRefused(t *testing.T) {
	r := newRig(t)
	const algorithm = "X-Amz-Sdk-Checksum-Algorithm: CRC32"
	r.want("InvalidRequest", r.do(r.a, "PUT", "/bucket/k", "new", algorithm))
	r.want("InvalidRequest", r.do(r.a, "PUT", "/bucket/k?partNumber=1&uploadId="+*r.startUpload("k", "", "").id, "new", algorithm))
	r.want("InvalidRequest", r.do(r.a, "POST", "/bucket?delete", "<Delete><Object><Key>k</Key></Object></Delete>", algorithm))
}

func TestACompletionMustHaveTheChecksumTypeOfItsUpload(t *testing.T) {
	r := newRig(t)
	for kind, other := range map[string]string{"COMPOSITE": "FULL_OBJECT", "FULL_OBJECT": "COMPOSITE"} {
		u := r.startUpload("k", types.ChecksumAlgorithmCrc32, types.ChecksumType(kind))
		parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + *u.send(r.a, 1, "all").ETag + "</ETag></Part></CompleteMultipartUpload>"
		r.want("BadDigest", r.do(r.b, "POST", "/bucket/k?uploadId="+*u.id, parts, "X-Amz-Checksum-Type: "+other))
		r.want("200", r.do(r.b, "POST", "/bucket/k?uploadId="+*u.id, parts, "X-Amz-Checksum-Type: "+kind))
	}
}

func TestAnswersSayWhenARuleWillDelete(t *testing.T) {
	r := newRig(t)
	r.put("kept", "")
	r.want("200", r.do(r.a, "PUT", "/bucket?lifecycle", `<LifecycleConfiguration>
		<Rule><ID>by tag</ID><Status>Enabled</Status><Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>
			<Expiration><Date>2100-01-01T00:00:00Z</Date></Expiration></Rule>
		<Rule><ID>scratch</ID><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter><Expiration><Days>3</Days></Expiration>
			<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule>
		</LifecycleConfiguration>`))
	const expiration, byTag = "X-Amz-Expiration", `expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="by%20tag"`
	r.wantHeader(r.do(r.a, "HEAD", "/bucket/kept", ""), expiration, "")
	r.wantHeader(r.do(r.a, "PUT", "/bucket/tagged", "1", "X-Amz-Tagging: a=b"), expiration, byTag)
	r.wantHeader(r.do(r.b, "PUT", "/bucket/copy", "", "X-Amz-Copy-Source: bucket/tagged"), expiration, byTag)
	r.wantHeader(r.do(r.b, "GET", "/bucket/copy", ""), expiration, byTag)

	r.want("200", r.do(r.a, "PUT", "/bucket/tmp/both", "", "X-Amz-Tagging: a=b"))
	got := r.do(r.b, "HEAD", "/bucket/tmp/both", "")
	due := must(http.ParseTime(got.header.Get("Last-Modified"))).Truncate(24*time.Hour).AddDate(0, 0, 4)
	r.wantHeader(got, expiration, `expiry-date="`+due.Format(http.TimeFormat)+`", rule-id="scratch"`)
	r.wantHeader(r.do(r.b, "POST", "/bucket/tmp/k?uploads", ""), "X-Amz-Abort-Rule-Id", "scratch")
}
