# CREW7: one object that could not be expired kept all later ones from expiring

**How it showed.** It was a lead of the review of 7fcd523. The third tester of the operator's tools found no passing fault that caused it, and read that a lasting one would. It has been shown in a test, and not on real processes.

**Cause.** Any error ended a bucket's walk, and the next began at the first key. So it never got past the page of a damaged object.

**Fix.** A key's failure is kept, and reported when the walk has ended. A listing that fails still ends the walk, since there is no key to go on from.

**Test.** `internal/lifecycle`: `ADamagedObjectKeepsNoOtherFromExpiring`.

**Cost.** A key whose expiry fails is tried again in the next walk, which can be 12 hours later, where it was a minute.
