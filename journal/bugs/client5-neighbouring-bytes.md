# CLIENT5: Linux clients that wrote neighbouring bytes put zeros over each other's

**Cured from Linux 6.12 by a mount option. No server can prevent it on older kernels, or under `mmap`. Fixed on native mounts.**

**How it showed.** Two mounts opened a new file. One wrote bytes 0 to 999 and closed, and the other then wrote the next thousand. The first thousand became zeros. Found by the review of 7fcd523.

**Cause.** Linux widens a write to the whole page that it has cached, and a page beyond the size that it knows is zeros.

**What was tried,** with two mounts under the real client. These are acked bytes that became zeros. Records of 1,000 bytes were written by the two in turn, before either closed; or 200 of them by two threads at once.

| | Kernel | Two records | 200, racing |
|---|---|---|---|
| The defaults | 6.1; 6.12 | 1,000; 1,000 | 87,024; 87,024 |
| A server whose replies leave out every optional attribute | 6.1 | 1,000 | |
| `actimeo=0,lookupcache=none`, with either server | 6.1 | 1,000 | |
| `sync` (the first had closed) | 6.1 | 1,000 | |
| `noac` | 6.1; 6.12 | 0; 0 | 91,000; 92,864 |
| `sloppy,noalignwrite` | 6.1, which ignores it | 1,000 | 87,024 |
| **`sloppy,noalignwrite`** | **6.12** | **0** | **0** |
| `O_SYNC`, or `O_DIRECT` | 6.1; 6.12 | 0 | 0 |

**The proof.** A and B open an empty file. A writes bytes 0 to 999, and closes it. Then:

- Run 1: B's program writes bytes 1,000 to 1,999. Linux widens that with 1,000 zeros. A's bytes must stay.
- Run 2: B's program writes 1,000 zeros and the same bytes, from offset 0. A's bytes must go.

B sends the same WRITE in both, after the same calls. A server that merges it loses run 2's acked zeros. One that refuses it refuses every overwrite of what another machine has written since an `open`.
Nor can it stop the widening: NFSv3 has no way to call a client back, and the GETATTR of `open` must have an answer, which the kernel then trusts.

The same holds with old bytes in place of zeros, if B had read the page. It holds for `mmap` on every kernel, since Linux itself knows only that the page is dirty.

**Fix.** The mount lines that `shoal up` prints and the documents give have `sloppy,noalignwrite`. Without `sloppy`, an older kernel refuses to mount. `mount -t nfs` took the pair under both kernels. [docs/nfs.md](../../docs/nfs.md#several-machines-that-write-one-file) has the safe ways for older ones.

**Test.** `cmd/shoal`: `UpPrintsAMountThatSeesNewFilesAndWarnsOfLocks`. The table was made by hand, since `test/clients` boots Linux 6.1.

**Cost.** Not measured. Small scattered writes to one page may take more WRITEs.

## Mappings on native mounts

**Cause.** The kernel writes a mapped page back whole, so two machines that stored into one page overwrote each other's bytes.

**Fix.** The [conditional write-back](../design/conditional-write-back.md). `test/mount`: `TwoMachinesKeepEachOthersBytesInAMappedPage` and `AConflictFailsTheMsyncAndSparesOtherPages`.

**What that fix cannot see, and the proof.** A mapped page shows `ab`, and another machine makes it `xb`. In one run the program stores `c` into the second byte, and the file must become `xc`. In the other it stores `ac` over both, and the file must become `ac`.
The kernel sends the page `ac` in both, and nothing else. The mount gives `xc`. Before the fix it gave `ac`, so the second run was right then, and is not now. To refuse both would refuse all neighbours.
If an earlier write-back has shown that the mapping stores into that byte, the mount does refuse.

| Ways to end it | Why not, as we first judged them |
|---|---|
| [Refuse every page that has changed elsewhere](client5-no-merge.patch) | Four ranks on two mounts filled their own rows of one `np.memmap`. All 20 rounds got EIO, against none with the merge. Ranks that never call `msync` would lose their rows unawares |
| Refuse only a dirty page that shows no change | [Tried](../design/conditional-write-back.md#what-went-wrong-on-the-way): a drop between a fault and its store sends just that. It also leaves the pair of runs above as it is |
| Send the page whole, as b52cb85 did | It loses the neighbour's acked bytes in the first run, which is the usual one |
| Have the other machine's ack wait until this mount has dropped the page | Every overwrite would wait for a second, or the cluster would have to call its clients back |

**Why that was no limit.** The two runs do look the same. But that shows only that a mount which merges cannot get both right, and not that it must lose a store in silence.
The first way above gives an error in both, and b52cb85 kept this store. So it was a price that we had chosen.

**Second fix.** The last way above, but only for files that another mount may have mapped for writing: [map leases](../design/map-leases.md).
Once `x` has been acked, no page that can be merged still shows `ab`, so the second run cannot happen. A mount that has lost its lease gets EIO in both.
`test/mount`: `AStoreOfWhatAPageAlreadyShowsGoesOverAnotherMachinesByte`, `AStoreOfTheOldValueFollowsEveryKindOfAckedChange` and `AMountThatHasLostItsMapLeaseMergesNothing`.
