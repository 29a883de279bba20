# MOUNT2: the writes of a program that had died landed later, over a newer file

**How it showed.** A machine lost its network, and its job was killed. Another machine wrote the checkpoint again, and closed it. When the network came back, 3 MB of it became the dead program's bytes. Found by the review of 7fcd523.

**Cause.** Write-behind sent its blocks for ever, and each copy arrived looking new.

**Fix.** When the `close` of a killed program is given up, the blocks of that open file are disowned. Every later copy [bears the date](mount6-held-write.md) of that `close`, so the cluster refuses it if it meets
a newer truncation or write, and the mount then drops it. The same goes for the pages of a mapping that outlived its descriptor, once the thread that opened the file has ended.
The date is chosen as a copy goes into the socket, since a block may have been queued for it since before the kill.

Dropping the blocks at once would be simpler. But a killed program's log would then lose its last lines whenever the cluster was slow.

**Tests.** `test/mount`: `AProgramThatHasDiedOverwritesNothingNewer` and `AMappingThatAProgramHasLeftOverwritesNothingNewer`. `AProgramCanBeKilledWhileTheClusterIsDown` still passes.

**Cost.** Disowned bytes, which were never acked, are also dropped after 115 s, or by a front-end that has been stopped for 1.5 s since their date. Other descriptors of the file on that mount then get EIO.
A front-end of an earlier build ignores the date.

**Since then.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md), which has replaced the reliance on `close`, and the dropping of bytes for their age alone.
