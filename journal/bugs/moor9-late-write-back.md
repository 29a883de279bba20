# MOOR9: on Linux 6.12, a mapping undid a write that had been synced

**How it showed.** One process wrote and synced, a second stored elsewhere in the page through a mapping, and a third called `stat`. 2 of 304 writes were lost. Found by a tester of the clients, who also traced it.

**Cause.** A drop of a page does not wait for a write-back that the kernel has begun by itself. That came after the write's patch had gone.

**Fix, test and cost.** Those of [MOOR5](moor5-writes-before-linux-6-6.md)'s second cause. On Linux 6.12, none of 608 writes of the tester's script was then lost.
