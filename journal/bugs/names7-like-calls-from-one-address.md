# NAMES7: like calls from one address starved each other

Found by the review of 613619b0. Sixteen NFS clients behind one address kept making the same chmod of one file. Single calls took 10 to 17 s.

**Cause.** They had one fingerprint, and so were one party. A head start holds back only other parties.

**Fix.** The fingerprint also has the machine's name, a native mount's number, and the address in a PROXY header.

**Price.** None. **Test.** `TestLikeCallsOfMachinesAtOneAddressAreRivals` in `internal/nfs`. **Left.** Like calls of one user on one machine are still one party.
