# LIMIT7, EXPORT6, WEEK6, LIMIT21, LIMIT22, LIMIT23, LIMIT25, LIMIT32: what the review found in NFS and behind balancers, and is still open

All were found by the review of 613619b0. No fix was built for any of them. These are the reasons, and none is a proof.

| ID | What happens | What a fix needs |
|---|---|---|
| LIMIT7 | An NFS reader of a replaced file gets ESTALE or SIGBUS | READs of a lingering file could be served, and count as holds. But ESTALE is what makes Linux look again on a mount with `lookupcache=positive`, so GETATTR must still fail, and any revalidation would end the read |
| EXPORT6 | An export that is made writable stays read-only on Linux, for files that it has read | Linux keeps the answer to ACCESS until the file's attributes change. Leaving the export out of ACCESS would move the error from `open` to `close`. A false ctime would mislead backups |
| WEEK6 | `tar` says that a directory which has just been filled has changed | A busy directory reports the clock for 1.5 s. A look would have to end its term, as one does for a file, which fences every lane |
| LIMIT21 | The shipped HAProxy lets an abandoned request land late ([EDGE1](edge1-balancer-keeps-lost-clients.md)) | A balancer that only forwards packets. The kernel at hand had no IPVS, and a set-up that was never run was not shipped |
| LIMIT22 | An S3 change that was held outside the cluster counts as new ([KNOWN2](known2-cut-off-from-clients.md)) | Refusing by SigV4's date. A client whose clock is a minute slow could then not change a key twice in a minute, and SDKs correct only a skew of 15 minutes |
| LIMIT23 | An abandoned request replaces one that came up to 300 ms later ([KNOWN1](known1-grace-of-a-held-request.md)) | Dating every request by its earliest arrival, less the clocks' error. Every quick second change of a name would be refused once |
| LIMIT25 | A reboot frees the locks of a namesake at the same address ([EDGE8](edge8-one-name-behind-a-balancer.md)) | A rule in the export that says addresses are unique. Without it, every rebooted client's locks would await an operator |
| LIMIT32 | Beside an idle writer, Linux reads old bytes ([MOOR8](moor8-idle-writer-keeps-old-pages.md)) | ESTALE for machines that have written the file, which breaks writers that share one |
