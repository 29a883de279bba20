# ADMIN5: a restore nested projects, and then neither could be changed

Found by the tester of the operator's tools.

**How it showed.** `/a/p` was removed, `/a` became a project, and `/a/p` was restored inside it.

**Cause.** `AddProject` passed over removed projects, and checked for nesting even when only settings changed.

**Fix.** It refuses to surround a project that could be restored, and says to empty its trash. The settings of a project can always be changed, so those that are nested already can be managed again.

**Tests.** `TestARestoreCannotNestProjects`, in `test/projects`.

**Cost.** None.
