# PLUS1: a move of `cat 1.jpg` copied `cat+1.jpg`, and deleted the source

**How it showed.** s5cmd spells a space in `x-amz-copy-source` as `+`. Its copies of such keys got `NoSuchKey`. If the key with a plus existed too, `s5cmd mv` copied that one, deleted the source and reported success.

**Cause.** The header was decoded as a path, in which `+` is itself. Amazon decodes it as a form.

**Fix.** It is decoded as a form. A `?` that does not begin `versionId` is refused, where it had become part of the key.

Amazon takes a `+` in a request's own path for a space too, so that is decoded in the same way. Queries and `x-amz-tagging` were already, and listings spell a plus `%2B`.

**What failed.** The first version followed Amazon exactly, and so refused clients that send a bare `+` and sign it as a plus. Those had worked, and one was our own test of listings.
A signature of version 4 shows which key is meant, so they keep getting the one that they signed.

**Tests.** `internal/s3`: `APlusInTheSourceOfACopyIsASpace`, `APlusInAPathIsASpaceUnlessItIsSignedAsAPlus`.

**Cost.** A path whose bare `+` means a plus has its signature checked twice.
