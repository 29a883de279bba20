# WEEK4: a key was dated from before its snapshot

**Found by** a tester of 613619b0.

**How it showed.** A snapshot was synced to a mirror, deleted and made again under its name. A key now had other bytes, but a date from before the sync. `aws s3 sync` kept the old bytes, and `If-Modified-Since` got 304.

**Cause.** `Last-Modified` counted the times at which a key's directories got their names, but not the snapshot's.

**Fix.** It is at least the time of the snapshot.

**Price.** A sync that goes by dates sends all of each new snapshot. `shoal snapshot diff` says what has changed.

**Test.** `TestAKeyIsNoOlderThanItsSnapshot` in `test/projects`.
