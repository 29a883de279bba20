# SILT5: `trash list` showed 0 B for a file with other names, and a directory's key with two slashes

Seen by testers of the operator's tools.

**Cause.** An empty inode stands in the trash for one name of several. A file that is replaced while it is open on a native mount is such a case. And a slash was added to the path of every directory.

**Fix.** The list gives the length of the file that a restore would bring back, and adds no second slash. The project's usage counts that file once, as before.

**Tests.** `test/projects`: `TheTrashShowsTheLengthOfAFileThatHasOtherNames`. `cmd/shoal`: `TheTrashListsADirectoryAndItsKeyWithOneSlash`.

**Cost.** One read for each such name that is listed.
