#!/bin/bash
# trial.sh "CASES" VARIANT...: a variant is NAME=VALUE,NAME=VALUE
cases=$1; shift
for v; do
  e=$(echo ",$v" | sed 's/,/ T_/g; s/T_JE=1/LD_PRELOAD=libjemalloc.so.2/')
  echo "$v" $(env $e python3 bench/main_job.py --traces ../shared/traces --stores $([ $v = mc=1 ] && echo memcached || echo poolkv-copies) $cases | grep -v '^#\|^store' | sed 's/^poolkv-copies\|^memcached/|/')
done
