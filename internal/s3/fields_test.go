package s3_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
)

func TestAFieldThatAnOperationWouldIgnoreIsRefused(t *testing.T) {
	r := newRig(t)
	r.put("k", "old")
	r.put("source", "copied")
	r.want("200", r.do(r.a, "PUT", "/empty", ""))
	upload := "/bucket/k?uploadId=" + *r.startUpload("k", "", "").id
	const copies, date = "X-Amz-Copy-Source: bucket/source", "Sat, 01 Jan 2000 00:00:00 GMT"
	for _, c := range [][]string{
		{"InvalidArgument", "PUT", "/bucket/k?partNumber=1"},
		{"InvalidArgument", "PUT", "/bucket/k?partNumber=1", copies},
		{"InvalidArgument", "PUT", "/bucket/k?partNumber=", copies},
		{"InvalidArgument", "DELETE", "/bucket/k?partNumber=1"},
		{"InvalidArgument", "DELETE", "/empty?prefix=a"},
		{"InvalidArgument", "DELETE", "/bucket/k?versionId=null&versionId=7"},
		{"InvalidArgument", "GET", "/bucket?start-after=k"},
		{"InvalidArgument", "GET", "/bucket?list-type=2&marker=k"},
		{"InvalidArgument", "GET", "/bucket/k?list-type=2"},
		{"NotImplemented", "GET", "/bucket?list-type=3"},
		{"NotImplemented", "PUT", "/bucket/k", copies, "X-Amz-Copy-Source-Range: bytes=0-1"},
		{"NotImplemented", "PUT", "/bucket/k", copies, "X-Amz-Checksum-Crc32: AAAAAA=="},
		{"NotImplemented", "PUT", "/bucket/k", "X-Amz-Copy-Source-If-Match: other"},
		{"NotImplemented", "PUT", "/bucket/k", "Content-Range: bytes 0-0/3"},
		{"NotImplemented", "PUT", "/bucket/k", "X-Amz-Yet-To-Be-Invented: 1"},
		{"NotImplemented", "PUT", "/bucket/k?append=true"},
		{"NotImplemented", "PUT", "/bucket/k?x-amz-server-side-encryption=AES256"},
		{"NotImplemented", "PUT", upload + "&partNumber=1", "If-None-Match: *"},
		{"PreconditionFailed", "POST", "/bucket/k?uploads", "If-None-Match: *"},
		{"NotImplemented", "DELETE", upload, "X-Amz-If-Match-Initiated-Time: " + date},
		{"NotImplemented", "DELETE", "/bucket/k", "Range: bytes=0-1"},
		{"NotImplemented", "DELETE", "/bucket/k", "If-Modified-Since: " + date},
		{"NotImplemented", "PUT", "/bucket/k", "If-Modified-Since: " + date},
		{"NotImplemented", "PUT", "/bucket/k", "X-Amz-If-Match-Size: 7"},
		{"NotImplemented", "DELETE", "/bucket/k?tagging", "If-Match: other"},
		{"NotImplemented", "DELETE", "/empty", "If-Match: other"},
	} {
		r.want(c[0], r.do(r.b, c[1], c[2], "", c[3:]...))
	}
	r.wantContent("k", "old")
	r.want("200", r.do(r.a, "HEAD", "/empty", ""))
	r.want("200", r.do(r.a, "GET", upload, ""))
}

func TestFieldsThatAskForNothingAreAccepted(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/k?x-job=7", "", "X-Amz-Acl: ", "X-Amz-Request-Payer: requester", "X-Forwarded-For: 192.0.2.1"))
	r.want("200", r.do(r.a, "GET", "/bucket/k?v=2", "", "If-Match: "))
	r.want("200", r.do(r.a, "GET", "/bucket?list-type=2&marker=", ""))
	r.want("200", r.do(r.a, "GET", "/bucket?allow-unordered=true", ""))
	part := "/bucket/k?partNumber=1&uploadId=" + *r.startUpload("k", "", "").id
	r.want("200", r.do(r.a, "PUT", part, "", "X-Amz-Meta-From: start", "X-Amz-Storage-Class: STANDARD", "X-Amz-Acl: private"))
}

func TestAChangeWithAnEmptyOrMalformedConditionIsRefused(t *testing.T) {
	r := newRig(t)
	r.put("k", "old")
	r.put("source", "copied")
	for _, condition := range []string{"If-Match: ", "If-None-Match: ", `If-None-Match: ""`, "If-Unmodified-Since: ", "If-Unmodified-Since: yesterday"} {
		r.want("InvalidArgument", r.do(r.b, "PUT", "/bucket/k", "new", condition))
		r.want("InvalidArgument", r.do(r.b, "PUT", "/bucket/k", "", "X-Amz-Copy-Source: bucket/source", "X-Amz-Copy-Source-"+condition))
	}
	for _, condition := range []string{"If-Match: ", "X-Amz-If-Match-Size: ", "X-Amz-If-Match-Last-Modified-Time: "} {
		r.want("InvalidArgument", r.do(r.b, "DELETE", "/bucket/k", "", condition))
	}
	twice := r.request(r.b, "PUT", "/bucket/k", "new", "If-None-Match: other")
	twice.Header.Add("If-None-Match", "*")
	r.sign(twice)
	r.want("InvalidArgument", replyOf(r.b.client.Do(twice)))

	for condition, code := range map[string]string{
		`<ETag>"other"</ETag>`: "PreconditionFailed", "<ETag></ETag>": "InvalidArgument", "<ETag/>": "InvalidArgument",
		"<Size/>": "InvalidArgument", "<LastModifiedTime/>": "InvalidArgument",
		"<Etag>other</Etag>": "NotImplemented", "<ETag>other</ETag><ETag>*</ETag>": "MalformedXML",
	} {
		got := r.do(r.b, "POST", "/bucket?delete", "<Delete><Object><Key>k</Key>"+condition+"</Object></Delete>")
		if !strings.Contains(got.body, "<Code>"+code+"</Code>") {
			t.Errorf("%s: got %s, want %s", condition, got.body, code)
		}
	}
	r.wantContent("k", "old")
}

func TestADocumentThatIsNotWhollyUnderstoodIsRefused(t *testing.T) {
	r := newRig(t)
	r.put("k", "")
	r.want("NotImplemented", r.do(r.a, "PUT", "/bucket/k?tagging", "<Tagging><Tag><Key>a</Key><Value>b</Value></Tag></Tagging>"))
	r.want("NotImplemented", r.do(r.a, "PUT", "/bucket/k?acl", "<AccessControlPolicy/>", "X-Amz-Acl: private"))
}

func TestBucketsAreListedByRegion(t *testing.T) {
	r := newRig(t)
	for name, want := range map[string]int{region: 1, "eu-west-1": 0} {
		if got := r.want("200", r.do(r.a, "GET", "/?bucket-region="+name, "")); strings.Count(got.body, "<Bucket>") != want {
			t.Errorf("%s: %s", name, got.body)
		}
	}
}

// It repeats an object's options in several of its upload's requests.
func TestMinioIsNotRefusedForTheOptionsOfAnUpload(t *testing.T) {
	r := newRig(t)
	client, content := r.minio(r.a), random(6<<20)
	options := minio.PutObjectOptions{
		PartSize: 5 << 20, Checksum: minio.ChecksumFullObjectCRC32, StorageClass: "STANDARD",
		UserMetadata: map[string]string{"a": "b"}, UserTags: map[string]string{"c": "d"},
	}
	options.SetMatchETagExcept("*")
	for _, want := range []string{"", "PreconditionFailed"} {
		_, err := client.PutObject(t.Context(), bucket, "a b+", strings.NewReader(content), int64(len(content)), options)
		if minio.ToErrorResponse(err).Code != want {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	source := minio.CopySrcOptions{Bucket: bucket, Object: "a b+"}
	must(client.ComposeObject(t.Context(), minio.CopyDestOptions{Bucket: bucket, Object: "twice"}, source, source))
	r.wantContent("twice", content+content)
}

// It sends these options to every server, and counts on those that lack them to list as usual.
func TestMinioIsNotRefusedForTheOptionsOfAListing(t *testing.T) {
	r := newRig(t)
	r.put("k", "content")
	for _, options := range []minio.ListObjectsOptions{
		{WithMetadata: true},
		{WithMetadata: true, WithVersions: true},
		{Unsorted: true},
	} {
		var keys []string
		for object := range r.minio(r.a).ListObjectsIter(t.Context(), bucket, options) {
			if object.Err != nil {
				t.Error(object.Err)
			}
			keys = append(keys, object.Key)
		}
		if !slices.Equal(keys, []string{"k"}) {
			t.Errorf("%+v listed %q", options, keys)
		}
	}
}
