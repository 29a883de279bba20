# PAUSE1: a directory's lease outlasts a pause that a hypervisor hides

**Open.** It came with [the leases of directories](../design/directory-leases.md), and so needs the feature `directory-leases`.

**How it shows.** A virtual machine is paused while its mount has a lease, and its clocks stand still. Another machine waits 25 ms for that lease to end, and renames the directory or changes its mode.
The first machine resumes, and uses the rest of its 20 ms. A `stat` or `cd` sends no request, and finds the directory as it was.
A call that reaches a file learns of the pause from the reply. It checks the names of its path again, but not their modes.

**Test.** `test/mount`: `NoDirectoryIsFoundByALeaseThatHasOutlastedAPause` is expected to fail. A proxy stretches the lease. No real pause was tried.

**Why it is no limit of every server.** A mount that sends nothing cannot tell a run with such a pause from one without. But it chooses to send nothing: b52cb85 asked the cluster at every `stat`, and was right.

| Ways to end it | Its trouble |
|---|---|
| Ask the cluster about the last name of each path | FUSE does not say whether a directory is the last name, so that is to have no leases |
| Have a change wait until each holder has given its lease back | The cluster would have to call its clients, and a dead mount would hold the change up for ever |
| Use no leases in a virtual machine | Most machines in a cloud would lose them |
