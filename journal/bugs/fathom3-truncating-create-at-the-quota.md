# FATHOM3: at its project's quota, a CREATE that would truncate a file got `NFS3ERR_DQUOT`

Found by the tester of the operator's tools.

**How it showed.** A name was made through one front-end. An UNCHECKED CREATE with a size of 0 went to another, which had not looked it up, and was refused. A second try succeeded.

**Cause.** That front-end's hint lacked the name, so it set about writing a new inode, which the quota refused. The next attempt found the file.
But after a shortage an attempt is run only to [leave a trace](known9-refused-call-takes-effect.md), and may write nothing.

**Fix** (`fs/name_create.go`). A shortage in writing the inode starts the transaction again, and is the answer only of an attempt that finds the name free. Such an attempt confirms its reads.
A lack of room for metadata takes the same path.

**Test.** `test/projects`: `AnOldHintDoesNotMakeATruncationLookLikeANewFile`.

**Cost.** A create that a quota or a lack of room refuses takes one more attempt. Not timed.
