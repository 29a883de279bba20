# HELM3: drain and grow reported what had not happened

**How it showed.** A tester of the operator's tools added a drive to enc2 while `shoal drain enc2` ran. The drain said that enc2 was removed and held nothing, while that drive served.
And `shoal grow` said that the new drives were in use, when the only one lay in a retired slot and had been passed over.

**Cause.** The drain looked its name up once. The growth printed its last line whatever it had done.

**Fix.** `drain` and `replace` fail at the end if an enclosure that they named still has a drive, and say which. A `grow` that adds nothing says so, and names the slots for which it needs `--refill`.
It still exits with 0, since it cannot be told from the second run of a growth beside a placeholder.

**Tests.** `cmd/shoal`: `ADrainDoesNotCallAnEnclosureRemovedThatHasGainedADrive` and `AGrowthThatAddsNothingNamesTheSlotsThatItPassedOver`.

**Cost.** None.
