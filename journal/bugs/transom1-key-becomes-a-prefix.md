# TRANSOM1: a backup into a directory fails once a key has become a prefix, or the reverse

Found by the tester of the fix for [YARD2](yard2-interrupted-backup.md), on real processes. The older recipe, which copied straight into `$BACKUP`, failed in this case too.
The first form of that fix, which replaced the whole directory, did not.

**How it showed.** A bucket was backed up as [the page](../../docs/backup.md) says. Its key `ckpt` was deleted, and `ckpt/shard0` was put. Every later backup failed with `cp: cannot overwrite non-directory`, until the old name was moved away.
Other keys reached `$BACKUP`, but the new one was only in `$BACKUP.unfinished-*`.

**Cause.** The backup never deletes, and `cp --recursive --link --force` cannot put a directory in a file's place, or the reverse.

**Fix.** Before the `cp`, the recipe moves each name whose kind has changed to `$BACKUP.replaced-*`, so it still deletes nothing.
It also syncs after the `cp`. It had reported success before the links were durable.

**Test.** `internal/s3`: `ABackupIntoADirectoryCopesWithAKeyThatBecomesAPrefix`, which needs rclone.

**Cost.** A few `stat` calls for each name, and a second `sync`. Not measured.
