# AUDIT10: while `project add` ran, a hard link within the tree failed with EXDEV

Found by the audit of 7fcd523.

**How it showed.** `link` failed even within one directory.

**Cause.** A directory is adopted before its files are, and `Link` compared their projects.

**Fix.** `projectOfLink` climbs from a directory that has no project yet, and adopts a file that has none while the project is being added.
Nothing tells whether that file is in the tree, so the quota is applied as for a rename. One from outside then counts like a file that had names on both sides beforehand.

**Tests.** `TestHardLinksCanBeMadeWhileAProjectIsAdded`, in `test/projects`.

**Cost.** Only links that used to be refused read more.
