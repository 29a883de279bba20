#!/bin/bash
# NLM through HAProxy.
# (a) Two machines with one host name ask for one exclusive lock. Only one may get it.
# (b) A waiter that cannot be called back must not be given the lock.
# The control is the same calls, sent straight to a front-end.
#
# Run as root from the project's root. It needs haproxy, iproute2, jq, curl and python3, and takes about 20 s.
frontend_flags() { echo --portmap :111 --behind-balancer; }
source test/lan/lan.bash

balancer_config >$tmp/haproxy.cfg
start_balancer
machine twin 10.0.2.21
"$shoal" export add / --network 10.0.2.0/24 --no-root-squash --any-port >/dev/null
sleep 3
# Linux's label would have each call's random xid pass for another machine. With this one, only addresses tell the twins apart.
ask() { on "$1" python3 -c "import rpc; c = rpc.Client('$2', '$3', b'owner'); f = c.create('$2-$4'); print(c.$5 or '', end='')"; }
trial() {
	local twins waiter
	twins="$(ask client "$1" ubuntu a 'lock(f)') $(ask twin "$1" ubuntu a 'lock(f)')"
	[[ "$(ask client "$1" holder b 'lock(f)') $(ask twin "$1" waiter b 'lock(f, True)')" == 'granted blocked' ]] || undecided "nobody waits"
	ask client "$1" holder b 'unlock(f)'
	sleep 2
	waiter=$(ask client "$1" third b 'lock(f)')
	echo "the twins: $twins; a newcomer, while the waiter sleeps: $waiter"
}
control=$(trial 10.0.2.100)
echo "control:  $control"
[[ $control == *': granted denied;'*': granted' ]] || undecided "the control failed"
balanced=$(trial 10.0.2.50)
echo "balancer: $balanced"
[[ $balanced == "$control" ]] || { echo "WRONG: locks behave otherwise behind the balancer" && exit 1; }
