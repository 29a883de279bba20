#!/bin/bash
# Measures a cluster on separate machines. Run each step on all of them at once, with
# the same settings, and begin the next when all have ended.
#
#   scripts/machines.sh HOST STEP [ARGUMENT...]
#
# HOST is this machine's name in the lists below. The steps are:
#   network PROGRAM   measure the bare network, with a build of ./test/network. It needs a stop too
#   start SHOAL       start a new cluster with that binary. Stop the last one first, or front-ends may join that
#   bench SHOAL ...   run `shoal bench ...` on the clients; the first prints the summary
#   stutter MIB       once the first enclosure has written that much more, stop it for 450 ms in every 500
#   acks PROGRAM ...  run a build of ./test/acks on the first client, while something cuts the power
#   resume SHOAL      start this machine's nodes again, after its power has been cut
#   status SHOAL      print the cluster's problems, the enclosures that were avoided, and what share of
#                     the CPU time that this machine has wanted since the start its host has withheld
#   stop              end the nodes, and delete their drives
#
# Settings, from the environment:
#   ENCLOSURE_HOSTS, FRONTEND_HOSTS, CLIENT_HOSTS   names, with spaces between
#   CLIENT_NETWORK    as for `shoal export add --network`; it gets root's rights
#   KEY_FILE          the cluster's key, the same on every machine
#   ENCLOSURES, FRONTENDS   how many each of their machines runs (default 3 and 5)
#   DRIVE_SIZE        of each of an enclosure's three drives (default 2GiB)
#   DIR               where this makes shoal-machines/, for drives and logs (default /var/tmp)
set -euo pipefail

(($# >= 2)) || exec sed -n '2,/^set/s/^# \?//p' "$0"
me=$1 step=$2
shift 2
read -ra enclosure_hosts <<<"${ENCLOSURE_HOSTS?}"
read -ra frontend_hosts <<<"${FRONTEND_HOSTS?}"
read -ra client_hosts <<<"${CLIENT_HOSTS?}"
enclosures=${ENCLOSURES:-3} frontends=${FRONTENDS:-5} work=${DIR:-/var/tmp}/shoal-machines
key=(--key-file "${KEY_FILE?}")
network_port=9300
export SHOAL_CLUSTER=$work/cluster.json AWS_ACCESS_KEY_ID=MACHINESBENCHMARKKEY
AWS_SECRET_ACCESS_KEY=$(sha256sum <"$KEY_FILE" | cut -c1-40)
export AWS_SECRET_ACCESS_KEY

am_among() { [[ " $* " == *" $me "* ]]; }

# spawn NAME COMMAND... runs a node in the background.
spawn() {
	"${@:2}" >>"$work/$1.log" 2>&1 &
	echo $! >"$work/$1.pid"
}

# patiently COMMAND... repeats a command that needs other machines to have got far enough.
patiently() {
	local limit=$((SECONDS + 120))
	until "$@" >"$work/last-try" 2>&1; do
		((SECONDS < limit)) || { cat "$work/last-try" >&2 && return 1; }
		sleep 0.5
	done
}

listens() { (: <"/dev/tcp/$1/$2"); }

# ticks prints the CPU time that the machine has had, and that its host has withheld.
ticks() { awk '$1 == "cpu" { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat; }

is_gone() { ! grep -qs '^State:.[^Z]' "/proc/$1/status"; }

step_stop() {
	local file
	for file in "$work"/*.pid; do
		[[ -f $file ]] || continue
		kill -KILL "$(<"$file")" 2>/dev/null || true
		patiently is_gone "$(<"$file")"
	done
	rm -rf "$work"
}

step_network() {
	local host
	mkdir "$work"
	if am_among "${enclosure_hosts[@]}"; then spawn network "$1" -listen ":$network_port"; fi
	am_among "${frontend_hosts[@]}" || return 0
	for host in "${enclosure_hosts[@]}"; do patiently listens "$host" $network_port; done
	echo "bulk: $("$1" "${enclosure_hosts[@]/%/:$network_port}")"
	echo "small: $("$1" -size 200 -streams 16 -duration 4s "${enclosure_hosts[@]/%/:$network_port}")"
}

start_enclosures() {
	local e port socket
	for ((e = 0; e < enclosures; e++)); do
		socket=(--socket "$work/enc$e.socket")
		spawn "enc$e" "$shoal" enclosure "${key[@]}" "${socket[@]}" --create --drive-size "${DRIVE_SIZE:-2GiB}" --drive="$work/enc$e/"{0,1,2}
		for port in $((9100 + 2 * e)) $((9101 + 2 * e)); do
			spawn "server$port" "$shoal" server "${key[@]}" "${socket[@]}" --listen ":$port"
		done
	done
}

start_frontends() {
	local f
	for ((f = 0; f < frontends; f++)); do
		spawn "fe$f" "$shoal" frontend "${key[@]}" --seed "${enclosure_hosts[0]}:9100" --name "$me-$f" \
			--nfs ":$((9400 + f))" --s3 ":$((9500 + f))" --admin "127.0.0.1:$((9600 + f))"
	done
	for ((f = 0; f < frontends; f++)); do patiently curl -fsS "127.0.0.1:$((9600 + f))/healthz"; done
}

provision() {
	local host e servers=()
	for ((e = 0; e < enclosures; e++)); do
		for host in "${enclosure_hosts[@]}"; do servers+=("$host:$((9100 + 2 * e)),$host:$((9101 + 2 * e))"); done
	done
	patiently "$shoal" format "${key[@]}" --yes --buffer-size 64MiB "${servers[@]}"
	patiently "$shoal" export add / --network "${CLIENT_NETWORK?}" --any-port --no-root-squash
	"$shoal" key create bench --uid 0 --gid 0 --grant '*=read-write' --id $AWS_ACCESS_KEY_ID --secret-stdin <<<"$AWS_SECRET_ACCESS_KEY" >/dev/null
}

step_start() {
	shoal=$1
	mkdir "$work"
	ticks >"$work/ticks"
	echo "{\"seeds\": [\"${enclosure_hosts[0]}:9100\", \"${enclosure_hosts[0]}:9101\"], \"key_file\": \"$KEY_FILE\"}" >"$SHOAL_CLUSTER"
	if am_among "${client_hosts[0]}"; then provision; fi
	step_resume "$shoal"
}

step_resume() {
	shoal=$1
	if am_among "${enclosure_hosts[@]}"; then start_enclosures; fi
	if am_among "${frontend_hosts[@]}"; then start_frontends; fi
}

step_bench() {
	local index
	for index in "${!client_hosts[@]}"; do
		[[ ${client_hosts[index]} == "$me" ]] || continue
		echo >>"$work/runs"
		"$1" bench "${@:2}" --json --clients ${#client_hosts[@]} --client-index "$index" --run-id "run$(wc -l <"$work/runs")" \
			>"$work/result.json" 2>"$work/bench.log" || { tail -n 3 "$work/bench.log" >&2 && return 1; }
		((index > 0)) || jq -c '.summary + {retries} | map_values(. * 100 | round / 100)' "$work/result.json"
	done
}

# stutter PID MIB
stutter() {
	written() { awk '$1 == "write_bytes:" { print int($2 / 2^20) }' "/proc/$1/io"; }
	local onset=$(($(written "$1") + $2))
	while (($(written "$1") < onset)); do sleep 0.1; done
	date +'began at %T' -u
	while kill -STOP "$1" && sleep 0.45 && kill -CONT "$1"; do sleep 0.05; done
}

step_stutter() {
	if am_among "${enclosure_hosts[0]}"; then spawn stutter stutter "$(<"$work/enc0.pid")" "$1"; fi
}

step_acks() {
	am_among "${client_hosts[0]}" || return 0
	jq -n --argjson each "$frontends" '{export: "/", region: "us-east-1", access_key: env.AWS_ACCESS_KEY_ID, secret_key: env.AWS_SECRET_ACCESS_KEY,
		frontends: [$ARGS.positional[] as $host | range($each) | {nfs: "\($host):\(9400 + .)", s3: "http://\($host):\(9500 + .)"}]}' \
		--args "${frontend_hosts[@]}" >"$work/acks.json"
	"$1" -cluster "$work/acks.json" -log "$work/acks.jsonl" "${@:2}"
}

step_status() {
	ticks | paste "$work/ticks" - | awk '{ printf "withheld %.0f%%\n", 100 * ($4 - $2) / ($3 - $1 + $4 - $2) }'
	[[ ! -f $work/stutter.log ]] || cat "$work/stutter.log"
	if am_among "${frontend_hosts[@]}"; then grep -h avoid "$work"/fe*.log || true; fi
	if am_among "${client_hosts[0]}"; then "$1" status --json | jq -c .problems; fi
}

declare -F "step_$step" >/dev/null || { echo "machines.sh: there is no step '$step'" >&2 && exit 1; }
"step_$step" "$@"
