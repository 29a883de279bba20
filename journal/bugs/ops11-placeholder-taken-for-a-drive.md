# OPS11: a retired drive's placeholder was taken for a new drive

**How it showed.** The documents say to keep a retired drive's position with an empty directory. The next `grow` or `replace` put that directory to use, on the system's disk. The review of 7fcd523 found it.

**Cause.** The enclosure formats any empty directory, and `AddEnclosure` took any new media in a retired slot.

**Fix.** `grow` and `replace` pass over retired slots. Placeholders that exist already are safe too. `grow --refill` takes such slots, as it used to.

**Test.** `TestAPlaceholderIsNotTakenForANewDrive` in `test/faults/operator`.

**Cost.** A real drive in a retired slot now needs `--refill`.
