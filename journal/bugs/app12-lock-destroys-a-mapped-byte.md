# APP12: a lock destroyed a byte that a mapping had just stored

**How it showed.** A program grew a file and filled it through a mapping, while another took locks on it. Up to a tenth of the records lost their last byte. The fixes for USER3 and USER5 had caused it. Found by the second tester of the clients.

**Cause.** To raise the kernel's size, the mount fetched the file's last byte and stored it in the kernel's page, over whatever the mapping had put there since.

**Fix.** The notice now offers a byte from memory that cannot be read. The kernel raises its size before it copies, and the copy fails. A notice of no bytes would be plainer, but raises nothing.
If some kernel changes that order, the size is not raised, and `SendfileSeesWhatWasAckedElsewhere` fails.

**Test.** `test/mount`: `ALockDestroysNoByteOfAMapping`.

**Cost.** None. A raise no longer takes a READ.
