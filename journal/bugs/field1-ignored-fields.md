# FIELD1: headers and parameters were ignored, and some answers differed from Amazon's

**How it showed.** A comparison with S3's reference and RFC 9110 found these. Amazon itself was not measured.

| Was | Is |
|---|---|
| A copy with `partNumber` and no `uploadId` replaced the object, and ignored its range | 400 |
| A delete by ETag, or by `*`, of a missing key succeeded, so two workers could both claim a task | 404, in a batch too. A condition on size or time alone still passes |
| A completion's `x-amz-checksum-type` was not compared with the upload's | 400 |
| `x-amz-sdk-checksum-algorithm` passed with no checksum | 400, for every body |
| GetObjectAttributes ignored conditions, added `-N` to a checksum, and listed parts by numbers that a GET did not go by | It judges, omits, and numbers by position |
| A weak ETag satisfied `If-Match` | 412 |
| A 304 had no `Cache-Control` or `Expires` | It has both |
| `Pragma: no-cache` was stored as `Cache-Control`, which net/http makes up | Beside that `Pragma`, only a signed `no-cache` is stored |
| `x-amz-expiration` and `x-amz-abort-date` were never sent | They are |

**Cause.** Each operation read the fields that it knew, and a list named some that were refused. Whatever was in neither was ignored.

**Fix.** `s3/fields.go` has one table, which every request passes. A field is honoured by the operations that its rule names, and refused by the others. An `x-amz-*` or `If-*` header or a parameter with no rule is refused.
That found more: `Content-Range` on a PUT, conditions on parts, tags, aborts and the start of an upload, `start-after` in the old listing and `marker` in the new, `bucket-region`, and `x-amz-*` parameters outside presigned URLs.

Some leniency is deliberate. An object's description may be repeated on its parts, where S3 gives it no meaning. A GET or HEAD of an object may have unknown parameters, as links do.

**A wrong guess.** The table at first refused conditions on the start of an upload, since S3 defines none. But minio-go sends those of the completion there too, so its large conditional puts failed. They are now judged.

Parts are numbered by position, and not as they were uploaded, because download managers ask for 1 to `x-amz-mp-parts-count`.

**Tests.** `internal/s3`: `fields_test.go` and `details_test.go`. `TheTableDecidesEveryFieldOfTheSDK` has the Go SDK send every operation with every field set.
It fails for a field with no rule, and for an operation that is served as another. It found one header that botocore's model, from which the table was written, lacks.

**Cost.** A lookup in a map for each header. For `x-amz-expiration`, a front-end reads the rules of each bucket in use about once a second, which costs those requests a round trip.
So that header can lag a second behind a change of the rules through another front-end.
