#!/bin/sh
# Disks without marks, as 0.6.0 left them. fc-a is given that of /in/other, and then its own.
ip2 link add vcan0 up type vcan
for folder in ours other; do
  kestrel node --can vcan0 /in/vehicle.toml fc-a --dir $folder &
  sleep 0.5
  kill $! && wait
  mkdir -p $folder/disks && cp -r /in/$folder/* $folder/disks
done
for name in fc-b fc-c; do timeout 6 kestrel node --can vcan0 /in/vehicle.toml $name --dir ours & done
for folder in other ours; do
  timeout 2 kestrel node --can vcan0 /in/vehicle.toml fc-a --dir $folder >$folder.log 2>&1
done
wait
