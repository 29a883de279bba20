package s3_test

import (
	"fmt"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestCopiesOfLargeObjectsAreClones(t *testing.T) {
	r := newRig(t)
	r.a.fs.CloneObjectsFrom(1 << 20)
	const half = 5 << 20
	content, client := random(2*half), r.aws(r.a)
	r.put("source", content)

	upload := must(client.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("swapped")}))
	var parts types.CompletedMultipartUpload
	for i, start := range []int{half, 0} {
		number := int32(i + 1)
		part := must(client.UploadPartCopy(t.Context(), &awss3.UploadPartCopyInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number,
			CopySource: new("bucket/source"), CopySourceRange: new(fmt.Sprint("bytes=", start, "-", start+half-1)),
		}))
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: &number, ETag: part.CopyPartResult.ETag})
	}
	swapped := must(client.CompleteMultipartUpload(t.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &parts,
	}))

	// Only a clone keeps the ETag of two parts. A new checksum needs the bytes.
	for algorithm, isClone := range map[types.ChecksumAlgorithm]bool{"": true, types.ChecksumAlgorithmSha256: false} {
		key := "copy" + string(algorithm)
		copied := must(client.CopyObject(t.Context(), &awss3.CopyObjectInput{
			Bucket: new(bucket), Key: &key, CopySource: new("bucket/swapped"), ChecksumAlgorithm: algorithm,
		}))
		if etag := *copied.CopyObjectResult.ETag; (etag == *swapped.ETag) != isClone {
			t.Errorf("with the checksum %q, the copy of %s has the ETag %s", algorithm, *swapped.ETag, etag)
		}
		r.wantContent(key, content[half:]+content[:half])
	}
	r.want("206", r.do(r.b, "GET", "/bucket/copy?partNumber=2", ""))
}
