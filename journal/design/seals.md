# Sealing a file

## The problem

A write inside a large file swaps its chunks, and then moves the ctime in another leaf. Readers see its bytes after the first step.
Whatever judges the file by its ctime in between is misled. A PUT with `If-Match` could [replace bytes that had been read](../bugs/shear1-condition-misses-a-half-done-write.md).
And so a write whose file had gone [could not be acked](../bugs/reach1-repeated-change-to-a-removed-file.md), although it had taken effect.

## The options

The figures are writes a second in `go test ./test/crowd -run EverybodyOverwritesOneFile -frontends 20`, in virtual time. Each pair is from one trial, and is to be compared only with itself.

| Design | Two steps | That design | Verdict |
|---|---|---|---|
| One commit, with the intent on the inode | 864 | 42 | Every writer waits for every other's intent |
| One commit, with intents on the chunks and the decision in the inode's leaf: 60 writers | 258 | 230 | |
| The same, with 500 writers | 978 | 32 | It collapses. [The patch](seals-one-commit.patch) applies to b52cb85 |
| A READ waits until the ctime tells of its bytes | | | It was released. It needed a limit of a second, and so left the bug |
| **Two steps, and whoever relies on the ctime seals the file first** (a prototype) | 978 | 926 | Chosen |

The second design was meant to cure the first, by leaving no intent where the crowd merges. That guess was wrong for a large crowd.
Each transaction leaves a record of its decision beside the inode, and those probably split the leaf. That was not traced.

Writes are many, and conditions on a file that is being written are few. So the condition should pay. `fs/data_seal.go` gives the steps.

## Decisions

- **The seal is two spare bits of the inode's first byte.** The prototype used flags. Those are a varint, so a seal made the record up to six bytes longer, and a delete could have needed room when metadata is full.
- **The fence is also the look.** It visits each record as it is when its leaf is swapped, so the file is passed over once.
- **Everything that rests on the ctime seals.** The prototype covered conditions, copies and removed trees. Lifecycle expiry and the guard of a SETATTR needed it too, and each lost an acked write without it.
- **A removed tree seals every file that has bytes and no tag.** The prototype skipped an inode without stamps, since a write stamps that first. But a transaction depends on the value that it has read and not on its stamps, so by reading, a write could come in between.
- **Unstable writes survive a seal.** Their next batch goes with the inode. To treat a seal like a tag would have dropped them, and had their client send them again.
- **A seal belongs to the session.** A request that is given up leaves it running, so there is no limit on the size of the file.
- **A sealer that meets a half-done write moves the ctime at once.** That write would move it anyway, so there is nothing to wait for.

A writer needs only to notice a seal, through the watch on the inode that it has already. So the second step can later be shared or put off, without touching any condition.

## The price

That crowd of 500 made 891 writes a second in one run of the finished code, which had other changes too. Writes cost the same, but for the first after a seal, which commits across two leaves. A READ no longer looks at receipts, waits or writes.

A seal takes two swaps of the inode's leaf, and one of each leaf of chunks, in up to 64 ranges at once. An object that S3 has put, and an empty file, need none.
So upkeep makes three more swaps for each small file that NFS wrote, when it takes a removed tree apart or expires a key.
In virtual time, a removed directory of 3,000 such files was taken apart in 376 ms, against 207 ms without seals, in one run of each. No client waits for that.
To seal all the files of a leaf with one swap would win most of it back, and was not tried.

## Before the upgrade

Earlier builds would misread the bits, and ignore them when they write. Until `shoal upgrade` enables `seals`, a condition only looks for half-done writes, and a write whose file has gone gets ESTALE.
Front-ends learn of the feature at different times. At first, a condition that had only looked, and was then held up across that moment, could miss a write that was acked. Two rules end that:

- **A change that has only looked claims its records, and then fetches the latest map.** It starts again if that has the feature. Otherwise its claim is older than the feature, and no later write reads past it.
- **A write whose file has gone is acked only if it began with the feature.** Its receipt says so, for a copy that is sent again. That uses values of its state that were spare, so it is no longer.

The first rule costs a read of the witnesses, and a claim where there was none, only until the upgrade. It was not timed.
To ask the session's own map would not do: that can be old, and a front-end can be paused between the question and its swap.
The tests are `AConditionThatIsHeldWhileSealsAreEnabledLosesNoAckedWrite` and `AWriteThatIsHeldWhileSealsAreEnabledDoesNotCountOnThem`.
