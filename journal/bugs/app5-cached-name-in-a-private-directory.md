# APP5: with `cache`, a user read a file in another's private directory

**How it showed.** A directory was made private on another machine, and a file was then saved in it. Once its owner had read that on a mount with `cache`, others could too. So could a squashed root, even if nothing had changed. Found by the second tester of the clients.

**Cause.** The kernel keeps a name for all users, and judges them by the directory's cached mode. It lets root search any.

**Fix.** A reply that brings a name also has the directory's attributes. If its mode or owner differ from what the kernel was told, the kernel's are dropped. No name is kept in a directory that the cluster does not let root search (`internal/mount/search.go`).
A `chmod` elsewhere of a directory in which nothing is then looked up may still go unseen for as long as the option says.

**Test.** `TestMount/ACachedNameOpensNoPrivateDirectory` in `test/mount`.

**Cost.** With `cache` or `dir-cache`, one more call for each directory that not everybody may search. If root is squashed, each name in such a directory is looked up at every use. That was not measured.
