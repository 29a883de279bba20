# SEXTANT1: one project's limit of bandwidth stops other projects' S3 downloads

**Found by** the tester of the core, with no fault.

**How it showed.** 700 clients with two keys each fetched 64 MiB from a project with `--bandwidth 60MiB`, through one front-end with 512 MiB. A GET of 1 MiB in a project with no limit had no answer in 40 s. With 400 clients it took 0.02 s.

**Cause.** A download pays for the share of memory for downloads, and keeps that while it waits for each further turn (`keepTurn` in `s3/fair.go`). 568 of them fill the share.
The budget is fair to keys, and not to jobs, and does not count such holders as stalled. By reading, uploads do the same. It is a sibling of [BUCKET4](bucket2-limits-and-turns.md).

**Fix.** [A project at its limit gets only a part of each share](../design/memory-of-limited-projects.md).

**Test.** `ADownloadDoesNotWaitForAnotherProjectsLimit` in `internal/s3`.
