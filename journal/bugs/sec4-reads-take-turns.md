# SEC4: one key's downloads kept everybody else's reads waiting

**How it showed.** With slow drives, a GET of 1 MiB took 0.07 s alone, and 22 s beside 600 GETs of one other key. The siege failed so on two cores, and had been given a skip below four. Found by the review of 7fcd523.

**Cause.** Long reads waited at the turnstile in one queue, in order of asking, once for each block. One key could have 497 reads in it.

**Fix.** Only one read of each client waits at the turnstile, and its others wait behind that one. S3 names the client by its key, and NFS by its address. The siege's skip for few cores is gone.
One key can still hold all the large blocks, so that others read without read-ahead meanwhile.

**Test.** `internal/fs`: `OneClientsReadsLeaveAnotherItsTurn`, in virtual time. `test/siege` on two cores.

**Cost.** A channel operation for each long read, and three small allocations for each NFS READ. Not measured.
