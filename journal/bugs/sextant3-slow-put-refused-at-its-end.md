# SEXTANT3: under a limit of bandwidth, a large PUT can be refused at its end, and so can every retry

**Found by** the tester of the core, with no fault and no rival.

**How it showed.** With `--bandwidth 256KiB`, a PUT of 34 MiB was taken in for 137 s, and then got `503 SlowDown`. So did 9 MiB at 64KiB. 130 MiB at 1MiB passed.

**Cause.** The limit keeps the socket's window closed. `arrival` takes that for a hold-up, and dates the last byte 64 MiB back, or from the connection's start. The commit then refuses the request as 115 s old.
By reading, any other back-pressure that is as slow does the same.

**It is open.** No fix was tried, and it has no marked test. 613619b0 has it too.
