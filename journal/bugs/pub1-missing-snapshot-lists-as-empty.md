# PUB1 and KIN8: a snapshot that had gone was listed as empty

**Found by** two testers of 613619b0, one of whom replayed a report against ZFS.

**How it showed.** A snapshot was deleted under `rclone sync`, which listed again, emptied its target, and exited with 0. A paged listing ended early with no error if
the snapshot was deleted and the prefix had no final slash, or if the live directory above `.snapshot` went. It went on in the new snapshot if the name was used again.

**Cause.** Only a later page of `.snapshot/NAME/` checked anything, and only the name.

**Fix.** A listing gets 404 if its prefix, or its last page, leads into a snapshot that it cannot reach. A continuation token carries the snapshot's ID.
Older front-ends take that for a part of the key, which sorts in the same place.

The first fix also refused an empty prefix below `.snapshot` outside projects, where the name is not reserved. Its tester found that `aws s3 sync` to such a prefix failed.
There a listing now fails only if a directory above is missing, and some project has a snapshot of that name, since that project may have been renamed.

**Price.** A program that asks whether a snapshot exists by listing `.snapshot/NAME/` gets 404, where it got no keys.

**Test.** `TestAListingOfASnapshotIsWholeOrFails` in `test/projects`.

**The older listings** at first had no ID, since their markers are keys. Version 1 of ListObjects now carries it in `NextMarker`,
and ListObjectVersions in `NextKeyMarker`, after a zero byte, if the client asks for URL encoding, as boto3 and the backup recipe do. `internal/s3`: `AListingByMarkersFailsIfItsSnapshotHasBeenMadeAgain`.

**Without URL encoding** XML cannot carry that byte, and an older front-end would skip keys after any other. So the ID follows a tab, once the feature `snapshot-markers` is on.
Two slashes follow the tab, since no key has those. Without them, a client that went on from the last key went round for ever at one that ended like a marker: `AKeyThatLooksLikeAMarkerIsListedOnce`.
Looking for the ID only below `.snapshot/` would not do, since a symbolic link can lead a listing into a snapshot. boto3, rclone and minio-go page rightly by these markers, one key at a time.

The review of 25d8cf4e proposed to refuse a snapshot's name for an hour after its deletion. That was not built, since it would break every script that makes `latest` again.
A record for each page that has been served would also cover a client that ignores `NextMarker`. But readers could then fill the metadata.
Such a client asks for a new listing that starts after a key, as with `start-after` in version 2, and gets a right answer to that. The manual says so.

## CLEAT4: 400 during a rolling upgrade

ListObjectVersions at first carried the ID in `NextVersionIdMarker`, whatever the encoding. A front-end of 613619b0 refuses any but `null`, so the next page failed if it went to one.
The tester of the fixes of S3 found it. That marker is `null` again, which the same test checks. An older front-end takes the longer key marker for a key, and no real one lies between the two.

**Price.** A listing of versions without URL encoding was again a case of KIN8, until `snapshot-markers`.
