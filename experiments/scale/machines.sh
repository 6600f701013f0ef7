# The steps of docs/scale.md, for scripts that run $machines machines on this one. They set $here to this folder.

prepare() { # BLOCKS_EACH DIR; it enters that folder, and uses an earlier run's files if they are for the same size
  if [ "$(cat "$2/size" 2>/dev/null)" != "$machines $1" ]; then
    "$here/workload" "$machines" "$2/workload" "$1"
    tracewell larchain index --seed 7100 --blocks $(($1 * machines)) --out "$2/ledger.index"
    tracewell lab reference "$2/workload" --index "$2/ledger.index" --machine-count "$machines" --out "$2/reference"
    echo "$machines $1" >"$2/size"
  fi
  cd "$2"
  seq -f "127.$((77 + $$ % 100)).%g.1" 0 $((machines - 1)) >machines.txt
}

everywhere() { # COMMAND FLAG...
  local n pid pids=() status=0
  for ((n = 0; n < machines; n++)); do
    tracewell lab "$1" --data data/$n "${@:2}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
  return $status
}

soon() { date -u -d '10 seconds' +%FT%TZ; }

traffic() {
  everywhere start --stage mirrors "$(soon)"
  everywhere collect --await mirrored --timeout "${MIRRORS_WAIT:-4m}" || true # the traffic need not wait for every mirror
  everywhere start "$(soon)"
  everywhere collect --await swept --out records
}
