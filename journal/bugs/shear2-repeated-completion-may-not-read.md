# SHEAR2: a repeated CompleteMultipartUpload got `NoSuchUpload` if its key could not read the object

A [lead](leads.md) that a tester had found by reading.

**How it showed.** In a directory of mode 0333, the object gets mode 0222. The first completion succeeded, and its repetition got 404.
A grant of `write` alone does not bring that about: in directories of modes 0777, 0733 and 1733 such a key was answered rightly.

**Cause.** A repetition looked the object up with its caller's rights, and took a refusal for absence.

**Fix.** For the upload's owner it looks again, as root. The answer is still given only if the key holds the very object that this upload made.

**Test.** `internal/s3`: `AKeyThatMayOnlyWriteCanRepeatACompletion`.

**Cost.** None for other requests.
