# SNAP6: a CLONE that had taken effect could be declined, and a denied one could take effect

Found by adding CLONE to the table of `test/stale`. Neither was released.

| How it showed | Cause | Fix | Test in `test/stale` |
|---|---|---|---|
| The answer was lost, either file was then changed, and the repetition was told to copy the bytes. The kernel would write them over the newer change, or over only a part of the clone | [SNAP4](snap4-copy-file-range-clones-at-the-wrong-times.md)'s fix knew a repetition by comparing the two files | The commit records the call's id and its answer, as other calls do. That removed the comparison | `TestClones` |
| An export was made read-only, the repetition got `EROFS`, and the held first copy then committed | The code that makes a denial final took CLONE for a call that changes a name | It stamps the target's inode, and recalls the answer | `TestACloneThatWasRefusedAsReadOnlyChangesNothingLater` |

A refusal now also stops the call's other copies at every offset. It used to do so only at offset 0, and only for some reasons.
