# FS3, SEC5: a private directory turned public again with its last key

Found by the review of 7fcd523, twice.

**How it showed.** `PUT private/weights`, `chmod 700 private`, then a DELETE and another PUT. An unsigned GET read the new object.
A project ended in the same way after a DELETE of the key `p/`. The review suspected that an export's root would too, and it did.

**Cause.** A directory stayed `implied` when its mode or its owner was set, so it was pruned, and implied again with its parent's mode. And a DELETE of `p/` made any directory implied.

**Fix.** Setting the mode or the owner clears the flag, and nothing sets it after a directory's birth. A DELETE of `p/` removes an empty directory, and leaves any other as it is.
A project's top and an exported directory are never pruned.

Clusters that exist have directories which are private and still implied. So pruning also leaves one that keeps out more than its parent does: by its mode,
by its group, or because it is not shared with the bucket's grants. That and the rule for exports need no step by the operator. The old flags do not show a `chown` of the user alone in a bucket that was
made over NFS. So a directory that is implied there now gets a further flag, and one without it is never pruned. The flag is given once `save-times` is enabled, since no front-end with the old fault can run then.

**Tests.** `TestADirectoryWhoseModeOrOwnerWasSetOutlastsItsLastKey` and `TestADirectoryThatWasMadePrivateUnderAnEarlierBuildOutlastsItsLastKey` in `internal/fs`,
`TestADirectoryThatWasGivenAwayUnderAnEarlierBuildOutlastsItsLastKey` there too, `TestAProjectOutlastsItsLastKey` in `test/projects`, and `TestAnExportedDirectoryOutlastsItsLastKey` in `internal/nfs`.

**Cost.** A delete that may have emptied its directory reads the exports, which is one round trip. After a bucket's mode is widened, the directories that were in it outlast their keys, unlisted. So do those that earlier builds implied in a bucket that is not shared. NFS shows them, and `rmdir` or a DELETE of their own key removes them. Earlier builds keep the new flag and ignore it.
