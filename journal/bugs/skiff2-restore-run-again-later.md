# SKIFF2, SKIFF4, BILGE5: what an unfinished restore keeps past its period

The tester of the fix for [REEF1](reef1-plan-keeps-too-little.md) found SKIFF2 and SKIFF4 on real processes. BILGE5 was a lead. All were shown in virtual time too.

**How it showed.** A restore was killed, and the trash's period passed, or `--since 2h` came to mean a later time.

- Run again, it brought a directory back without its key, and succeeded (SKIFF2).
- Run again for a tree of which a part was at `NAME.not-removed-*`, it restored the rest there, and not at `NAME`, and succeeded (SKIFF4).
- `shoal trash list` left out the items that it kept, although they took up room, even after `--trash none` (BILGE5).

**Cause.** Only the sweep and the plan's list of items knew that those had not expired. All else asked the clock.

**Fix.** An item that a plan keeps now expires with that plan, for listings and for every restore. The plan notes the oldest key that it has chosen.
A restore that is run again looks for a tree that was put back as far into the past as its plan reaches.

**Tests.** `test/projects`: `ARestoreThatIsRunAgainBringsBackTheKeysThatItHadChosen`, `ARestoreOfATreeThatWasPutBackAsideCarriesOnAfterItsPeriod` and `TheTrashListsWhatAnUnfinishedRestoreKeeps`.

**Cost.** A listing of the trash searches each plan for each expired item that it finds. A restore with other options can now choose such items too, and then [fails](bilge1-restore-after-a-longer-period.md) once it has restored them.
If one restore spans projects with different periods and is run again, a key that had expired in one can come back with its directory.
