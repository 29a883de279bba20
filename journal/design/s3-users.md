# S3 as its users meet it

2027-01-05. In force.

S3's notions are mapped onto what the file system already has, and no second system of permissions is kept beside the modes.
Lifecycle rules are applied by one front-end, whose walk only suggests what a transaction then judges.

## The problem

Trying Shoal with unconfigured clients showed that boto3's presigned URLs were refused, that a key with a grant to write could not write in a colleague's bucket,
and that `latest/model.pt` was not found. Nothing could be public or expire. The options below were argued, not measured.

## Shared buckets

| Option | |
|---|---|
| A grant overrides the modes in its bucket | It would open every 0700 directory there, also to a grant on `*` |
| Buckets get mode 2775, and a grant lends the bucket's group | Everybody in the maker's group could then write over NFS, and the group of any project with such a mode would be lent out |
| The key acts as the bucket's owner | Nobody could tell whose an object is, and a bucket of root's would give away root's files |
| **A flag on the directories that S3 makes** (chosen) | There a grant stands in for write permission. It costs no read, opens nothing to NFS, and a `chmod` ends it |

At first a grant on `*` counted too. But that is the only way to let users make their own buckets, and each of them could then delete all the others' objects. So the grant must name the bucket.

## Public buckets

Stored ACLs would let any user publish, and would have to agree with the modes. Instead requests with no signature use a key, `anonymous`, which an operator
grants buckets. So the second within which a revocation holds, the check during a download and the share of memory all came for nothing.

## Symbolic links

My first thought was to rewrite the key and check that it still began with the bucket. But `a/..` is not the empty path if `a` is a link. So the walk keeps its own stack of directories, and cannot pop the bucket.

A listing is in byte order, and a directory `a/` sorts after a file `a.txt`. Where a link belongs is therefore not known until it has been followed. It goes into the merge twice, and at most one of the two is shown.
Listings do not descend through links: ten directories with two links each to the next make a thousand keys, and a cycle makes any number.

A link that leads nowhere could be listed as an empty object, so that it can be deleted. But `aws s3 sync` would then fail on it for ever. It is left out, and goes with its bucket.

## Tags

They are in the object's metadata, so a PUT with tags takes no more steps, and a GET knows their number. Changing them rewrites up to twelve records in one transaction.
It does not move ctime, from which the ETag of a file written over NFS is derived.

`test/stale` found two faults as soon as these requests joined it. A held rename of a directory carried away a newer tagging, and a held removal of a bucket took newer rules
with it. Neither request had changed the directory, so neither had left its stamp there.

## Lifecycle

| Option | |
|---|---|
| Let the sweep judge each inode that it passes | It has a budget and reads every page anyway. But a file's inode does not know its key |
| An index by time of expiry | A write on the path of every create, and a new rule needs a walk all the same |
| Share the buckets out among the sessions | One large bucket would get an eightieth of the budget |
| **One session lists them all, a page of each in turn** (chosen) | It is limited by one front-end, and begins a bucket again if that one is stopped |

The listing may be any age by the time that a delete is sent. So the delete reads the entry, the inode, the tags and the record of the rules, and commits only if none has changed.
`TestAPausedExpiryRemovesNothingThatWasSavedMeanwhile` pauses it at every step.

Age first went by mtime, which is S3's `LastModified`. A tree restored by `tar` would then have expired within the minute, so it goes by ctime too.
A rule with an element that we do not know is refused, since a filter that was passed over would delete more than was meant.

## Grants of prefixes

A team shares a bucket, and a grant could name only all of it. A prefix must end in a slash. That makes it a directory, at which a symbolic link can be stopped as it is at a bucket.
The other way was to follow a link anywhere, and judge the key at which it ends. That would let a link join two granted prefixes, but its failures would tell which names exist outside them. It was not built.

An expiry is a revocation that no transaction marks. So for as long as former rights are remembered, a key that has just expired counts among them, and its 403 is as final as theirs.
