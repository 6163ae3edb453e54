#!/usr/bin/env bash
# Checks a Spin model: as written it must have no error, and with any one of its rules left out it
# must have one.
#
#   spec/check.sh MODEL.pml      the model and all its variants
#   spec/check.sh MODEL.pml N    variant N alone, with the steps that lead to its error
set -euo pipefail

model=$(realpath "$1")
name=$(basename "$model" .pml)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# Searches variant $1 in a folder of its own, and leaves Spin's report there.
search() {
  mkdir "$work/$1"
  cd "$work/$1"
  cp "$model" model.pml
  spin -DBREAK="$1" -a model.pml
  # A broken variant ends early, so the compiler's time counts for more than the search's.
  cc "-O$(($1 == 0))" -w -DSAFETY -o pan pan.c
  ./pan -m1000000 -w22 >report
}

holds() {
  grep -q 'errors: 0' "$work/$1/report" &&
    ! grep -qE 'Search not completed|depth too small|out of memory' "$work/$1/report"
}

is_caught() {
  grep -qE '^pan:1: (assertion violated|invalid end state)' "$work/$1/report"
}

if (($# == 2)); then
  search "$2"
  cat report
  holds "$2" || spin -DBREAK="$2" -t -p -g model.pml
  exit
fi

variants=$(sed -nE 's/^ \* +BREAK=([0-9]+) .*/\1/p' "$model")
if [[ -z $variants ]]; then
  echo "$name: lists no BREAK=n variant, so nothing shows that it can fail"
  exit 1
fi

for variant in 0 $variants; do
  search "$variant" &
done
wait

status=0
if holds 0; then
  echo "$name: no error in $(awk '/states, stored/ { print $1 }' "$work/0/report") states"
else
  echo "$name: FAILED"
  cat "$work/0/report"
  status=1
fi
for variant in $variants; do
  if is_caught "$variant"; then
    echo "$name: BREAK=$variant is caught"
  else
    echo "$name: BREAK=$variant is NOT caught"
    status=1
  fi
done
exit $status
