#!/bin/sh
# Two runs, with a folder for each node and run. fc-a is then given its folder of the first.
ip2 link add vcan0 up type vcan
node() { exec kestrel node --can vcan0 /in/vehicle.toml "$2" --dir "$1.$2"; }
start() {
  run=$1 && shift
  for name; do
    node "$run" "$name" 2>>"$run.$name.log" &
    echo $! >"/tmp/$name"
  done
}
stop() {
  for name; do kill "$(cat "/tmp/$name")"; done
  for name; do wait "$(cat "/tmp/$name")"; done
}
intrude() {
  timeout 3 kestrel node --can vcan0 /in/vehicle.toml fc-a --dir "$2.fc-a" >"$1" 2>&1
  echo $? >>"$1"
}

for run in yesterday today; do
  start $run fc-a fc-b fc-c
  sleep 1.5
  stop fc-a fc-b fc-c
done
cp -r yesterday.fc-a before
cp -r today.fc-a mixed.fc-a
cp yesterday.fc-a/disks/node-00/*.klog mixed.fc-a/disks/node-00

start today fc-b fc-c
intrude together yesterday
sleep 1
intrude late yesterday
intrude segment mixed
stop fc-b fc-c

# One against one. The third decides.
cp -r yesterday.fc-a tie.fc-a
start tie fc-a
start today fc-b
sleep 2
start today fc-c
sleep 1
stop fc-a
echo $? >tie

start blank fc-a
sleep 2
stop fc-a
start blank fc-a
sleep 1
stop fc-a fc-b fc-c
