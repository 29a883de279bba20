# BUCKET5: one long parameter stalled a front-end for everybody

**Found by** the review of 613619b0.

**How it showed.** Requests had a parameter named `x-amz-` and 60,000 dashes. Another tenant's PUT of one byte then took up to 18 s.

**Cause.** `ruleOf` built and hashed a new string for each dash in a name, before any fair share applied.

**Fix.** It compares the name with the few rules that end in `*`.

**Tests.** `internal/s3`: `ParsersDoWorkInProportionToARequest` sends seeded, long, repetitive fields through the parsers of targets, signatures and fields, and bounds what they allocate. It would miss slow code that allocates nothing. `FuzzFields` is for `go test -fuzz`.
