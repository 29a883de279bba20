# Trials of the namespace fixes

Seals, conditional writes, lingering files, counted names and S3's table of fields were made side by side, after b52cb85.
These trials looked for what they broke, and for faults where they meet. They ran on real processes: two front-ends over four enclosures, on four cores.
Each ran once, and briefly. They found no lost data and no wrong answer, and one refusal that has been fixed.

## What was found

**minio-go's listings got 501 with `WithMetadata` or `Unsorted`.** It sends `metadata=true` and `unsorted=true` to any server, and counts on a plain listing from those that lack them.
b52cb85 gave one, and the new table refused every parameter that it did not know. The table now has these two, and Ceph's `allow-unordered`.
Its own test compares it with Amazon's SDK, and so could not have noticed.

These also worked on b52cb85. They are still refused:

| Request | Why it stays |
|---|---|
| ListBuckets with `max-keys` or `delimiter` | It looks just like a virtual-hosted listing of a missing bucket |
| Path style, by a dotted host name whose first label is a bucket | The error names the `--s3-domain` that cures it. By reading, a key that may make buckets can cause this for everybody, if it connects by address |
| `max-keys` on HeadBucket or ListMultipartUploads; `If-None-Match` on a listing; HEAD with `x-id=GetObject` | No client that was tried sends them |

Just after a key is revoked, its numbered retries of changes get 503. Its other requests get 403 at once.

## The upgrade

| Trial | Result |
|---|---|
| `test/faults/upgrade`: every node forward and back under load, then `shoal upgrade` | From b52cb85, 23,783 operations; from 7fcd523, 26,503. None wrong |
| A b52cb85 cluster with hard links in the trash of two projects, a killed restore of 1,200 files, an open upload, and two hidden files on an old mount | `fsck` was clean with mixed front-ends, and after the upgrade. The restore and the upload were finished. The hidden files stayed usable. Forty names came back as links after a third name of each file had been emptied from the trash |
| Eight clients with a model of their files, links and trash, over old mounts and S3, while the front-ends were killed and upgraded and the features enabled | 1,293 operations, none wrong |

A new mount refused the cluster until `shoal upgrade`, and so did `trash empty` for a file that another name needed. Both are documented.
An old mount's hidden file reaches the trash under its hidden name.
In one of two runs, `fsck` counted two more of the killed restore's files over the next seconds. That was not traced; all 1,200 were there in the end.

## Where the changes meet

| Trial | Result |
|---|---|
| The same model on new mounts, with open files, mapped writes and stale `If-Match` deletes, through 11 kills and freezes | 1,315 operations, none wrong |
| Then every name was removed and the trash emptied. After 75 s, `fsck --repair` | All 27 open descriptors read the right bytes. After they were closed, both projects and the cluster went back to 0 bytes |
| A conditional write across two chunks of a 400 MiB sparse file, against a plain write or a truncation, with brief freezes | 2,657 races, of which it won 377. It never replaced its rival's result |
| Four writers with a counter each in the same two pages, by conditional writes | 3,069 increments, none lost or torn |
| Nine clients that link, rename, unlink, read, remove trees, restore and empty among twelve names, with three runs of `fsck --repair` | No repair was needed, no open file failed, and the project's usage went back to 0 |
| 120 trees moved into `.trash` just after they were written | None came back |
| Fill 70% of a cluster, delete it all, and write again at once; four times | No ENOSPC. The later rounds took 5.7 to 6.0 s, against 4.2 to 4.5 s on b52cb85 |
| 4.7 GiB of overwrites, with 2 GiB free | None refused |

Two guesses were wrong. Lingering files did not run a small cluster out of room.
Nor does a busy writer hold up the removal of its tree by breaking each seal: its file is spared before any seal is tried, and comes back as on b52cb85.

## S3

The AWS CLI, s5cmd, rclone (as three providers) and pyarrow copied, moved and deleted keys with spaces, pluses and percent signs, and objects of several parts. boto3 made transfers with four kinds of checksum, and presigned URLs of both versions.
PyTorch's distributed checkpoints were saved, overwritten and loaded, through a mount and through pyarrow's S3.
An attempt that followed its own retry got 503 and changed nothing. Of 882 listings during storms of `mkdir` and `rmdir`, none failed or missed the last complete step.

Seven outside scripts, each of which shows a fault of b52cb85, all passed: a plus in a copy's source, a deleted tree in listings, details of HTTP,
an unconfigured virtual host, Kubernetes' Service, the alert for restarts, and the balancer on slow drives.

## Not tried

s3fs, the SDKs for Java and JavaScript, and Linux's NFS client. Full metadata. Expiry from the trash by time.
The cleaner was not made to move the bytes under a conditional write. By reading, that changes the extents, so the write compares again.
