package mount

import (
	"os"
	"os/exec"
	"testing"
)

const withRefusals = `
import errno
def refusal(call, *args):
    try: call(*args)
    except OSError as e: return errno.errorcode[e.errno]
def on_both(work):
    threads = [threading.Thread(target=work, args=args) for args in enumerate([here, there])]
    for thread in threads: thread.start()
    for thread in threads: thread.join()
`

func TestCallsThatNFSLacks(t *testing.T) {
	s, _ := newDistantScene(t)
	s.snapshotCommand("project", "add", "/Manual")
	for name, test := range map[string]func(scene){
		"Xattrs":    extendedAttributesHaveLinuxsLimitsAndErrors,
		"NoReplace": oneOfTwoRenamesThatReplaceNothingWins,
		"Fallocate": fallocateOnlyExtends,
		"Manual":    theManualsCommandsWork,
	} {
		t.Run(name, func(t *testing.T) {
			s := scene{t, s.Cluster, s.binary, "/" + name, s.here + "/" + name, s.there + "/" + name}
			s.check(os.MkdirAll(s.here, 0o755))
			test(s)
		})
	}
}

func extendedAttributesHaveLinuxsLimitsAndErrors(s scene) {
	s.runPython(withRefusals + `
write(here, b"")
before, largest = os.stat(there), os.urandom(65536)
assert os.listxattr(there) == [] and refusal(os.getxattr, there, "user.a") == "ENODATA"
os.setxattr(here, "user.a", largest, os.XATTR_CREATE)
os.setxattr(here, "user." + "n" * 250, b"")
assert os.getxattr(there, "user.a") == largest and os.getxattr(there, "user." + "n" * 250) == b""
assert os.listxattr(there) == ["user.a", "user." + "n" * 250]
assert os.stat(there).st_ctime_ns > before.st_ctime_ns and os.stat(there).st_mtime_ns == before.st_mtime_ns
assert libc.getxattr(there.encode(), b"user.a", None, 0) == 65536
assert refusal(os.setxattr, there, "user.a", b"", os.XATTR_CREATE) == "EEXIST"
assert refusal(os.setxattr, there, "user.b", b"", os.XATTR_REPLACE) == "ENODATA"
assert refusal(os.setxattr, there, "user.b", largest) == "ENOSPC"
assert refusal(os.setxattr, there, "user.", b"") == "EINVAL"
assert refusal(os.setxattr, there, "trusted.a", b"") == "ENOTSUP"
os.removexattr(there, "user.a")
assert refusal(os.removexattr, here, "user.a") == "ENODATA"
file = os.open(here, os.O_RDWR)
os.unlink(here)
os.setxattr(file, "user.a", b"nameless")
assert os.getxattr(file, "user.a") == b"nameless"
`)
	before := s.served(".*xattr.*")
	s.runPython(`
for flags in os.O_WRONLY | os.O_CREAT, os.O_RDWR | os.O_TRUNC, os.O_RDWR | os.O_DIRECT:
    os.write(os.open(here, flags), b"-" * 4096)
`)
	if calls := s.served(".*xattr.*") - before; calls != 0 {
		s.Errorf("writes have made %d calls about attributes", calls)
	}
}

func oneOfTwoRenamesThatReplaceNothingWins(s scene) {
	s.runPython(withRefusals + `
winners, start = [[] for _ in range(50)], threading.Barrier(2)
def race(machine, path):
    for i, won in enumerate(winners):
        write(f"{path}-by-{machine}", b"%d" % machine)
        start.wait()
        if libc.renameat2(-100, f"{path}-by-{machine}".encode(), -100, f"{path}-{i}".encode(), 1) == 0: won.append(b"%d" % machine)
on_both(race)
for i, won in enumerate(winners): assert won == [read(f"{here}-{i}")], won
`)
}

func fallocateOnlyExtends(s scene) {
	s.runPython(withRefusals + `
write(there, b"old")
file = os.open(here, os.O_RDWR)
page = mapped(file, 4096)
assert page[:3] == b"old"
write(there, b" and new", "ab")
os.posix_fallocate(file, 0, 5)
assert read(there) == b"old and new"
os.posix_fallocate(file, 10, 10)
assert page[:20] == read(there) == b"old and new" + bytes(9)
assert refusal(os.posix_fallocate, file, 0, 1 << 50) == "ENOSPC"
for mode in 1, 3, 16: assert libc.fallocate(file, mode, ctypes.c_long(0), ctypes.c_long(100)) != 0
assert os.stat(there).st_size == 20

def fill(machine, path):
    file = os.open(path + "-shared", os.O_WRONLY | os.O_CREAT)
    for offset in range(machine * 1000, 100_000, 2000):
        os.posix_fallocate(file, offset, 1000)
        os.pwrite(file, b"x" * 1000, offset)
    os.close(file)
on_both(fill)
assert read(here + "-shared") == b"x" * 100_000
`)
}

func theManualsCommandsWork(s scene) {
	s.requireProgram("python3")
	s.requireProgram("rsync")
	s.requireProgram("setfattr")
	const script = `
../clients/follow ../../docs/mount.md xattrs no-replace fallocate
[[ $(getfattr --only-values --name user.loss "$PROJECT"/{run,copied,synced}/model.pt) == 0.310.310.31 ]]
[[ $(cat "$PROJECT/claim") == first && $(stat --format %s "$PROJECT/table") == 1048576 ]]`
	recipe := exec.Command("bash", "-euc", script)
	recipe.Env = append(os.Environ(), "DIR="+s.here, "PROJECT="+s.there)
	if out, err := recipe.CombinedOutput(); err != nil {
		s.Errorf("%v\n%s", err, out)
	}
}
