#!/usr/bin/env bash
# The trials of a pool that need real machines (journal/pool.md). KESTREL_POOL and KESTREL_TOKEN must be set.
#
#   pool_machines.sh join DIR [HOST:PORT]   joins in the background, as a server if an address is given
#   pool_machines.sh alone DIR OPTION...    times that campaign on this machine. Run it on all at once, since
#                                           their speeds differ.
#   pool_machines.sh pool DIR OPTION...     times it on the pool, and says how busy that was. To try a fault, cut
#                                           the power of the others meanwhile, and join again.
#
# Both print a hash of the summary, and leave the campaign's messages, with their times, in DIR/ACTION.log.
set -euo pipefail
kestrel=${KESTREL:-$(dirname "$0")/../build/release/kestrel}
action=$1 folder=$2
shift 2
mkdir -p "$folder"

# The pool's cores, the seconds that they have been busy, and the tasks that they have finished.
totals() {
  "$kestrel" pool status --json | python3 -c '
import json, sys
machines = json.load(sys.stdin)["machines"]
print(*(sum(machine[key] for machine in machines) for key in ("cores", "busy_s", "finished")))'
}

elapsed() { awk "BEGIN { printf \"%.2f\", $EPOCHREALTIME - $began }"; }

campaign() {
  rm -rf "${folder:?}/$action"
  began=$EPOCHREALTIME
  { "$kestrel" campaign --out "$folder/$action" "$@" >"$folder/$action.txt" || (($? == 1)); } 2>&1 |
    while read -r line; do echo "$(elapsed) $line"; done >"$folder/$action.log"
  seconds=$(elapsed)
  echo "$action: $seconds s, with the last seed at $(awk '$2 == "100%" { print $1 }' "$folder/$action.log") s"
  if [[ -e $folder/$action/summary.json ]]; then sha256sum <"$folder/$action/summary.json"; fi
}

case $action in
  join) nohup "$kestrel" pool join --dir "$folder/machine" ${1:+--serve "$1"} >>"$folder/join.log" 2>&1 & ;;
  alone) campaign "$@" ;;
  pool)
    before=$(totals)
    campaign "$@" --pool
    echo "$before $(totals) $seconds" |
      awk '{ printf "%d cores, %.1f%% busy; %d tasks\n", $4, 100 * ($5 - $2) / $4 / $7, $6 - $3 }'
    ;;
  *) exit 2 ;;
esac
