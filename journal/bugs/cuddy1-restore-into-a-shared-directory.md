# CUDDY1: a restore let everybody with a grant replace files that a `chmod` had protected

Found by the tester of the operator's tools, by reading.

**How it showed.** In a bucket that was made over S3, a `chmod` had taken a directory out of the reach of the bucket's grants. It was removed, and a PUT implied it again, with the same mode and owner.
A restore put the old files into the new directory, where another key's PUT then replaced one. Nobody could read more than before.

**Cause.** `admitsTheSame` compared the mode, the owner and the group, but not `Attr.Shared`.

**Fix** (`fs/trash_restore.go`). The contents of a directory that was not shared are skipped if the new one is.

**Test.** `test/projects`: `ARestoreLetsNoMoreUsersChangeItsFiles`.

**Cost.** That also goes for a directory that was made over NFS in such a bucket, and then implied again over S3. A `chmod` of the new one, even to the same mode, lets them in.
