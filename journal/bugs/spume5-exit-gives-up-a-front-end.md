# SPUME5: a program that merely ended made a native mount give up a healthy front-end

**How it showed.** At 20 Mbit/s, programs touched one mapped page and exited. In 30 s the mount gave up front-ends 3 to 7 times, with "the caller has been killed", and other programs' saves were slower. There were no errors or wrong data. Found by the tester of the mount's last fixes.

**Cause.** [SWELL4](swell4-page-read-for-nobody.md)'s fix gives up a slow READ of pages whose thread has gone. If its reply was half received, that broke the connection, and so ended the link.

**Fix.** Such a READ ends with `nfsclient.ErrUnwanted`. It is abandoned if its reply has not begun, and otherwise received to its end.

**Test.** `test/mount`: `AThreadThatEndsWhileItsPageArrivesBreaksNoConnection`.

**Cost.** If an outage begins in the middle of that reply, the page stays locked until the front-end is given up, which takes 10 s if there is no other.
A caller that is seen being killed in mid-reply still breaks the connection, as it always has, so that it ends at once.
