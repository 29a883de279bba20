# RIM3: a native mount could not be made through a tunnel

**How it showed.** The tester of [EDGE4's fix](edge4-mount-from-a-floating-address.md) gave a client a /32 address on a link to one front-end, as WireGuard does, and a default route elsewhere. `shoal mount` said that no front-end answered. On 4766841 it mounted.

**Cause.** That fix took any source address with no network around it for a floating one, and mounted from the default route's address instead.

**Fix.** The source is replaced only if it is the very address that was called. The kernel chooses a floating one for no other.

**Tests.** `internal/mount/pool`: `TestAMountThroughATunnelKeepsTheTunnelsAddress`. `test/lan` has the case above.

**Cost.** None.
