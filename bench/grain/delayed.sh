#!/bin/bash
# usage: delayed.sh MEDIAN_US COMMAND...
# Runs a command in a network namespace of its own, in which every packet on the loopback takes
# about MEDIAN_US to arrive. A cluster on one host then waits for halos as separate machines do.
set -euo pipefail
if [[ ${1-} != --inside ]]; then
  exec unshare --user --map-root-user --net "$0" --inside "$@"
fi
median_us=$2
shift 2

folder=$(mktemp -d)
cc -O2 "$(dirname "$0")/delay.c" -o "$folder/delay"
ip link set lo up
ip tuntap add slow mode tun
ip link set slow mtu 60000 txqueuelen 20000 up
for device in all slow; do
  echo 1 >/proc/sys/net/ipv4/conf/$device/route_localnet
  echo 1 >/proc/sys/net/ipv4/conf/$device/accept_local
  echo 0 >/proc/sys/net/ipv4/conf/$device/rp_filter
done
# What programs send goes to the device. What comes back from it is delivered as usual.
ip route add 127.0.0.0/8 dev slow src 127.0.0.1 table 100
ip rule add priority 10 iif lo ipproto tcp table 100
ip rule add priority 20 table local
ip rule delete priority 0

"$folder/delay" slow "$median_us" &
trap 'kill $!; rm -r "$folder"' EXIT
"$@"
