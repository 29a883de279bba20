# Uploads in the order of their keys

*2027-01-10. In force with the feature `sorted-uploads`.* The record of a multipart upload has the start of its S3 key in its own key, within its session's shard. A page of ListMultipartUploads seeks in each shard.
The code is `fs/object_uploadlist.go`, `fs/schema/upload.go`, and `uploadPage.seek` in `s3/upload.go`.

## The problem

Every page read all of a bucket's uploads, one leaf after another: 323 pages of metadata for one key's uploads among 30,000. Tools that resume an upload ask for just that, once for each file.
It was the last of the S3 requests [whose cost did not follow their answer](guessed-listings.md#other-requests-whose-cost-did-not-follow-their-answer).

## The options

| Option | Verdict |
|---|---|
| One order by key for the whole bucket | Not built. The ranks of a checkpoint have neighbouring keys, so 80 front-ends would race for one leaf at the start of each save |
| A second record, by key, in the session's shard | Not built. Once a shard spans leaves, to start an upload takes a transaction over two |
| **The one record, by key, in the session's shard** | Chosen. To start an upload is still one swap. A page costs a leaf for each shard that is in use, and the leaves of its answer |

The sweep knows only an upload's inode, and must find the record from that. So the inode has the sort key too, in the field where other inodes have their first name.
A key is cut after 232 bytes. Uploads whose keys agree that far are all read, if the page may want any of them.

## What it gains

Among 3,000 uploads with long keys in three shards, by `go test ./internal/s3 -v -run ListingOfUploads`:

| | Ops |
|---|---|
| All of them, which is what any page took | 966 |
| One key's | 27 |
| Ten from the middle | 39 |
| Two common prefixes | 39 |

All shards now advance together, a round trip for each step. That also serves the scans that abort or expire uploads.

## How it was checked

boto3 began uploads under 25d8cf4e, with both builds serving, during `shoal upgrade`, and after it. Some keys had nearly 1,000 bytes, and some agreed up to the cut.
Eleven shapes of query were compared with a model at each stage, page by page, and after a front-end's death. All 360 uploads were then completed or aborted, beside snapshots, and fsck was clean.

## What is left

- Uploads from before the feature have no sort key, and each page reads them all until they end.
- A caller who is not root sees only its own uploads. Its page still reads those of others that lie between them.
- A request for an upload that has no sort key, or does not exist, looks in two places.
