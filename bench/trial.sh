#!/bin/bash
# Each call runs the next step of the trials in journal/runs.md.
step=$(cat build/step 2>/dev/null || echo 1); echo $((step + 1)) >build/step
ln -sfn build/bin b
pair() { echo "#$1"; timeout 50 python3 bench/trial.py "$@"; }
old="OLDMAP=1 OLDLOG=1 SINGLY=1"
case $step in
1) lscpu | grep 'Model name'
   g++ -std=c++20 -O2 -w -Isrc -Iinclude bench/trial_tcp.cc build/src/base/*.a -lisal -lsodium -o build/tcp && build/tcp && build/tcp
   pair conv 250 b b
   pair conv 250 b "$old b"
   pair conv 250 b "NORING=1 NOFIT=1 b"
   pair conv 250 b "PROBES=1 b" ;;
2) (timeout 40 b/poolkv-bench replay --owners 8 --workers 24 --block-size 256KiB --pool 512MiB --requests 7000 --load 250 --trace $TRACES/conversation_trace.jsonl --store poolkv-copies >build/out 2>&1) &
   for _ in $(seq 150); do grep -qs timing build/out && break; sleep .2; done
   perf record -q -o build/p.data -a -e cpu-clock -F 2000 -g sleep 3; wait
   grep -E 'Cores|save of' build/out; timeout 30 python3 bench/trial_profile.py build/p.data 3 | head -c 1800 ;;
3) pair conv 250 b "ONENOTE=1 b"
   pair conv 250 b "TURN=1 b"
   pair conv 250 b "WINDOW=3 b"
   pair conv 250 b "NOYIELD=1 UNPRESSED=1 b" ;;
4) pair chat 7 "NORING=1 OLDMOVER=1 b" "DRING=128 b"
   pair agents 60 b "PROBES=1 b"
   pair agents 60 b "WINDOW=3 RING=256 b" ;;
5) for each in "conv 250" "chat 7" "agents 60"; do
     STEPS=$PWD/build/steps pair $each b; python3 bench/trial_steps.py build/steps
   done ;;
6) g++ -std=c++20 -O2 -w -Isrc -Iinclude bench/trial_tcp.cc build/src/base/*.a -lisal -lsodium -o build/tcp && build/tcp && build/tcp && build/tcp
   export NOFIT=1
   for each in b b "$old NORING=1 b" "CREDIT=1 b" "NORING=1 b"; do pair conv 250 "$each"; done ;;
7) export NOFIT=1
   for each in b "$old NORING=1 b" "CREDIT=1 b" "NORING=1 b" "NOFIT=0 b" "SLICE=1 APART=1 b"; do pair conv 250 "$each"; done ;;
8) export NOFIT=1
   for each in b "$old NORING=1 OLDMOVER=1 b"; do pair chat 7 "$each"; done
   for each in b "CREDIT=1 b" "$old NORING=1 b"; do pair agents 60 "$each"; done ;;
esac
