# TALLY2: a project stayed "counting" for as long as front-ends kept dying

**How it showed.** The audit killed `shoal project add` after a second, and then front-ends every 3 to 8 s. Over two minutes later the project had no quota in force, and refused snapshots. Without the faults it took 24 s to be taken up.

**Cause.** A job ends only once somebody calls it again. The project's owner did that every 30 s, and a front-end that had just started knew of no project at its first turn.

**Fix.** A front-end also looks within 2 s of the end of any session, and its first turn waits until it has read the projects.

**Test.** `test/projects`: `AnAdoptionEndsSoonAfterItsCommandHasDied`.

**Cost.** After each command, the cluster reads two or three inodes for every project, at most once in 2 s.
