# LOG35: a full cluster may not finish its rebuild onto drives that are only just large enough

**Found by** the review of 613619b0. It has only been read. It did not show in six simulated runs in which a full cluster lost two drives, and got two new ones or a smaller enclosure.

**Cause.** [No strip is moved](known11-full-cluster-never-rebuilt.md) to make way for another.

**It is open.** No fix has been built. It has no marked test.
