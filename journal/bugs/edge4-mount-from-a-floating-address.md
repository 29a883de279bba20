# EDGE4: a native mount on a front-end's machine hung when a floating address moved

**How it showed.** The review of 7fcd523 mounted through an address that the same machine held, and stopped its front-end. Every call then hung, with "cannot assign requested address" in the log.

**Cause.** A mount keeps the source address of its first connection, since the cluster knows a repeated call by it. To one of the machine's own addresses, the kernel chooses that very address.

**Fix.** If that address has no network around it, as a floating one has not, the mount is made again from a fixed one. It tries the machine's address on the same network, and then its routes to the front-ends, until the export admits one.

**Tests.** `internal/mount/pool`: `TestAMountIsNeverMadeFromAFloatingAddress` checks the choice. `test/lan` has the case above.

**Cost.** Such a mount is refused if the export admits only the floating address. A mount through 127.0.0.1 is as before, since another source would change which rules of the export apply.
