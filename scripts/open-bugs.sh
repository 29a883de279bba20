#!/usr/bin/env bash
# open-bugs.sh [ID...]
#
# Runs the tests of the bugs that are still open, or of those that are named, and prints a
# verdict for each. See package test/openbug, and docs/known-issues.md. Some need root.
#
# It exits with 1 if a bug did not show, or a test failed in another way. The full output
# goes to $BUG_LOGS, or else to a new directory.
set -uo pipefail
cd "$(dirname "$0")/.."
logs=$(realpath "${BUG_LOGS:-$(mktemp -d)}") && mkdir -p "$logs" || exit
build=$(mktemp -d) || exit
trap 'rm -rf "$build"' EXIT
export SHOAL_BINARY=$build/shoal SHOAL_OPEN_BUGS=all SHOAL_TESTS=full
go build -o "$SHOAL_BINARY" ./cmd/shoal || exit

# marks prints the ID, the file and the test of each mark.
marks() {
	find . -name '*_test.go' -exec awk -F '[ ("]+' '
		/^func Test/ { test = $2 }
		/^\topenbug\.(Certain|OnRequest)\(t, "/ { print $3, FILENAME, test }
	' {} + | sort -V
}

status=0
while read -r id file test; do
	[[ $# == 0 || " $* " == *" $id "* ]] || continue
	go test "$(dirname "$file")" -count 1 -v -timeout 20m -run "^$test\$" >"$logs/$test.log" 2>&1 </dev/null || status=1
	verdict=$(grep -m 1 -oE "$id (is still open|was not tried|did not show|failed in another way).*" "$logs/$test.log")
	echo "${verdict:-$id has a test that did not start} ($test)"
done < <(marks)
echo "The output is in $logs"
exit $status
