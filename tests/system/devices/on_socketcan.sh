#!/bin/sh
# What the guest does. can-utils plays the wheel. test_real_segments.py judges what this leaves.
set -eu

attempt() {
  name=$1
  shift
  status=0
  kestrel "$@" 2>"attempts/$name" || status=$?
  echo "$status" >>"attempts/$name"
}

start() {
  node=$1
  shift
  : >"/tmp/$node.log"
  kestrel node --can vcan0 "$@" /in/vehicle.toml "$node" --dir nodes 2>>"/tmp/$node.log" &
  echo $! >"/tmp/$node.pid"
}

await_view() {
  tries=0
  until tail -n 1 /tmp/gw-b.log | grep -q "members are $1$"; do
    [ $((tries += 1)) -lt 60 ] || { tail /tmp/*.log && exit 1; }
    sleep 0.1
  done
  sleep 0.4
}

mkdir attempts
ip2 link add vcan0 up type vcan
ip2 link add vcan1 up type vcan
for card in can0 can1 can2; do ip2 link set $card up type can bitrate 500000 restart-ms 10; done
ip2 link set can3 up type can bitrate 250000 restart-ms 10
attempt none node --can vcan0 /in/vehicle.toml gw-a --dir refused
attempt same node --can vcan0 --segment wheels=vcan0 /in/vehicle.toml gw-a --dir refused
attempt no-gateway node --can vcan0 --segment wheels=vcan1 /in/vehicle.toml obc --dir refused
attempt bitrate run /in/vehicle.toml --realtime --segment wheels=can3 --out refused
ip2 link set can3 down

candump -L vcan1 >simulated.log &
listener=$!
cangen vcan1 -I 181 -L 8 -D i -g 50 &
wheel=$!
kestrel run /in/vehicle.toml --realtime --in-process --duration 1 --segment wheels=vcan1 --out simulated
kill $wheel $listener

candump -L can2 >nodes.log &
listener=$!
start obc
start gw-a --segment wheels=can0
start gw-b --segment wheels=can1
await_view "obc, gw-a, gw-b"
cangen can2 -I 181 -L 8 -D i -g 50 &
wheel=$!
sleep 0.4
kill -KILL "$(cat /tmp/gw-a.pid)" && await_view "obc, gw-b"
start gw-a --segment wheels=can0 && await_view "obc, gw-a, gw-b"
kill -STOP "$(cat /tmp/gw-a.pid)" && await_view "obc, gw-b"
kill -CONT "$(cat /tmp/gw-a.pid)" && await_view "obc, gw-a, gw-b"
kill $wheel
sleep 0.2
for node in obc gw-a gw-b; do kill "$(cat /tmp/$node.pid)"; done
for node in obc gw-a gw-b; do wait "$(cat /tmp/$node.pid)"; done
kill $listener
wait
