# GULL1: with `dir-cache`, no name could be made in a directory that was made again

**How it showed.** One machine ran `rm -r out; mkdir out`. On a mount that had `out` cached, `mkdir`, `symlink` and `link` in it failed with ESTALE at every try, until the cache ran out.
So did every relative path after `cd out`. Found by a tester of the clients. It is a sibling of APP17.

**Cause.** The kernel walks a path afresh after ESTALE, but not if that came from the lookup of the name that is to be made. And nothing dropped what it had of the old directory.

**Fix.** A lookup that finds its directory gone drops that directory's attributes, so the next call that passes it meets ESTALE in time. The mount then asks the cluster for the same path, from the root.
If that has no such name, the answer is ENOENT. The kernel goes on to the `mkdir` itself, meets ESTALE there, and starts again. That search went with [WEEK2](week2-changes-through-a-stale-path.md), since only a read-only mount now keeps directories.
ENOENT for every name would be wrong: the lookup may be of the middle of a path, and the new directory may have that name. Nor is it given if a directory above has only been moved, since the caller may be in that.
Nor is it given [with `cache`](foam2-cached-link-to-a-removed-directory.md), where the first such call still gets ESTALE.

**Test.** `TestMount/NamesCanBeMadeInARemadeCachedDirectory` in `test/mount`.

**Cost.** Such a lookup takes one or two more round trips for each name in its path.

**Still open: the first call can fail.** `stat` and `chdir` of a cached directory ask the mount nothing, which is what the option is for. So they find the old one, until some call has looked into it.
A program that has entered it gets ESTALE until it enters it again. `shutil.rmtree` and `os.makedirs` can fail once, since they trust a `stat`.
And a first `mkdir` of a name that the new directory has gets ESTALE: the only reply that yields EEXIST would show that name in the old directory too.
`TestACachedDirectoryThatWasMadeAgainCanBeEntered` is expected to fail.
