# ORDER2: a PUT is refused if a later DELETE of another key prunes its directory

This came with [the end of the grace](known1-grace-of-a-held-request.md). It is open, needs no fault, and loses nothing.

**How it shows.** A PUT of `d/g` arrives. Before it commits, a DELETE of `d/f`, the only key in `d`, arrives and ends. The PUT gets `503 SlowDown`.
`internal/fs`: `APutIsNotRefusedForALaterDeleteOfAnotherKey`. A job that deletes an old checkpoint while it keeps a newer one prunes no directory on the path of its PUTs.

**Cause.** Pruning drops the directory's tombstones, and leaves one stamp on its name for them all. The PUT cannot tell whether one of them was a later DELETE of its own key, which it must not undo.

**What is left to try.** None of these was built.

| Option | Its trouble |
|---|---|
| Let a PUT pass the stamp of a pruning | A held PUT would bring back a key that was deleted later: see `TheLastOfManySlowDeletesPrunes` |
| Move each tombstone's stamp to a dead end in the parent | That is a write for each deleted key, at each level. A dead end is a hash, and cannot be moved up again |
| Keep a filter of the dropped names in the directory's tombstone | It needs a new format, and a large directory fills it |
