# BOOM2: a native mount listed its own `.shoal-unlinked-*`

**How it showed.** A tester of the clients saw such a name in 8 of 977 listings, while programs on that mount unlinked and closed files. The name had gone by then.

**Cause.** The cluster listed the name, and the file's last close removed it before that answer had been passed on. The mount had then forgotten the name, and took it for another machine's.

**Fix.** A hidden name that the mount does not know is looked up, and left out if it has gone (`omitsName`).

**Test.** `test/mount`: `AListingShowsNoHiddenNameThatGoesMeanwhile`.

**Cost.** A listing takes one more round trip for each hidden name of another machine.
