# LIMIT30: by default, floating addresses could stay with a front-end that was cut off

Found by the review of 613619b0, by reading. [RIM2](rim2-addresses-moved-to-the-cut-off.md) had been answered with an option that was off unless the operator knew of it.

**Fix.** A front-end with `--floating-interface` refuses to start without `--floating-check`. The word `none` is for networks where no host answers pings, and the tests of the other rules now give it.

**Price.** One setting. **Test.** `TestFloatingAddressesNeedHostsToCheck` in `cmd/shoal`. **Left.** With `none`, RIM2 and [EDGE3](edge3-deaf-holder.md) are as they were.
