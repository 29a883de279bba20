# FENDER1: appends never left a slow front-end. It came with the fix of SOCKET3

**Found by** the tester of the fixes of the mount. With one link of three at 8 Mbit/s, appends of 256 KiB to a third of the files took 0.62 s for as long as that lasted. The others took 0.02 s.

**Cause.** [That fix](socket3-large-appends-tear-each-other.md) kept every append with its file's front-end, and counted the time of none.

**Fix.** Only the parts of a divided append stay. The time of any other counts if it lands right after the mount's last one, since it then cannot have waited for another mount.

**Test.** `TestOnlyPartsOfAppendsStayWithAFrontendThatIsAvoided`, in `internal/mount/pool`. Only the tester's scripts cover which appends count.

**Left.** No reply says how long an append has waited. So appends that alternate with other machines' leave a slow front-end only once other calls have shown it to be slow. A small append that has left can come between another mount's parts, which then gets EIO.

SOCKET3's script passed 7 runs of 8 with this fix. The other ran beside builds and tests on the same three cores, and its log was not kept. All its appends are divided, so by reading they go as they did before.
