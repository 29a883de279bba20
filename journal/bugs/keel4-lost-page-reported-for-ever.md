# KEEL4: a page that was written off had its drives verified again and again

**How it showed.** One leaf rotted on all three members. Every sweep then had all the groups on those drives verified. The tester of the fix found it.

**Cause.** Since the fix for [CORE10](core10-lost-page-stops-a-rebuild.md) the rebuild ends, and the page's remains were then reported as new rot.

**Fix.** No rot is reported in a page that has a tombstone. If every copy is rotten, one gets a tombstone all the same. It is never one that its drive could not read, since that may yet be sound.
So a page that is unreadable on all three drives is still reported at each sweep, until one of them is replaced.

**Test.** `test/restart`: `ALostPageHasItsDrivesVerifiedOnlyOnce`.

**Cost.** Status was healthy once the page had been written off, until [the map came to list it](core10-lost-page-stops-a-rebuild.md#the-second-fix).
