# SEC16: a local user who took a server's port got the raw drives

**How it showed.** The review of 7fcd523 listened on a server's port while that restarted, passed a front-end's handshake on to the other server, and kept the connection. It read a private object with no key.

**Cause.** Over TCP the proofs covered only the two hellos, and without `--fabric-tls` nothing after them is authenticated.

**Fix.** In version 5 of the wire, each end also proves which addresses and ports it sees. If the two views differ, both go on with TLS, under the identity that the cluster's key gives.
Whoever is in between can then read and change nothing.

| Option | |
|---|---|
| Have systemd hold the ports | Covers one way of running Shoal, and makes a dead server look frozen |
| Prove only the server's address | The stranger can hold the connection, let the server come back, and then dial it |
| Refuse if the views differ | Shuts out every front-end behind NAT, such as those in Kubernetes |
| **Encrypt if the views differ** | Chosen |

**Tests.** `TestWhoeverRelaysAHandshakeCanReadAndSendNothing` and `TestADirectConnectionIsNotEncrypted`, in `internal/fabric/wire`.

**Cost.** A connection through a proxy or NAT now costs what `--fabric-tls` does.
The hole stays open while any server, front-end or tool of version 4 is running. Somebody who can forge packets on the network is still kept out only by `--fabric-tls`.
