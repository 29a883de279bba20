#!/bin/bash
# Measures lookups whose metadata comes from the disk, with 3 front-ends over 4 enclosures.
#
#   scripts/cold.sh DIR TREE...
#
# Each TREE is a checkout, and they are measured in the order given. The first makes a corpus in DIR,
# unless one is there. DIR must be on a disk, and is kept. Needs Go, jq and python3.
#
# The corpus stands for one that is far larger than any memory. So each tree is built with next to no
# hints and no memo, and the drives' pages are evicted all the time. With WARM=1 they are not.
set -euo pipefail
(($# > 1)) || { sed -n '2,/^set/s/^# \?//p' "$0" >&2; exit 2; }
mkdir -p "$1"
dir=$(realpath "$1")
shift

lookups=(bench metadata --json --keep --corpus cold --files 200000 --zipf 0 --writes 0 --workers 512 --duration 4s)

# build TREE BINARY
build() {
	sed -E 's/(memoBits +=) [0-9]+/\1 4/' "$1/internal/enclosure/memo.go" >"$dir/memo.go"
	sed -E 's/(DefaultHints =) [0-9]+/\1 2/' "$1/internal/frontend/stack.go" >"$dir/stack.go"
	jq -n --arg dir "$dir" '{Replace: {"internal/enclosure/memo.go": "\($dir)/memo.go", "internal/frontend/stack.go": "\($dir)/stack.go"}}' >"$dir/overlay.json"
	go build -C "$1" -buildvcs=false -overlay "$dir/overlay.json" -o "$2" ./cmd/shoal
}

# This runs a command, and meanwhile evicts the Fast space of each drive below a directory.
evicting='
import glob, os, subprocess, sys, time
paths = [] if os.getenv("WARM") else glob.glob(sys.argv[1] + "/**/shoal.fast", recursive=True)
files = [os.open(path, os.O_RDONLY) for path in paths]
for file in files:
    os.fsync(file)
load = subprocess.Popen(sys.argv[2:], stdout=open(sys.argv[1] + "/result.json", "w"))
while load.poll() is None:
    for file in files:
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    time.sleep(0.01)
sys.exit(load.returncode)'

up() { "$dir/shoal" up --dir "$dir/cluster" --base-port 0 -- "$@" &>>"$dir/log"; }

for tree; do
	build "$tree" "$dir/shoal"
	[[ -d $dir/cluster ]] || up "$dir/shoal" "${lookups[@]}" >/dev/null
	up python3 -c "$evicting" "$dir" "$dir/shoal" "${lookups[@]}"
	jq -c --arg tree "$tree" '{$tree} + (.summary | map_values(. * 100 | round / 100))' "$dir/result.json"
done
