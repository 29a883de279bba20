# SOCKET2: a low limit of bandwidth can make a native mount's saves fail with EIO

**Found by** the tester of the clients, with no fault, in 2 runs of 2.

**How it showed.** One mount with `write-behind` saved 8 files of 10 MiB in a project with `--bandwidth 256KiB`. After 200 to 400 s, some `write` or `close` got EIO. At 512 KiB/s none did.

**Cause,** by the log and by reading. The front-end stops reading the connection of the waiting WRITEs, and closes it after a minute of doubt. Each block then queues again elsewhere, where the same happens.
110 s after its first copy the mount gives it up, as in [MOUNT5](mount5-unlink-made-twice.md).

**It is open.** `ALimitOfBandwidthFailsNoSave` in `test/mount` is marked. It showed the bug in one run of two, after five minutes. 613619b0 has it too.

**Tried, and not shown to help.** [A patch](socket2-keep-dated-connections.patch) does not close the connection of a client that dates its own calls. The marked test then passed in two runs of two, in 392 s each.
But it passed in two of two without the patch too, in 416 s. The patch needs a test that shows the bug every time. To pace the mount before it sends would remove the cause, and was not built.
