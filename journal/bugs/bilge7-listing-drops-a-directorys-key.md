# BILGE7: a listing dropped the key of a directory that was replaced

Suspected by a tester who read the code, and shown in virtual time by a lister that is paused at each of its reads.

**How it showed.** The keys were `z/` and `z/f`. During a listing `z/f` was deleted, and another marked directory was renamed over `z`. The listing had no `z/`, which had been there all the time.
A directory that was empty from the start did not show it.

**Cause.** [What is found below a directory that has lost its name](beat2-listing-follows-a-moved-directory.md) is taken out of the page. That took its own key too.

**Fix.** That key stays, since it was read while the directory had its name.

**Test.** `internal/fs`: `AListingKeepsTheKeyOfADirectoryThatIsReplacedMeanwhile`.

**Cost.** None.
