#!/bin/bash
# trial.sh STEP...: each call runs the next step. A step is TOOL:ARGUMENT:CASE:STORE[:ON], joined by +.
echo >>../turns; step=${@:$(wc -l <../turns):1}
for one in ${step//+/ }; do
  IFS=: read -r tool argument case store on <<<"$one"
  job="python3 bench/main_job.py --traces ../shared/traces --stores ${store:-poolkv-copies} $case"
  case $tool in
    path) job="python3 bench/critical_path.py ${argument/,/ } $job";;
    sizes) job="env BY_SIZE=1 TOP=3 python3 bench/critical_path.py ${argument/,/ } $job";;
    fit) job="python3 bench/factors.py $argument $job";;
    env) job="env $argument $job";;
  esac
  T_ON=$on timeout 90 $job 2>&1 | grep -v '^#\|^store' | sed 's/^poolkv[-a-z]* //; s/ [0-9]*% 0% / /'
done
