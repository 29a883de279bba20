# Sourced by the scripts that set builds side by side. They set $repo and $work.

die() { echo "${0##*/}: $*" >&2; exit 1; }

# A function of jq's that rounds a figure for a table.
short='def short: if . >= 100 then round else . * 100 | round / 100 end;'

build() { (cd "$1" && CGO_ENABLED=0 go build -buildvcs=false -o "$2" ./cmd/shoal); }

# prepare NAME SUBJECT: leaves a binary under that name in $work/subjects.
prepare() {
	local binary=$work/subjects/$1
	if [[ $2 == . ]]; then
		cp "$work/shoal" "$binary"
	elif [[ -f $2 && -x $2 ]]; then
		cp "$2" "$binary"
	else
		git -C "$repo" rev-parse -q --verify "$2^{commit}" >/dev/null || die "'$2' is neither a program nor a git ref"
		mkdir "$binary.src"
		git -C "$repo" archive "$2" | tar -x -C "$binary.src"
		build "$binary.src" "$binary"
	fi
}

# Prints the seconds for which a hypervisor has kept this machine's cores waiting.
stolen() { awk -v hz="$(getconf CLK_TCK)" '$1 == "cpu" { print int($9 / hz) }' /proc/stat; }
