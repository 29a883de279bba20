#!/bin/bash
# Measures a cluster on separate machines. Run each step on all of them at once, with
# the same settings, and begin the next when all have ended.
#
#   scripts/machines.sh HOST STEP [ARGUMENT...]
#
# HOST is this machine's name in the lists below. The steps are:
#   network PROGRAM   measure the bare network, with a build of ./test/network. It needs a stop too
#   start SHOAL [LOADER]   start a new cluster with that binary, and beside each node a bare relay of LOADER
#                     (default SHOAL). On a client it ends once all serve, so a bench may follow at once.
#                     The last cluster must have been stopped on all machines, or front-ends may join that
#   mount COUNT ...   make so many native mounts on each client, with these flags, for `bench --protocol posix`
#   bench LOADER ...  run `shoal bench ...` on the clients; the first keeps the result, and prints the summary
#   stutter MIB       once the first enclosure has written that much more, stop it for 450 ms in every 500
#   acks PROGRAM ...  run a build of ./test/acks on the first client, while something cuts the power
#   resume SHOAL [LOADER]  start this machine's nodes again, after its power has been cut
#   status SHOAL      print the cluster's problems, the enclosures that were avoided, and what share of
#                     the CPU time that this machine has wanted since the start its host has withheld
#   stop              end the nodes, keep the ends of their logs, and delete their drives
#
# Settings, from the environment:
#   ENCLOSURE_HOSTS, FRONTEND_HOSTS, CLIENT_HOSTS   names, with spaces between
#   CLIENT_NETWORK    as for `shoal export add --network`; it gets root's rights
#   KEY_FILE          the cluster's key, the same on every machine
#   ENCLOSURES, FRONTENDS   how many each of their machines runs (default 3 and 5)
#   DRIVE_SIZE        of each of an enclosure's three drives (default 2GiB)
#   DIR               where this makes shoal-machines/, for drives and logs (default /var/tmp)
#   RESULTS           where results and the ends of logs outlast a stop (default DIR/shoal-results)
#   PATIENCE          seconds for which a machine waits for another to start (default 120)
#   ENCLOSURE_FLAGS, SERVER_FLAGS, FRONTEND_FLAGS, FORMAT_FLAGS   more flags for those commands
#
# It uses ports from 9100 to 9899, and trusts the network: servers get --trusted-network if they know it.
# test/shaped/machines.py tries a series of steps on one machine.
set -euo pipefail

(($# >= 2)) || exec sed -n '2,/^set/s/^# \?//p' "$0"
me=$1 step=$2
shift 2
read -ra enclosure_hosts <<<"${ENCLOSURE_HOSTS?}"
read -ra frontend_hosts <<<"${FRONTEND_HOSTS?}"
read -ra client_hosts <<<"${CLIENT_HOSTS?}"
read -ra enclosure_flags <<<"${ENCLOSURE_FLAGS-}"
read -ra server_flags <<<"${SERVER_FLAGS-}"
read -ra frontend_flags <<<"${FRONTEND_FLAGS-}"
read -ra format_flags <<<"${FORMAT_FLAGS-}"
enclosures=${ENCLOSURES:-3} frontends=${FRONTENDS:-5}
work=${DIR:-/var/tmp}/shoal-machines results=${RESULTS:-${DIR:-/var/tmp}/shoal-results}
key=(--key-file "$work/key")
network_port=9300 nfs_port=9400 s3_port=9500 admin_port=9600 sink_port=9700 relay_port=9800
export SHOAL_CLUSTER=$work/cluster.json AWS_ACCESS_KEY_ID=MACHINESBENCHMARKKEY
AWS_SECRET_ACCESS_KEY=$(sha256sum <"${KEY_FILE?}" | cut -c1-40)
export AWS_SECRET_ACCESS_KEY

am_among() { [[ " $* " == *" $me "* ]]; }

# spawn NAME COMMAND... runs a node in the background.
spawn() {
	"${@:2}" >>"$work/$1.log" 2>&1 &
	echo $! >"$work/$1.pid"
}

# patiently COMMAND... repeats a command that needs other machines to have got far enough.
patiently() {
	local limit=$((SECONDS + ${PATIENCE:-120}))
	until "$@" >"$work/last-try" 2>&1; do
		((SECONDS < limit)) || { echo "machines.sh: gave up on '$*': $(tail -n 3 "$work/last-try")" >&2 && return 1; }
		sleep 0.2
	done
}

listens() { timeout 5 bash -c ": <'/dev/tcp/$1/$2'"; }

joined() { local IFS=, && echo "$*"; }

# ticks prints the CPU time that the machine has had, and that its host has withheld.
ticks() { awk '$1 == "cpu" { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat; }

is_gone() { ! grep -qs '^State:.[^Z]' "/proc/$1/status"; }

step_stop() {
	local file pids=() pid
	[[ -d $work ]] || return 0
	for file in "$work"/*.pid; do [[ ! -f $file ]] || pids+=("$(<"$file")"); done
	kill -KILL "${pids[@]}" 2>/dev/null || true
	for pid in "${pids[@]}"; do patiently is_gone "$pid"; done
	[[ ! -f $work/mounts ]] || xargs -a "$work/mounts" -d '\n' umount --no-canonicalize --lazy || true
	[[ ! -f $work/turn ]] || tail -v -c 16K "$work"/*.log >"$results/$(<"$work/turn").$me.log" 2>&1 || true
	rm -rf --one-file-system "$work"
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
	if [[ $("$shoal" server --help) == *--trusted-network* ]]; then server_flags+=(--trusted-network); fi
	for ((e = 0; e < enclosures; e++)); do
		socket=(--socket "$work/enc$e.socket")
		spawn "enc$e" "$shoal" enclosure "${key[@]}" "${socket[@]}" --create --drive-size "${DRIVE_SIZE:-2GiB}" \
			--drive="$work/enc$e/"{0,1,2} "${enclosure_flags[@]}"
		for port in $((9100 + 2 * e)) $((9101 + 2 * e)); do
			spawn "server$port" "$shoal" server "${key[@]}" "${socket[@]}" --listen ":$port" "${server_flags[@]}"
		done
	done
}

start_sinks() {
	local e
	for ((e = 0; e < enclosures; e++)); do
		spawn "sink$e" "$loader" bench relay --listen ":$((sink_port + e))" \
			--pids "$(cat "$work/enc$e.pid" "$work"/server{$((9100 + 2 * e)),$((9101 + 2 * e))}.pid | paste -sd,)"
	done
}

# sinks prints the sinks' addresses, in the order in which format numbers the enclosures.
sinks() {
	local e
	for ((e = 0; e < enclosures; e++)); do printf "%s:$((sink_port + e))\n" "${enclosure_hosts[@]}"; done
}

# serves ADMIN_PORT also succeeds for a front-end that stands aside.
serves() { [[ $(curl -sS --noproxy '*' -o /dev/null -w '%{http_code}' "127.0.0.1:$1/healthz") =~ 200|404 ]]; }

# The machines wait for each other by their relays. The first sink listens once the cluster has its
# export and its key, and a front-end's relay once that front-end serves and every sink listens.
start_frontends() {
	local f
	patiently listens "${enclosure_hosts[0]}" $sink_port
	for ((f = 0; f < frontends; f++)); do
		spawn "fe$f" "$shoal" frontend "${key[@]}" --seed "${enclosure_hosts[0]}:9100" --name "$me-$f" \
			--nfs ":$((nfs_port + f))" --s3 ":$((s3_port + f))" \
			--admin ":$((admin_port + f))" --admin-token-file "$work/token" "${frontend_flags[@]}"
	done
	for ((f = 0; f < frontends; f++)); do
		patiently serves $((admin_port + f)) || { tail -n 3 "$work/fe$f.log" >&2 && return 1; }
		spawn "relay$f" "$loader" bench relay --listen ":$((relay_port + f))" --sinks "$(sinks | paste -sd,)" \
			--pids "$(<"$work/fe$f.pid")" --admin "http://127.0.0.1:$((admin_port + f))"
	done
}

await_frontends() {
	local host f
	for host in "${frontend_hosts[@]}"; do
		for ((f = 0; f < frontends; f++)); do patiently listens "$host" $((relay_port + f)); done
	done
}

provision() {
	local host e servers=()
	for ((e = 0; e < enclosures; e++)); do
		for host in "${enclosure_hosts[@]}"; do
			patiently listens "$host" $((9100 + 2 * e))
			patiently listens "$host" $((9101 + 2 * e))
			servers+=("$host:$((9100 + 2 * e)),$host:$((9101 + 2 * e))")
		done
	done
	patiently "$shoal" format "${key[@]}" --yes --buffer-size 64MiB "${format_flags[@]}" "${servers[@]}"
	patiently "$shoal" export add / --network "${CLIENT_NETWORK?}" --any-port --no-root-squash
	"$shoal" key create bench --uid 0 --gid 0 --grant '*=read-write' --id $AWS_ACCESS_KEY_ID --secret-stdin <<<"$AWS_SECRET_ACCESS_KEY" >/dev/null
}

# endpoints prints a cluster file for loads, which then need not ask the cluster for its front-ends.
endpoints() {
	local host f sink number=0 frontend_list=() enclosure_list=()
	for host in "${frontend_hosts[@]}"; do
		for ((f = 0; f < frontends; f++)); do
			frontend_list+=("$(printf '{"name": "%s", "nfs": "%s", "mount": "%s", "s3": "http://%s", "admin": "http://%s", "relay": "%s"}' "$host-$f" \
				"$host:"{$((nfs_port + f)),$((nfs_port + f)),$((s3_port + f)),$((admin_port + f)),$((relay_port + f))})")
		done
	done
	for sink in $(sinks); do enclosure_list+=("{\"name\": \"enc$((number++))\", \"relay\": \"$sink\"}"); done
	printf '{"export": "/", "region": "us-east-1", "access_key": "%s", "secret_key": "%s", "frontends": [%s], "enclosures": [%s]}\n' \
		$AWS_ACCESS_KEY_ID "$AWS_SECRET_ACCESS_KEY" "$(joined "${frontend_list[@]}")" "$(joined "${enclosure_list[@]}")"
}

step_start() {
	[[ $("${2-$1}" bench relay --help) == *--sinks* ]] || { echo "machines.sh: ${2-$1} has no 'bench relay'; give a newer LOADER" >&2 && return 1; }
	mkdir -p "$results" "${work%/*}"
	mkdir -m 700 "$work"
	install -m 600 "$KEY_FILE" "$work/key"
	head -c 18 /dev/urandom | base64 >"$work/token"
	ticks >"$work/ticks"
	echo "$(date -u +%H%M%S)-$(basename "$1")" >"$work/turn"
	echo "{\"seeds\": [\"${enclosure_hosts[0]}:9100\", \"${enclosure_hosts[0]}:9101\"], \"key_file\": \"$work/key\"}" >"$SHOAL_CLUSTER"
	endpoints >"$work/endpoints.json"
	is_new=true step_resume "$@"
}

step_resume() {
	shoal=$1 loader=${2-$1}
	if am_among "${enclosure_hosts[@]}"; then
		start_enclosures
		if ${is_new:-false} && am_among "${enclosure_hosts[0]}"; then provision; fi
		start_sinks
	fi
	if am_among "${frontend_hosts[@]}"; then start_frontends; fi
	if am_among "${client_hosts[@]}"; then await_frontends; fi
	echo "$shoal" >"$work/shoal"
}

step_mount() {
	local m
	am_among "${client_hosts[@]}" || return 0
	for ((m = 0; m < $1; m++)); do
		mkdir "$work/mount$m"
		echo "$work/mount$m" >>"$work/mounts"
		spawn "mount$m" "$(<"$work/shoal")" mount "nfs://${frontend_hosts[RANDOM % ${#frontend_hosts[@]}]}:$nfs_port/" "$work/mount$m" --foreground "${@:2}"
	done
	for ((m = 0; m < $1; m++)); do patiently mountpoint "$work/mount$m"; done
}

step_bench() {
	local index run result mounts=()
	for index in "${!client_hosts[@]}"; do
		[[ ${client_hosts[index]} == "$me" ]] || continue
		echo >>"$work/runs"
		run=run$(wc -l <"$work/runs")
		result=$work/$run
		((index > 0)) || result=$results/$(<"$work/turn")-$run
		if [[ $* == *--protocol[\ =]posix* ]]; then mounts=(--mounts "$(paste -sd, "$work/mounts")"); fi
		"$1" bench "${@:2}" "${mounts[@]}" --cluster "$work/endpoints.json" --json --clients ${#client_hosts[@]} --client-index "$index" --run-id "$run" \
			>"$result.json" 2>"$result.log" || { tail -n 3 "$result.log" >&2 && return 1; }
		((index > 0)) || jq -c '.summary + {retries} | map_values(. * 100 | round / 100)' "$result.json"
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
	"$1" -cluster "$work/endpoints.json" -log "$work/acks.jsonl" "${@:2}"
}

step_status() {
	ticks | paste "$work/ticks" - | awk '{ printf "withheld %.0f%%\n", 100 * ($4 - $2) / ($3 - $1 + $4 - $2) }'
	[[ ! -f $work/stutter.log ]] || cat "$work/stutter.log"
	if am_among "${frontend_hosts[@]}"; then grep -h avoid "$work"/fe*.log || true; fi
	if am_among "${client_hosts[0]}"; then "$1" status --json | jq -c .problems; fi
}

declare -F "step_$step" >/dev/null || { echo "machines.sh: there is no step '$step'" >&2 && exit 1; }
"step_$step" "$@"
