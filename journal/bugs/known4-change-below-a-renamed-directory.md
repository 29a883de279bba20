# KNOWN4, AUDIT6: a held PUT or DELETE changed a directory after that was renamed, and read, under its new name

**How it showed.** `DELETE tmp/e/f` was held. `tmp` was renamed to `final`, and `final/e/f` was read. The front-end woke, and the file was gone. A pause of 20 ms was enough for a PUT.
The review of 7fcd523 found it in simulation, and its audit on real processes.

**Cause.** The names of a path were only watched. A watch in another leaf is checked before the swap, and a directory's rename fences nothing below it.

**Fix.** Such a transaction now *claims* its records (`txn/claim.go`): it puts intents on all of them, then checks its watches, then decides. A reader that meets a claim waits a little and then aborts it.
So nobody can see the old values after the check, unless the change never commits. That needs no clock, and no new format.

A prototype claimed for every watch. That cost a third to a half of the creates in one directory, made small writes take turns (FENCE5), and made a truncate need room (FENCE9).
So only these claim: changes by key, moves of a file between directories, the rename of a directory under a lease, and the removal of a tree with its deletes.
The anchor's intent comes last, and an owner whose swaps are slow asks for more patience, or readers would starve it (FENCE4).

**Tests.** `internal/fs`: `AHeldChangeByKeyLeavesARenamedDirectoryAlone`. `internal/txn`: `NoClaimIsSeenToComeLate`. As guards, `ReadersDoNotKeepAKeyFromBeingPut`, `ReadersDoNotKeepATreeFromBeingRemoved` and `ATruncateNeedsNoRoom`.

**Cost.** In `test/costs`, a PUT goes from 3 trips and 3 fsyncs to 5 and 4, and a DELETE from 3 and 2 to 5 and 3. Each takes 9 more ops. Creates, writes and renames within a directory cost what they did.
On real processes, `bench creates --writers 500 --kinds rank --spreads one` made 5,800 and 6,700 PUTs a second, against 7,600 and 8,200 on 7fcd523. Over NFS it made 10,300 and 12,900 creates, against 8,600 and 14,700.
The stall of `bench train --size 128MiB` was 0.29 and 0.37 s, against 0.30 and 0.31. Those are two runs each, in turn, with 3 front-ends on five cores of a busy machine, and the newer build had other fixes too.
A reader waits for a claim that it meets: for 50 ms if the owner has stopped, 200 ms if it was moving a directory, and up to 3.2 s if its swaps were slow. During an upgrade, a front-end of an older build reads past claims.

**Later.** In a busy directory [the rename now pays](../design/fence-lists.md), and a PUT or a DELETE claims nothing.
