# SPADE6: a key with only `write` could test guesses at an object's MD5

Found by the tester of [the fix for APP11](app11-conditions-guess-an-md5.md), which had missed it.

**Cause.** That fix looked at the file's mode, and not at the key's rights.

**Fix.** The conditions of such a key are shown no MD5 either.

**Test.** `internal/s3`: `AKeyThatMayOnlyWriteTestsNoGuessAtAnObject`.

**Cost.** Such a key cannot use `If-Match` with an ETag. Amazon asks for the right to read too.
