poolkv_bench_command(control
  SOURCES control_command.cc control_report.cc echo.cc key_ledger.cc masters.cc pod.cc
  question_port.cc real_host.cc real_host_process.cc
  requests.cc synthetic_owner.cc synthetic_owner_mirrors.cc
  synthetic_owner_probes.cc synthetic_owner_replies.cc thread_stalls.cc
  LIBRARIES poolkv_bench_bare_tcp poolkv_bench_replayer poolkv_local poolkv_net poolkv_owner_core)
