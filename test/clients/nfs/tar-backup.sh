# docs/backup.md copies a tree out through one front-end, and back through another.
export PROJECT=$A/project RESTORED=$B/restored BACKUP=$PWD
mkdir -p "$PROJECT"/{step-7,empty}
cd "$PROJECT"
head -c 3000000 /dev/urandom >step-7/model.pt
ln step-7/model.pt best.pt
ln -s step-7 latest
truncate -s 5M sparse && echo end >>sparse
echo private >'a b' && chown 1234:5678 'a b' && chmod 600 'a b'
chmod 2770 step-7
touch -d '2001-02-03 04:05:06.789' 'a b' empty
cd "$BACKUP"

"$REPO/test/clients/follow" "$REPO/docs/backup.md" tar

describe() { (cd "$1" && find . -mindepth 1 -printf '%p %y %m %U:%G %s %n %T@ %l\n' | sort); }
diff <(describe "$PROJECT") <(describe "$RESTORED")
(($(stat -c %b "$RESTORED/sparse") < 1024))
diff -r --no-dereference "$PROJECT" "$RESTORED"

# A backup that fails leaves the last one as it was.
cp project.tar last.tar
if PROJECT=$A/missing "$REPO/test/clients/follow" "$REPO/docs/backup.md" tar; then exit 1; fi
cmp project.tar last.tar

# So does one of a project that is not mounted, and one that meets another.
mkdir unmounted
if PROJECT=$PWD/unmounted "$REPO/test/clients/follow" "$REPO/docs/backup.md" tar; then exit 1; fi
if RESTORED=$B/second flock project.lock "$REPO/test/clients/follow" "$REPO/docs/backup.md" tar; then exit 1; fi
cmp project.tar last.tar

# So does one during which another machine moves a file, from a directory that tar has yet to read into one that it has read.
mkdir -p "$A"/moving/{a,z}
head -c 1M /dev/zero >"$A/moving/m"
touch "$A/moving/z/file"
echo "[ ! -e $B/moving/z/file ] || mv $B/moving/z/file $B/moving/a" >move.sh
if PROJECT=$A/moving RESTORED=$B/moved TAR_OPTIONS="--sort=name --checkpoint=50 --checkpoint-action='exec=sh $PWD/move.sh'" \
	"$REPO/test/clients/follow" "$REPO/docs/backup.md" tar; then exit 1; fi
[[ -e $B/moving/a/file ]]
cmp project.tar last.tar

# One that cannot even begin its archive fails too, and does not go on to restore the last.
rm -f project.tar.new
ln -s missing/archive project.tar.new
if RESTORED=$B/again "$REPO/test/clients/follow" "$REPO/docs/backup.md" tar; then exit 1; fi
[[ ! -e $B/again ]]
