# LIMIT12: a virtual machine that hid its hypervisor trusted its clock, and could use old directories after a pause

**Found by** the review of 613619b0, by reading.

**Cause.** `trust-clock` was on wherever the processor named no hypervisor, and a hypervisor can hide that.

**Fix.** It is off unless it is given.

**Price.** On bare metal without the option, a `stat` four directories deep takes 7 requests, not 2.

**Test.** `cmd/shoal`: `AMountTrustsItsClockOnlyIfItIsToldTo` holds the default. Without the fix it would fail only on a machine that names no hypervisor, and none was at hand. The code that looked at the processor has gone.
