# MOUNT7: replacing a colleague's file killed its readers on the same mount

**How it showed.** One user renamed a file over another's, of mode 0644, in a directory that both could write. A reader on that mount got ESTALE. Found by the review of 7fcd523.

**Cause.** The mount keeps the old file by a LINK, which is refused to whoever neither owns the file nor may write it.

**Fix.** The mount adds the file's present name to that LINK. A front-end grants a hidden name in the same directory to whoever could rename the file. Older front-ends ignore the addition, and refuse as before.
If metadata is too full for a link, the rename fails with ENOSPC.

**Tests.** `test/mount`: `AColleaguesReplacedFileStaysReadable`, `ARenameFailsIfThereIsNoRoomToKeepTheOpenFile`. `internal/nfs`: `OnlyWhoeverCouldRenameAFileMayKeepItByAHiddenLink`.

**Cost.** An optional argument of LINK, with a version. In a full cluster, a file that is open on this mount must be closed before it can be replaced.
