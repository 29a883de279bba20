# FS18: leftovers in `/lost+found` could be written with no quota

Found by the review of 7fcd523.

**How it showed.** A user removed a tree that she could not take apart, and then its directory. The rest went to `/lost+found`, where her handles still worked.

**Cause.** `putBack` knew no other place.

**Fix.** Leftovers go to `lost+found` at the top of their own project, which only root can enter, and which is made even if the project is full. They leave the project only if its top has gone too.

**Tests.** `TestLeftoversStayUnderTheirQuota`, in `test/projects`.

**Cost.** None.
