# RUN14: projects could come to be nested, and the outer one's trash did not hold in the inner

Found by the second tester of the operator's tools.

**How it showed.** Two `project add` were started together, or a project was moved into a directory that another's adoption had yet to reach.

**Cause.** The command compared paths in a list that it had read earlier. A rename went by its target's own project.

**Fix.** A project begins only if [the count of projects](fs5-no-trash-during-adoption.md) is as it was before the list was read. That transaction also holds the directories above it, and above every other project.
A directory cannot be moved into a project that is being added, as it cannot afterwards.

**Test.** `test/projects`: `ProjectsDoNotNestWhileOneIsAdded`.

**Cost.** The command reads the directories above every project twice more. No format has changed. Projects that are nested already stay so.
