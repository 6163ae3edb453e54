# Runs stages side by side, for scripts/test and .ci/run. Set `logs` to a folder, then source this.
#
# Real clusters lose their leases without cores, so each stage that has them gets cores of its own.
# What only computes ends before they begin: even at idle priority, it makes each put ten times as
# slow. With few cores, the stages run in turn.

read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
readonly cores overlaps=$((${#cores[@]} >= 16))
rm -rf "${logs:?}"
mkdir -p "$logs"

# stage NAME [after OTHER | behind OTHER]... COMMAND...
# It begins when those have ended. It needs the results of those after which it comes, and only the
# cores of those behind which it comes.
stage() {
  if ((overlaps)); then
    run_stage "$@" &
  else
    (run_stage "$@")
  fi
}

run_stage() {
  local name=$1 verdict=ok
  trap - INT QUIT # A background job would ignore Ctrl-C.
  shift
  while [[ $1 == after || $1 == behind ]]; do
    until [[ -s $logs/$2.verdict ]]; do
      sleep 0.5
    done
    [[ $1 == behind || $(<"$logs/$2.verdict") == ok ]] || verdict=SKIPPED
    shift 2
  done
  local began=$SECONDS
  if [[ $verdict == ok ]]; then
    ("$@") >"$logs/$name.log" 2>&1 || verdict=FAILED
  fi
  printf '%-8s%s, from %d to %d s\n' "$verdict" "$name" "$began" "$SECONDS"
  case $verdict in
    ok) grep -hE '^[0-9]+ (passed|xfailed|deselected)|tests passed,|^ok {6}' "$logs/$name.log" ;;
    FAILED)
      tail -n 200 "$logs/$name.log"
      grep -hE '^(FAILED|ERROR) |\(Failed\)$' "$logs/$name.log" | cut -c -200 | sort -u
      ;;
  esac
  echo "$verdict" >"$logs/$name.verdict"
}

# on_cores FROM TO COMMAND...: on that stretch of the cores, in percent.
on_cores() {
  local first=$((${#cores[@]} * $1 / 100)) end=$((${#cores[@]} * $2 / 100))
  shift 2
  if ((overlaps)); then
    local own="${cores[*]:first:end-first}" shell=$BASHPID
    taskset --cpu-list --pid "${own// /,}" "$shell" >/dev/null || return
  fi
  "$@"
}

# in_spare_time PROGRAM...: on any core, whenever no other stage wants it.
in_spare_time() {
  chrt --idle 0 "$@"
}

finish_stages() {
  wait
  local failed
  failed=$(cd "$logs" && grep -Lx ok -- *.verdict | sed 's/.verdict$//' | xargs)
  if [[ -n $failed ]]; then
    echo "Failed: $failed. The whole output is in $logs."
    exit 1
  fi
}
