# Would a refusal do? A review of what no server can promise

Most [proofs](review-of-the-proofs.md) show that two runs look alike, and then assume that the honest one must succeed. But a server may refuse both.
The review of 613619b0 counted that as a fix if a retry, a new `open` or one setting gets the honest run past it. A setting counts if it states something that an operator can know.

Each entry of [that section of the promises](../../docs/promises.md#what-no-server-can-promise) was judged again by that rule. **This was done by reading the proofs. Nothing was built or run for it.**
Some of these refusals have been tried since: [the index of bugs](../bugs/README.md) leads to those attempts.

## Moved to the known issues

| Bug | The refusal, and what gets past it | Its price |
|---|---|---|
| [KNOWN1](../bugs/known1-grace-of-a-held-request.md), LIMIT23 | Date a request by its earliest possible arrival, less the clocks' error. A later retry passes | Every quick second change of a name is sent twice |
| [KNOWN2](../bugs/known2-cut-off-from-clients.md) | A loss that no keep-alive shows is bounded, so date each request that far back. Date one that follows other bytes from when its connection was last idle. A retry passes once its target has been quiet for that long | About 2 s for each second change of a thing, and a busy name may starve. The review of 613619b0 called this proof sound, since a retry can be late too. But it can be late only by the same bound |
| LIMIT19, of [SURF1](../bugs/surf1-large-packets-are-lost.md) | Close a connection that was made by SYN cookie. The next one passes. This one [has been built](../bugs/limit19-guard-off-under-kubernetes.md) | None passes where cookies are always on |
| LIMIT22 | Refuse an S3 change if its target changed well after the date in its signature. A retry is signed anew | Clients with slow clocks are refused. NFS has no such date |
| [EDGE1](../bugs/edge1-balancer-keeps-lost-clients.md), LIMIT21 | None is needed: a balancer that only forwards packets holds nothing | Routing must be set up |
| [KNOWN9](../bugs/limit29-unnumbered-retry-gets-403.md), LIMIT29 | 503 for two minutes | True denials come late |
| [MOOR8](../bugs/moor8-idle-writer-keeps-old-pages.md), LIMIT32 | ESTALE, which made Linux read the right bytes. A new `open` passes | It breaks idle descriptors, so it could be given only to machines that have written the file |
| [USER7](../bugs/limit26-removed-lock-file.md), LIMIT26 | No new lock on a file that was hidden while locked. A new `open` passes | It was built, and broke correct programs |
| [EDGE8](../bugs/edge8-one-name-behind-a-balancer.md), LIMIT25 | No NLM lock, or no release at a reboot, until the export says that names or addresses are unique | One setting. That covers xids that meet too, for which no retry would do: it continues the same count |
| [TOOL9](../bugs/tool9-server-leads-to-a-copy.md), LIMIT27 | Bind labels to devices' serials, and refuse file systems without times of birth. Or doubt every restarted witness, which was built and passed | A move needs adoption. With the second, a lost enclosure after a power cut needs `shoal recover` |
| [FUSE6](../bugs/fuse6-flags-of-pwritev2.md) | Refuse to mount without the right to trace. Through `io_uring`, refuse a write at an end that has moved, even into a hole: a retry after `fstat` passes | Ranks that share a file get EIO |
| LIMIT28, of [DOCK4](../bugs/dock4-zeros-from-a-growing-file.md) | Require Linux 6.6. Refuse a read-only descriptor that has lost `O_DIRECT`, as a writable one is: a new `open` passes | Old kernels. A program with a writable mapping uses the pages only for the sake of GUEST6, which could be refused instead |
| [USER3](../bugs/user3-position-after-an-append.md) and [GUEST2](../bugs/guest2-asynchronous-read-at-the-end.md), LIMIT31 | None is needed: lease the size, as map leases do pages | Extensions wait |
| [GUEST10](../bugs/guest10-three-differences.md), for `..` | Refuse to mount without the right to see and trace callers | Such mounts |

## Kept

| Entry | Why no refusal would do |
|---|---|
| A request that is held in its client's machine ([SURF1](../bugs/surf1-large-packets-are-lost.md)) | The hold has no bound and leaves no sign, and an NFS call bears no date. A retry can be held for as long, so only refusing every change would do. A signed S3 request has a date, which is LIMIT22 |
| A write into a tree that is being removed ([FS8](../bugs/fs8-held-removal.md)) | The removal has taken effect, or counts as having done so. Refusing the write gives the file no path, and keeps fewer bytes. Refusing every late move on slow drives refuses each retry too |
| Unseen rot ([HELM4](../bugs/helm4-damaged-part-has-no-name.md)) | It can come just after any check, also a retry's. It takes three drives, and reads give errors |
| Neighbouring bytes ([CLIENT5](../bugs/client5-neighbouring-bytes.md)) | An honest overwrite of another machine's bytes is the same WRITE, and so is its retry. No operator knows which programs share a page |
| A rename onto an open file ([EXPORT4](../bugs/export4-rename-onto-an-open-file.md)) | Its first step is the same call as the `unlink` of an open file, which would be refused for as long as that is open |
| A store that is never sent ([LOG1](../bugs/log1-store-that-is-never-sent.md)) | No request differs |
| Two recoveries ([TOOL9](../bugs/tool9-server-leads-to-a-copy.md)) | The cluster has refused already, and `shoal recover` is the setting that gets past that |
| Which side has the clients ([RIM2](../bugs/rim2-addresses-moved-to-the-cut-off.md)) | The refusal [is there](../bugs/limit30-floating-without-a-check.md), and `none` is the setting. To give up an address would leave the same clients waiting |
| `sync` and `syncfs` ([APP7](../bugs/app7-syncfs.md)) | No request comes, and neither is an ack. Writes are durable unless `write-behind` is set. A fuseblk mount would hear of them, but never ended when it was killed in a container |
| Whose truncation it is ([GROMMET2](../bugs/grommet2-refused-truncation.md)) | It is a refusal already, and a retry after `fstat` passes |
| Zeros through `sendfile` ([DOCK4](../bugs/dock4-zeros-from-a-growing-file.md)) | A read of a cached page sends nothing. Refusing every last, partial page refuses each retry too, for every file |
| `getcwd` on a stopped mount ([GUEST10](../bugs/guest10-three-differences.md)) | It makes no request, and a rename cannot wait for ever for a mount |
| A killed program that ends late ([SWELL4](../bugs/swell4-page-read-for-nobody.md)) | It is a delay already. To end it would lose stores, or give a living reader SIGBUS |
