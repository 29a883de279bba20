# FLINT2: a patrol could hide that `shoal.fast` had been cut short

**How it showed.** `TestADriveThatLacksAFileWaitsForTheOperator` failed once, in a run of CI on an overloaded machine. It had cut the file short, with the watch for intruders turned off, and the drive was never reported lost for that.

**Cause.** Since [FLINT1's fix](flint1-spares-on-a-full-host.md), each patrol checks the file's length, and then takes the space for the spares at its end. If the file was cut between the two, that gave it its length back, with zeros.
The failed run was not traced, but a test that cuts the file at that point shows it every time.

**Fix.** That space is taken only until the host has granted it, which is usually when the drive opens. On a host that has been full ever since, the race remains for one patrol, and only the watch would notice.

**Test.** `internal/enclosure`: `SettingRoomAsideDoesNotHideThatAFileWasCutShort`. The test that failed is unchanged.

**Cost.** None.
