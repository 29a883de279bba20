# SPEC9: the units needed systemd 251

**How it showed.** The review of 613619b0 read that they name their credentials by `%d`, which Ubuntu 22.04 and Debian 11 lack.

**Fix.** They use `${CREDENTIALS_DIRECTORY}`, which came with `LoadCredential=` in 247. `s3-tls.conf` spells that directory out.

**Test.** `cmd/shoal`: `TestSystemdUnits` reads the units. The changed ones have not been run under systemd.
