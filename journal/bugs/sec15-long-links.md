# SEC15: a HEAD through 40 long links held megabytes, and paid for 32 KiB

**How it showed.** 4,500 connections with no key, each asking for a chain of 40 links with 4,000 slashes each, took a front-end to 2.1 GiB. Found by the review of 7fcd523.

**Cause.** `followLinks` split and kept every name of every target, although it gives up after 640.

**Fix.** It gives up before it splits a target that would take it past that, or past 8 KiB of targets in all.

**Test.** `internal/s3`: `FollowingLongLinksTakesLittleMemory`.

**Cost.** A chain whose targets have over 8 KiB between them is no key.
