# For `promtool test rules`: a failover passes in silence, and an outage does not.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'poolkv_master_shards{instance="a"}', values: 48x20}
      - {series: 'poolkv_master_shards_led{instance="a"}', values: 24x20}
      - {series: 'poolkv_master_shards_led{instance="b"}', values: 24 0 24x4 0x13}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvShardsWithoutLeader}
      - eval_time: 3m
        alertname: PoolkvShardsWithoutLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Some shards have no leader, so their keys can be neither read nor written.
  - interval: 1m
    input_series:
      - {series: 'poolkv_owner_puts_total{result="saved"}', values: 0+9900x30}
      - {series: 'poolkv_owner_puts_total{result="refused"}', values: 0+1x10 110+100x19}
    alert_rule_test:
      - {eval_time: 10m, alertname: PoolkvPutsRefused}
      - eval_time: 25m
        alertname: PoolkvPutsRefused
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 1% of puts are refused.}
  - interval: 1m
    input_series:
      - {series: 'poolkv_master_owners_reached{instance="a"}', values: 0x2 600x10}
      - {series: 'poolkv_master_owners_reached{instance="b"}', values: 0x2 599x2 0x7}
    alert_rule_test:
      - {eval_time: 2m, alertname: PoolkvMasterUnreached}
      - {eval_time: 5m, alertname: PoolkvMasterUnreached}
      - eval_time: 8m
        alertname: PoolkvMasterUnreached
        exp_alerts:
          - exp_labels: {severity: page, instance: b}
            exp_annotations: {summary: "Only 0 owners reach b, far fewer than other masters."}
