# FS5: until `project add` had reached them, files had no trash, and one deep tree made that permanent

Found by the review of 7fcd523.

**How it showed.** A delete below a directory that had not been adopted was final, although the project was listed with its trash. A tree of over 1,024 levels stopped the adoption for good.

**Cause.** A delete went by its directory's project alone, and the walk ended at its bound on depth.

**Fix.** While a front-end knows that a project with a trash is being added, a delete in a directory with no project climbs to look for one. It learns of that within 2 s, as it does of quotas.
To be sure at once, every delete outside projects would have to read one shared record. A removed tree is adopted before it is taken apart.
A directory that is too deep for one walk gets another, and upkeep goes on to the other projects after an error.

The quota still applies to a directory only once it has been reached.

**Tests.** `TestATrashHoldsWhileItsProjectIsAdded` and `TestATreeOfAnyDepthCanBecomeAProject`, in `test/projects`.

**Cost.** While such a project is being added, each delete outside projects reads the directories above it, up to 1,024. No format has changed.
