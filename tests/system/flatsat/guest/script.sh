#!/bin/sh
# What the guest does. test_socketcan.py judges what this leaves in the working directory.
set -eu
nodes="fc-a fc-b fc-c imu tracker"

start() {
  for node; do
    interface=vcan0
    [ "$case" = vcan ] || interface=can$(($(echo "$nodes" | tr ' ' '\n' | grep -nx "$node" | cut -d: -f1) - 1))
    : >"/tmp/$node.log"
    kestrel node --can "$interface" "/in/$case.toml" "$node" --dir "$case" 2>>"/tmp/$node.log" &
    echo $! >"/tmp/$node.pid"
  done
}

signal() {
  name=$1
  shift
  # shellcheck disable=SC2046
  kill "-$name" $(for node; do cat "/tmp/$node.pid"; done)
}

# Until the last view of each of these nodes has just them, and then a little longer.
await_view() {
  for node; do
    tries=0
    until tail -n 1 "/tmp/$node.log" | grep -q "members are $(echo "$@" | sed 's/ /, /g')$"; do
      [ $((tries += 1)) -lt 60 ] || { echo "$case: $node never saw the view $*" && tail /tmp/*.log && exit 1; }
      sleep 0.1
    done
  done
  sleep 0.2
}

# shellcheck disable=SC2086
stop_all() {
  signal TERM $nodes
  for node in $nodes; do wait "$(cat "/tmp/$node.pid")"; done
}

# Keeps the exit status and the complaint of `kestrel node --can`, under a name.
attempt() {
  name=$1
  shift
  status=0
  kestrel node --can "$@" 2>"attempts/$name" || status=$?
  echo "$status" >>"attempts/$name"
}

set_card() {
  card=$1
  shift
  ip2 link set "$card" down
  ip2 link set "$card" up type can "$@"
}

mkdir attempts
ip2 link add vcan0 type vcan
ip2 link add vxcan0 up type vxcan peer name vxcan1
attempt missing can9 /in/vcan.toml imu --dir refused
attempt not-can lo /in/vcan.toml imu --dir refused
attempt down vcan0 /in/vcan.toml imu --dir refused
attempt no-echo vxcan0 /in/vcan.toml imu --dir refused
set_card can0 bitrate 500000
attempt bitrate can0 /in/vcan.toml imu --dir refused
set_card can0 bitrate 1000000
attempt no-restart can0 /in/vcan.toml imu --dir refused
set_card can0 restart-ms 10 listen-only on
attempt listen-only can0 /in/vcan.toml imu --dir refused
set_card can0 listen-only off one-shot on
attempt one-shot can0 /in/vcan.toml imu --dir refused
for number in 0 1 2 3 4; do set_card "can$number" bitrate 1000000 restart-ms 10 one-shot off; done
ip2 link set vcan0 up
PYTHONPATH=$(cat /in/pythonpath)
export PYTHONPATH

# shellcheck disable=SC2086
for case in vcan cards; do
  start $nodes && await_view $nodes
  signal KILL imu && await_view fc-a fc-b fc-c tracker
  date -s "@$(($(date +%s) + 3))" >/dev/null # as a time server might
  start imu && await_view $nodes
  signal KILL fc-a && await_view fc-b fc-c imu tracker
  [ $case = vcan ] || rm -r $case/disks/node-00
  start fc-a && await_view $nodes
  signal STOP fc-c && await_view fc-a fc-b imu tracker
  signal CONT fc-c && await_view $nodes
  if [ $case = cards ]; then
    ip2 link set can4 down && await_view fc-a fc-b fc-c imu
    ip2 link set can4 up && await_view $nodes
    attempt twice can3 /in/cards.toml imu --dir cards
  fi
  signal KILL $nodes
  start $nodes && await_view $nodes
  stop_all
done

attempt other-vehicle vcan0 /in/cards.toml imu --dir vcan
cp -r cards failed
MISUSE=1 attempt misuse can1 /in/cards.toml fc-b --dir failed
