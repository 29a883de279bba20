# Adds to lan.bash a machine "far" beyond a router, and puts fe0 and the client on a switch whose link is "uplink".
machine router 10.0.2.254
on router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
ip link add campus up type bridge
ip netns add far
plug router campus eth1 10.0.4.254
plug far campus eth0 10.0.4.20
ip -n far route add default via 10.0.4.254
for n in 0 1 2; do ip -n fe$n route add default via 10.0.2.254; done
ip link add rack up type bridge
ip link add uplink master rack up type veth peer downlink
ip link set downlink master lan up
for port in fe0-lan client-lan; do ip link set $port master rack; done
