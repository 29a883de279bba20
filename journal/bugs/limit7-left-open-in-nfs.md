# LIMIT7, EXPORT6, WEEK6, LIMIT25: what the review found in NFS and behind balancers, and is still open

All were found by the review of 613619b0. No fix was built for any of them. These are the reasons, and none is a proof.

| ID | What happens | What a fix needs |
|---|---|---|
| LIMIT7 | An NFS reader of a replaced file gets ESTALE or SIGBUS | READs of a lingering file could be served, and count as holds. But ESTALE is what makes Linux look again on a mount with `lookupcache=positive`, so GETATTR must still fail, and any revalidation would end the read |
| EXPORT6 | An export that is made writable stays read-only on Linux, for files that it has read | Linux keeps the answer to ACCESS until the file's attributes change. Leaving the export out of ACCESS would move the error from `open` to `close`. A false ctime would mislead backups |
| WEEK6 | `tar` says that a directory which has just been filled has changed | A busy directory reports the clock for 1.5 s. A look would have to end its term, as one does for a file, which fences every lane |
| LIMIT25 | A reboot frees the locks of a namesake at the same address ([EDGE8](edge8-one-name-behind-a-balancer.md)) | A rule in the export that says addresses are unique. Without it, every rebooted client's locks would await an operator |

LIMIT25 could also spare the locks of a host name under which several senders hold any. By reasoning that is not enough: if only the namesake holds a lock, there is one sender.

Fixes were tried for [LIMIT21](edge1-balancer-keeps-lost-clients.md), [LIMIT22](limit22-date-of-the-signature.md), [LIMIT23](known1-grace-of-a-held-request.md) and [LIMIT32](moor8-idle-writer-keeps-old-pages.md), which were found with these.
