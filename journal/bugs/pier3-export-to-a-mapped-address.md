# PIER3: an export to `::ffff:10.2.0.7` was accepted, and matched nobody

Found on real processes by a tester of the operator's tools.

**How it showed.** A read-only rule for one client was given its address as `ss` shows it. The command succeeded, and the client went on writing under a wider rule.

**Cause.** Front-ends know such a client by its IPv4 address, which no IPv6 network contains.

**Fix.** `export add` refuses such a network, and says what to give. At first it missed one with an IPv4 length, such as `::ffff:10.0.0.0/8`, which became `::/8`. `export remove` still takes it, for a rule that exists already. Such a rule is not changed, and `export list` shows it.

**Test.** `cmd/shoal`: `AnExportToANetworkThatMatchesNobodyIsRefused`.

**Cost.** A script that gave such a network now fails.
