package s3_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shoal/internal/access"
)

type upload struct {
	*rig
	key, id   *string
	algorithm types.ChecksumAlgorithm
}

func (r *rig) startUpload(key string, algorithm types.ChecksumAlgorithm, kind types.ChecksumType) upload {
	started := must(r.aws(r.a).CreateMultipartUpload(r.Context(), &awss3.CreateMultipartUploadInput{
		Bucket: new(bucket), Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: kind, Metadata: map[string]string{"from": "start"},
	}))
	return upload{r, &key, started.UploadId, algorithm}
}

func (u upload) send(f *frontend, number int32, content string) types.CompletedPart {
	p := must(u.aws(f).UploadPart(u.Context(), &awss3.UploadPartInput{
		Bucket: new(bucket), Key: u.key, UploadId: u.id, PartNumber: &number, Body: strings.NewReader(content), ChecksumAlgorithm: u.algorithm,
	}))
	return types.CompletedPart{PartNumber: &number, ETag: p.ETag, ChecksumCRC32: p.ChecksumCRC32, ChecksumCRC64NVME: p.ChecksumCRC64NVME, ChecksumSHA256: p.ChecksumSHA256}
}

func (u upload) complete(f *frontend, parts ...types.CompletedPart) (*awss3.CompleteMultipartUploadOutput, error) {
	return u.aws(f).CompleteMultipartUpload(u.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
}

func TestMultipartThroughAnyFrontend(t *testing.T) {
	r := newRig(t)
	first, last := random(5<<20), random(1234)
	firstMD5, lastMD5 := md5.Sum([]byte(first)), md5.Sum([]byte(last))
	etag := fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstMD5[:], lastMD5[:]...)))
	for algorithm, kind := range map[types.ChecksumAlgorithm]types.ChecksumType{
		"": "", types.ChecksumAlgorithmSha256: types.ChecksumTypeComposite,
		types.ChecksumAlgorithmCrc32: types.ChecksumTypeFullObject, types.ChecksumAlgorithmCrc64nvme: types.ChecksumTypeFullObject,
	} {
		u := r.startUpload("d/object", algorithm, kind)
		u.send(r.a, 7, "replaced")
		u.send(r.a, 5, "left out")
		parts := []types.CompletedPart{u.send(r.a, 2, first), u.send(r.b, 7, last)}
		for _, f := range []*frontend{r.b, r.a} { // the second is a retry
			if done := must(u.complete(f, parts...)); *done.ETag != etag || done.ChecksumType != kind {
				t.Errorf("%s: completed as %s, %s; want %s, %s", algorithm, *done.ETag, done.ChecksumType, etag, kind)
			}
		}
		whole := must(r.aws(r.a).GetObject(t.Context(), &awss3.GetObjectInput{Bucket: new(bucket), Key: u.key}))
		if string(must(io.ReadAll(whole.Body))) != first+last || whole.Metadata["from"] != "start" || (checksums(whole) == nil) != (algorithm == "") {
			t.Errorf("%s: the object is changed, or has metadata %v and checksums %v", algorithm, whole.Metadata, checksums(whole))
		}
		part := must(r.aws(r.b).GetObject(t.Context(), &awss3.GetObjectInput{Bucket: new(bucket), Key: u.key, PartNumber: new(int32(2))}))
		if string(must(io.ReadAll(part.Body))) != last || *part.PartsCount != 2 {
			t.Errorf("%s: the second of %d parts is changed", algorithm, *part.PartsCount)
		}
	}
}

func TestBadCompletionsChangeNothing(t *testing.T) {
	r := newRig(t)
	r.put("k", "old")
	u := r.startUpload("k", "", "")
	one, two := u.send(r.a, 1, "one"), u.send(r.b, 2, "two")
	for code, parts := range map[string][]types.CompletedPart{
		"MalformedXML":     nil,
		"InvalidPartOrder": {two, one},
		"EntityTooSmall":   {one, two},
		"InvalidPart":      {{PartNumber: one.PartNumber, ETag: two.ETag}},
	} {
		_, err := u.complete(r.b, parts...)
		r.wantCode(code, err)
	}
	target, list := "/bucket/k?uploadId="+*u.id, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+*one.ETag+"</ETag></Part></CompleteMultipartUpload>"
	r.want("PreconditionFailed", r.do(r.a, "POST", target, list, "If-None-Match: *"))
	r.want("BadDigest", r.do(r.a, "POST", target, list, "X-Amz-Checksum-Crc32: AAAAAA=="))
	r.want("NoSuchUpload", r.do(r.a, "POST", "/bucket/another?uploadId="+*u.id, list))
	r.want("204", r.do(r.b, "DELETE", target, ""))
	r.want("NoSuchUpload", r.do(r.a, "POST", target, list))
	r.want("NoSuchUpload", r.do(r.a, "PUT", target+"&partNumber=1", "late"))
	r.wantContent("k", "old")
}

func TestPartCopy(t *testing.T) {
	r := newRig(t)
	r.put("source", "0123456789")
	u := r.startUpload("k", types.ChecksumAlgorithmCrc32, "")
	input := &awss3.UploadPartCopyInput{Bucket: new(bucket), Key: u.key, UploadId: u.id, PartNumber: new(int32(1)), CopySource: new("bucket/source"), CopySourceRange: new("bytes=2-10")}
	_, err := r.aws(r.b).UploadPartCopy(t.Context(), input)
	r.wantCode("InvalidRange", err)
	input.CopySourceRange = new("bytes=2-5")
	copied := must(r.aws(r.b).UploadPartCopy(t.Context(), input)).CopyPartResult
	must(u.complete(r.a, types.CompletedPart{PartNumber: input.PartNumber, ETag: copied.ETag, ChecksumCRC32: copied.ChecksumCRC32}))
	r.wantContent("k", "2345")
}

func TestListingsOfUploadsAndParts(t *testing.T) {
	r := newRig(t)
	var want, got []string
	for _, key := range []string{"a", "a", "a", "b/c", "d"} {
		u := r.startUpload(key, "", "")
		want = append(want, *u.id)
	}
	u := upload{rig: r, key: new("d"), id: &want[4]}
	var numbers []int32
	for _, number := range []int32{10, 2, 300} {
		u.send(r.a, number, "x")
	}
	for pages := awss3.NewListPartsPaginator(r.aws(r.b), &awss3.ListPartsInput{Bucket: new(bucket), Key: u.key, UploadId: u.id, MaxParts: new(int32(2))}); pages.HasMorePages(); {
		for _, p := range must(pages.NextPage(t.Context())).Parts {
			numbers = append(numbers, *p.PartNumber)
		}
	}
	if !slices.Equal(numbers, []int32{2, 10, 300}) {
		t.Errorf("listed parts %v", numbers)
	}

	// A cleaner aborts each upload as it goes, so its marker never exists.
	for pages := awss3.NewListMultipartUploadsPaginator(r.aws(r.b), &awss3.ListMultipartUploadsInput{Bucket: new(bucket), MaxUploads: new(int32(2))}); pages.HasMorePages(); {
		for _, u := range must(pages.NextPage(t.Context())).Uploads {
			got = append(got, *u.UploadId)
			r.want("204", r.do(r.a, "DELETE", "/bucket/"+*u.Key+"?uploadId="+*u.UploadId, ""))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed uploads %v, want %v", got, want)
	}
}

func TestACompletionFromFewerPartsIsNoRepetition(t *testing.T) {
	r := newRig(t)
	u := r.startUpload("k", "", "")
	one, two := u.send(r.a, 1, random(5<<20)), u.send(r.a, 2, "the rest")
	must(u.complete(r.a, one, two))
	_, err := u.complete(r.b, one)
	r.wantCode("NoSuchUpload", err)
	must(u.complete(r.b, one, two))
}

func TestAKeyThatMayOnlyWriteCanRepeatACompletion(t *testing.T) {
	r := newRig(t)
	writer := r.as(r.newKey(1001, map[string]access.Rights{bucket: access.Write}))
	stranger := r.as(r.newKey(1002, map[string]access.Rights{bucket: access.Write}))
	for _, mode := range []uint32{0o777, 0o733, 0o1733, 0o333} {
		dir := fmt.Sprintf("%o", mode)
		r.put(dir+"/", "")
		r.chmod(bucket+"/"+dir, mode)
		u := writer.startUpload(dir+"/k", "", "")
		part := u.send(r.a, 1, "data")
		first := must(u.complete(r.a, part))
		if again, err := u.complete(r.b, part); err != nil || *again.ETag != *first.ETag {
			t.Errorf("in a directory of mode %o, the repetition got: %v", mode, err)
		}
		if mayRead := mode&0o4 != 0; !mayRead {
			u.rig = stranger
			_, err := u.complete(r.b, part)
			r.wantCode("NoSuchUpload", err)
		}
	}
}
