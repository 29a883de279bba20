# KIN1: a PUT was refused by the quota of another project

**Found by** the review of 613619b0.

**How it showed.** A full project was renamed, and an empty one was made under its name. Twenty seconds later, a small PUT there got `403 QuotaExceeded`.

**Cause.** A transaction first runs on hints, and the work that it does before its commit judged the quota of the project that those showed. That refusal hid the retry for which the stale reads asked.

**Fix.** If that work fails, the transaction confirms its reads, and runs again if they were stale.

**Test.** `internal/txn`: `ARefusalByTheWorkThatComesFirstRestsOnNoHint`.
