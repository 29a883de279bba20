# Builds a cluster on a private network, for the script that sources it from the project's root.
# That script defines frontend_flags first. It exits with 1 if a promise is broken, and with 2 if it cannot tell.
set -Eeuo pipefail
[[ $$ == 1 ]] || exec unshare --net --mount --pid --mount-proc --fork --kill-child bash "$0" "$@"
trap 'exit 2' ERR
mount -t tmpfs run /run
export tmp=/run/shoal SHOAL_CLUSTER=/run/shoal/cluster.json PYTHONPATH=$PWD/test/lan PYTHONDONTWRITEBYTECODE=1
mkdir $tmp
shoal=${SHOAL_BINARY:-$tmp/shoal}
[[ -x $shoal ]] || go build -o "$shoal" ./cmd/shoal

undecided() { echo "UNDECIDED: $*" >&2; exit 2; }
eventually() {
	local deadline=$((SECONDS + 60))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || undecided "waited in vain for: $*"
		sleep 0.2
	done
}

# Every machine is a network namespace on the bridge "lan". The front-ends, at 10.0.2.100 to .102,
# reach the enclosures over the bridge "san".
plug() {
	ip link add "$1-$2" master "$2" up type veth peer "$3" netns "$1"
	ip -n "$1" addr add "$4/24" dev "$3"
	ip -n "$1" link set "$3" up
}
machine() { ip netns add "$1" && ip -n "$1" link set lo up && plug "$1" lan eth0 "$2"; }
on() { nsenter "--net=/run/netns/$1" "${@:2}"; }
start_frontend() {
	nsenter "--net=/run/netns/fe$1" "$shoal" frontend --name "fe$1" --seed 10.0.3.1:9100,10.0.3.1:9110 --key-file $tmp/key --cpus 2 \
		--admin :9002 --admin-token-file $tmp/key $(frontend_flags "$1") 2>>"$tmp/fe$1.log" &
	echo $! >"$tmp/fe$1.pid"
	disown
	eventually curl -sf --noproxy '*' "10.0.2.10$1:9002/healthz"
}
# The balancer is 10.0.2.50. Unless a script has written another, its file is haproxy.cfg with the front-ends' names changed.
balancer_config() { sed -E 's/ fe([0-9]):/ 10.0.2.10\1:/' test/lan/haproxy.cfg; }
start_balancer() {
	machine balancer 10.0.2.50
	[[ -e $tmp/haproxy.cfg ]] || balancer_config >$tmp/haproxy.cfg
	on balancer haproxy -db -f $tmp/haproxy.cfg >$tmp/haproxy.log 2>&1 &
	eventually curl -s --noproxy '*' 10.0.2.50:9000
}
signal() { kill "-$1" "$(<"$tmp/$2.pid")"; }

ip link set lo up
ip link add lan address 02:00:00:00:00:01 up type bridge && ip addr add 10.0.2.1/24 dev lan
ip link add san address 02:00:00:00:00:02 up type bridge && ip addr add 10.0.3.1/24 dev san
head -c 32 /dev/urandom | base64 | install -m 600 /dev/stdin $tmp/key
for e in 0 1 2 3; do
	common=(--key-file $tmp/key --cpus 2 --socket "@enc$e")
	"$shoal" enclosure --create --drive-size 256MiB --drive $tmp/enc${e}a --drive $tmp/enc${e}b "${common[@]}" 2>/dev/null &
	echo $! >$tmp/enc$e.pid
	for s in 0 1; do "$shoal" server --listen 10.0.3.1:91$e$s "${common[@]}" 2>/dev/null & done
	servers+=(10.0.3.1:91${e}0,10.0.3.1:91${e}1)
done
eventually "$shoal" format --key-file $tmp/key --buffer-size 32MiB "${servers[@]}"
echo "{\"seeds\": [\"10.0.3.1:9100\"], \"key_file\": \"$tmp/key\"}" >$SHOAL_CLUSTER
"$shoal" mkdir /b >/dev/null
for n in 0 1 2; do machine fe$n 10.0.2.10$n && plug fe$n san eth1 10.0.3.10$n && start_frontend $n; done
machine client 10.0.2.20
