#!/usr/bin/env bash
# The trials of a pool that need real machines (journal/pool.md). KESTREL_POOL and KESTREL_TOKEN must be set.
#
#   pool_machines.sh join DIR [HOST:PORT]   joins in the background, as a server if an address is given
#   pool_machines.sh alone DIR SEEDS        on one idle machine: the time and the summary to compare with
#   pool_machines.sh pool DIR SEEDS         on the same one: the pool's time, how busy it was, and whether the
#                                           summary is the same. Cut the power of the others meanwhile, and join again.
set -euo pipefail
kestrel=${KESTREL:-$(dirname "$0")/../build/release/kestrel}
action=$1 folder=$2
mkdir -p "$folder"

# The pool's cores, the seconds that they have been busy, and the tasks that they have finished.
totals() {
  "$kestrel" pool status --json | python3 -c '
import json, sys
machines = json.load(sys.stdin)["machines"]
print(*(sum(machine[key] for machine in machines) for key in ("cores", "busy_s", "finished")))'
}

campaign() {
  rm -rf "${folder:?}/$action"
  local began=$EPOCHREALTIME
  "$kestrel" campaign --no-shrink --out "$folder/$action" "$@" >"$folder/$action.txt" || (($? == 1))
  awk "BEGIN { print $EPOCHREALTIME - $began }" >"$folder/$action.seconds"
  echo "$action: $(<"$folder/$action.seconds") s"
}

case $action in
  join) nohup "$kestrel" pool join --dir "$folder/machine" ${3:+--serve "$3"} >>"$folder/join.log" 2>&1 & ;;
  alone) campaign --seeds "$3" ;;
  pool)
    before=$(totals)
    campaign --seeds "$3" --pool
    echo "$before $(totals) $(<"$folder/alone.seconds") $(<"$folder/pool.seconds")" |
      awk '{ printf "%.2f times as fast; %d cores, %.1f%% busy; %d tasks\n", $7 / $8, $4, 100 * ($5 - $2) / $4 / $8, $6 - $3 }'
    cmp "$folder/alone/summary.json" "$folder/pool/summary.json" && echo "the same summary"
    ;;
  *) exit 2 ;;
esac
