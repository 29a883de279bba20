# WEEK9: a change of rights breaks open descriptors. It is open

**Found by** the review of 613619b0. After a `chown` of its log, a job's next `write` gets EACCES.

**Why it is open.** Front-ends keep no record of opens, and judge each READ and WRITE by the present mode, as NFS servers do. A fix needs a proof of the open that a front-end can check and an operator can revoke. None has been built.

**Test.** `AnOpenFileKeepsItsRightsWhenItsOwnerChanges` is expected to fail.
