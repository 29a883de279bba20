# ADMIN7: an upload that was begun before `project add` had no quota

Found by the tester of the operator's tools.

**How it showed.** Its parts were neither counted nor refused.

**Cause.** An upload has no name, so the adoption never met it.

**Fix.** The adoption ends with the bucket's uploads whose keys lie below the top, and adds up their parts.
The test also showed that a full project refused to complete an upload whose directory was missing. That directory now ignores the quota, as the upload does.

**Tests.** `TestAnUploadThatWasBegunBeforeItsProjectCounts`, in `test/projects`.

**Cost.** `project add` lists the bucket's uploads.
