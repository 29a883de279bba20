# WEEK1 and LOG31: a restore brought back too much, or too little

**Found by** two testers of 613619b0.

**How it showed.** SQLite commits by deleting its journal. `shoal trash restore DIR` brought that back, and the next reader undid the last commit, even of a database that had never been deleted.
And if half of a slow deletion had expired, the restore of the rest exited with 0.

**Cause.** A restore took the latest item of every path, however long before the mistake that had gone. The sweep leaves no sign of what has expired.

**Fix.** Nothing records why a file was deleted, so no rule can be exact. `fs/trash_mistake.go` errs towards leaving things in the trash, and says so.

- A scratch file stays, and is named. Its name has been made and deleted three times in a row, and it went just after it was written. This holds with `--since` too, since a database goes on committing after the mistake.
- If the other files went on several occasions, the command changes nothing, and says which `--since` to give.
- If the oldest file was about to expire, the command restores what there is, and fails.

**Options.** To restore only the last occasion would silently leave out half of an `rm -r` that had stalled. Two lives were too few for a scratch file: a file that is written again and then removed has as many.

**Price.** A script that restores deletions of different times must now give `--since`.

**Tests.** Those in `test/projects/restore_mistake_test.go`.

**What that left.** [The first fix left too much](tiller3-restore-leaves-a-live-log.md). A journal or a lock file still comes back if it went within the time that is restored, and the trash has fewer than three of its name. So does one that lay idle for 10 s before it went, or that went at the same moment as another file.
That no longer holds for [SQLite's journal](rudder3-journal-beside-another-deletion.md), which is known by its name. For others no rule is exact: to doubt every file that went soon after it was written would fail most restores.

## Journals of any name

The review of 25d8cf4e proposed to change nothing, and ask, wherever a short-lived file would come back beside files that were never deleted.
By reading, that refuses the commonest mistake of all: write some files, delete a few, and restore them. It also misses a journal whose database was deleted later.

**Fix.** `fs/trash_journals.go` looks for what a commit leaves. A journal can undo only what was written after it, into a file that was there before it. So a file is doubted if an older one
in its directory was written after it, and less than 10 s before its deletion, or later. Reads do not move the atime, so that tells which is older.
Files that one command has deleted come back as they stood together, and are not doubted, unless a deletion lay closer to that write than to the other deletions, and over 0.1 s from those.
A file that lived for under a second, and went by itself well before an older one, is doubted too.

The restore then changes nothing and lists them. `--journals leave` or `--journals restore` settles it.

**Price.** A checkpoint that is deleted beside a log which is still being written has the same times, and needs the flag, or its own path. A restore also lists each living directory that it puts files into.

**Tests.** `ARestoreAsksAboutAJournalOfAnyName` and `ARestoreLeavesTheJournalOfAYoungDatabase` failed without it. `ARestoreAsksNothingAboutPlainMistakes` holds the other side.

**Limits,** by reading. It is still a judgement by times. It misses a journal in another directory than its data, and one whose commit fell within the very command that deleted its data.
A lock file that lay idle still comes back, and undoes nothing.

## What a tester found

That rule refused plain mistakes. With any older file in the directory that was still being written, such as a log, it doubted every newer file, however long that had lain.
It also doubted files that were written in parallel, and deleted within 10 s. Three such cases were added to `ARestoreAsksNothingAboutPlainMistakes`, and all failed.

- A write that came after the deletion says nothing about a commit. The file is then doubted only if it went within 10 s of its own last write.
- If one command has made all the deletions, they are what "last deleted" means. A file is then doubted only if it stands apart from them, as was already so for a directory that was emptied. A single file never is.

The second rule gives up a case that the first version caught: a journal that went at the very moment of the mistake. Its times are those of parallel writers, so no rule can pass one and stop the other.
That is no worse than in 25d8cf4e, while the refusal broke a documented command. `ARestoreLeavesAJournalThatWentWithTheMistake` is expected to fail, and the known issues list the other misses.
