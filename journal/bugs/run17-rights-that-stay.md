# RUN17: `key grant` and `export` succeeded, and left rights that they seemed to take away

Found by the second tester of the operator's tools.

**How it showed.** `key grant KEY bucket=none` left a key with a grant on `*` all its rights. `export add --replace` and `export remove` on a renamed directory left the rules under its old path.

**Cause.** Grants add up, and an export stays with its directory. Both are as documented, but the commands said nothing.

**Fix.** They make the change, and then fail with a message that says what still holds.

**Test.** `cmd/shoal`: `CommandsFailIfTheyLeaveWiderRightsThanTheyWereGiven`.

**Cost.** A script that relied on their success must remove the wider right.
