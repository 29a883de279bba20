# DATA6: one drive on a full host kept stripes from ever being rebuilt

**How it showed.** The review of 7fcd523 filled the host of one drive in twelve, and lost another drive. Five segments stayed without parity, and the log repeated "no space left on the drive's host".

**Cause.** A strip was moved to the drive with the most free zones, which a full one will be. `restore` gave up that place only if its drive was down or draining.

**Fix.** When a host has no room for a mend, `restore` moves the strip out of that zone and tries again at once. That holds for a strip that was moving there, and for one on a blank drive.
On a full host only zones that have held data are picked. If no drive suits, or after three refusals, the data is copied into narrower stripes. Rebalancing leaves such drives alone too.

**Test.** `TestARebuildGoesRoundAFullHost`, in `internal/stripe`.

**Cost.** A front-end takes a host to be full for a minute after a refusal, so a rebuild may use it that much later once it has room.
