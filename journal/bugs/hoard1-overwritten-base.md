# HOARD1: a file's base held more than the file counted for

An object of parts, and a clone, read from a base that is never changed. A truncation or an overwrite only hides some of it.
`test/projects/hoard_test.go` sums what all chunks and their versions point at, and compares that with the project's charge. Each way was played three times.

| Way | Stored before | Charged before | Now |
|---|---|---|---|
| An object of parts is truncated to one byte | 12 MiB | 3 bytes | It counts at its former length until it is empty, as a clone did |
| A slice of one part is cloned, or a truncated object is | 12 MiB | 768 KiB | The pin on a part has a range, as that on the source had |
| A slice of a clone is cloned, or a truncated clone is | 12 MiB | 768 KiB | The bytes are copied |
| A slice is cloned from beyond a clone's first end | 12.75 MiB | 768 KiB | The same |
| An overwritten object or clone is cloned | 6 MiB | 3 MiB | The same. Each of four links in a chain could add another layer |
| A slice of one byte is cloned, and holds its chunk of 256 KiB | Found by reading | | A range under 4 MiB is copied |
| **An object or a clone is overwritten in place** | 6 MiB | 3 MiB | **Open** |

One rule decides on copying: a new clone may hide a sixteenth of its length. So `aws s3 cp` of an object that `cp` has cloned moves its bytes. That of an earlier `aws s3 cp` does not, since its parts line up.

| Not built | Why |
|---|---|
| Free the parts beyond a truncation | The last part, of up to 5 GB, would stay, and snapshots read the layout |
| Charge each slice for its whole source | A file that is cut into 1,000 parts would count 1,000 times |
| Let a slice read from its source's source | It would copy nothing, but needs a second argument that no pin comes too late |
| Count the overwritten bytes | The writers of a busy file leave its inode alone, and overwrites go on at the quota |

Objects that were truncated before `shoal upgrade` go on counting by their length.

**What is left to try.** Upkeep could rewrite a file whose base is mostly hidden, and drop the base.
