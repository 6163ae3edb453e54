# For `promtool test rules`: a failover passes in silence, and an outage does not.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_fleet_info{instance="b",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_shards{instance="a"}', values: 48x20}
      - {series: 'poolkv_master_shards_led{instance="a"}', values: 24x20}
      - {series: 'poolkv_master_shards_led{instance="b"}', values: 24 0 24x4 0x13}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvShardsWithoutLeader}
      - eval_time: 3m
        alertname: PoolkvShardsWithoutLeader
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: Some shards have no leader, so their keys can be neither read nor written.
  - interval: 1m
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_owner_puts_total{instance="a",result="saved"}', values: 0+9900x30}
      - {series: 'poolkv_owner_puts_total{instance="a",result="refused"}', values: 0+1x10 110+100x19}
    alert_rule_test:
      - {eval_time: 10m, alertname: PoolkvPutsRefused}
      - eval_time: 25m
        alertname: PoolkvPutsRefused
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations: {summary: 1% of puts are refused.}
  - interval: 1m
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_fleet_info{instance="b",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_owners_reached{instance="a"}', values: 0x2 600x10}
      - {series: 'poolkv_master_owners_reached{instance="b"}', values: 0x2 599x2 0x7}
    alert_rule_test:
      - {eval_time: 2m, alertname: PoolkvMasterUnreached}
      - {eval_time: 5m, alertname: PoolkvMasterUnreached}
      - eval_time: 8m
        alertname: PoolkvMasterUnreached
        exp_alerts:
          - exp_labels: {severity: page, fleet: f, instance: b}
            exp_annotations: {summary: "Only 0 owners reach b, far fewer than other masters."}
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_fleet_info{instance="b",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_leads_root{instance="a"}', values: 1 0 1x7 0x20}
      - {series: 'poolkv_master_leads_root{instance="b"}', values: 0x29}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvRootWithoutLeader}
      - {eval_time: 2m, alertname: PoolkvRootWithoutLeader}
      - eval_time: 6m
        alertname: PoolkvRootWithoutLeader
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: The root has no leader, so no owner can join and no dead one is noticed.
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_fleet_info{instance="b",fleet="f"}', values: 1x150}
      - {series: 'poolkv_owner_unleased_shards{instance="a"}', values: 0 16 0x7 16x20}
      - {series: 'poolkv_owner_unleased_shards{instance="b"}', values: 0x29}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvOwnersWithoutLeases}
      - {eval_time: 2m, alertname: PoolkvOwnersWithoutLeases}
      - eval_time: 6m
        alertname: PoolkvOwnersWithoutLeases
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: 1 owners lack a serving lease on some shards, and cannot serve their keys.
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_fleet_info{instance="b",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_spare_masters{instance="a"}', values: 1 0x3 1x4 0x19}
      - {series: 'poolkv_master_spare_masters{instance="b"}', values: 1x29}
      - {series: 'poolkv_master_laid_out_for_failure{instance="a"}', values: 1x29}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvNoMasterToSpare}
      - {eval_time: 2m, alertname: PoolkvNoMasterToSpare}
      - eval_time: 6m
        alertname: PoolkvNoMasterToSpare
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: One more failure of a master may stop some shards.
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_owner_unreachable_peers{instance="a"}', values: 0 1 0x7 2x20}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvOwnersCannotExchangeValues}
      - {eval_time: 2m, alertname: PoolkvOwnersCannotExchangeValues}
      - eval_time: 6m
        alertname: PoolkvOwnersCannotExchangeValues
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: 1 owners get no answer from a live owner's data port.
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_transfer_dead_cards{instance="a"}', values: 0 1 0x7 1x30}
    alert_rule_test:
      - {eval_time: 2m, alertname: PoolkvCardsDead}
      - eval_time: 9m
        alertname: PoolkvCardsDead
        exp_alerts:
          - exp_labels: {severity: ticket, fleet: f}
            exp_annotations:
              summary: 1 network cards have no carrier, or reach no peer.
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_stray_owners{instance="a"}', values: 0 9 0x28}
      - {series: 'poolkv_owner_foreign_masters{instance="a"}', values: 0x8 1x20}
    alert_rule_test:
      - {eval_time: 15s, alertname: PoolkvNodesOfAnotherFleet}
      - {eval_time: 2m, alertname: PoolkvNodesOfAnotherFleet}
      - eval_time: 6m
        alertname: PoolkvNodesOfAnotherFleet
        exp_alerts:
          - exp_labels: {severity: ticket, fleet: f}
            exp_annotations:
              summary: Some nodes are of another fleet, or cannot join this one.
  - name: A fleet of one master is meant to have none to spare
    interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_spare_masters{instance="a"}', values: 0x29}
      - {series: 'poolkv_master_laid_out_for_failure{instance="a"}', values: 0x29}
    alert_rule_test:
      - {eval_time: 6m, alertname: PoolkvNoMasterToSpare}
  - interval: 1m
    input_series:
      - {series: 'poolkv_owner_damaged_copies_total{instance="a"}', values: 0x10 1x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: PoolkvBadCopies}
      - eval_time: 12m
        alertname: PoolkvBadCopies
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations: {summary: "Copies on a have been damaged, or are missing."}
  - name: Each of the other alerts is silent at first, and fires once its trouble has lasted
    interval: 1m
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_master_groups_lost{instance="a"}', values: 0x4 3x25}
      - {series: 'up{job="poolkv", instance="a"}', values: 1 0 1x3 0x24}
      - {series: 'poolkv_ready{instance="a"}', values: 0 0 1x3 0x24}
      - {series: 'poolkv_master_disk_stalled{instance="a"}', values: 0 1 0x3 1x24}
      - {series: 'poolkv_master_owners{instance="a",state="silent"}', values: 1x2 0x2 2x24}
      - {series: 'poolkv_master_owners{instance="a",state="live"}', values: 9x30}
      - {series: 'poolkv_master_under_replicated{instance="a"}', values: 9x2 0x2 68x24}
      - {series: 'poolkv_owner_pinned_bytes{instance="a"}', values: 70x5 90x24}
      - {series: 'poolkv_owner_pool_bytes{instance="a"}', values: 100x30}
      - {series: 'poolkv_owner_oldest_lease_seconds{instance="a"}', values: 0+60x30}
      - {series: 'poolkv_owner_pulls_total{result="corrupt", instance="a"}', values: 0x10 1x20}
    alert_rule_test:
      - {eval_time: 1m, alertname: PoolkvShardsLost}
      - eval_time: 20m
        alertname: PoolkvShardsLost
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: Some shards have stopped, because most of their masters have empty disks.
      - {eval_time: 1m, alertname: PoolkvNodeDown}
      - eval_time: 20m
        alertname: PoolkvNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: poolkv, instance: a}
            exp_annotations:
              summary: a does not answer.
      - {eval_time: 1m, alertname: PoolkvNodeNotReady}
      - eval_time: 20m
        alertname: PoolkvNodeNotReady
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: a runs, but is not ready.
      - {eval_time: 1m, alertname: PoolkvMasterDiskStalled}
      - eval_time: 20m
        alertname: PoolkvMasterDiskStalled
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: The disk of a is full or does not respond.
      - {eval_time: 1m, alertname: PoolkvOwnersSilent}
      - eval_time: 20m
        alertname: PoolkvOwnersSilent
        exp_alerts:
          - exp_labels: {severity: ticket, fleet: f}
            exp_annotations:
              summary: The masters do not hear from 2 owners.
      - {eval_time: 1m, alertname: PoolkvUnderReplicated}
      - eval_time: 20m
        alertname: PoolkvUnderReplicated
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: 68 values are short of copies, and repair has not made them good.
      - {eval_time: 1m, alertname: PoolkvPoolMostlyPinned}
      - eval_time: 20m
        alertname: PoolkvPoolMostlyPinned
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: Little of the pool of a can be evicted.
      - {eval_time: 1m, alertname: PoolkvOldReadLease}
      - eval_time: 20m
        alertname: PoolkvOldReadLease
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: A worker of a has held a view for over ten minutes.
      - {eval_time: 1m, alertname: PoolkvCorruptTransfers}
      - eval_time: 20m
        alertname: PoolkvCorruptTransfers
        exp_alerts:
          - exp_labels: {severity: ticket, result: corrupt, instance: a}
            exp_annotations:
              summary: a was sent bytes that failed their checksum.
  - name: One disk pauses, one hangs, one gives an error, and one owner has none
    interval: 1m
    input_series:
      - {series: 'poolkv_owner_disk_state{instance="a",state="stalled"}', values: 0 1 1 0x10}
      - {series: 'poolkv_owner_disk_state{instance="b",state="stalled"}', values: 0 1x12}
      - {series: 'poolkv_owner_disk_state{instance="c",state="working"}', values: 1x13}
      - {series: 'poolkv_owner_disk_state{instance="d",state="none"}', values: 1x13}
      - {series: 'poolkv_owner_disk_errors_total{instance="c"}', values: 0x5 1x7}
      - {series: 'poolkv_owner_disowned_copies_total{instance="b"}', values: 0x5 1x7}
    alert_rule_test:
      - {eval_time: 10m, alertname: PoolkvBadCopies}
      - {eval_time: 2m, alertname: PoolkvOwnerDiskOutOfOrder}
      - eval_time: 10m
        alertname: PoolkvOwnerDiskOutOfOrder
        exp_alerts:
          - exp_labels: {severity: ticket, instance: b, state: stalled}
            exp_annotations: {summary: "The disk of b is stalled, which costs hits."}
      - {eval_time: 2m, alertname: PoolkvOwnerDiskErrors}
      - eval_time: 10m
        alertname: PoolkvOwnerDiskErrors
        exp_alerts:
          - exp_labels: {severity: ticket, instance: c}
            exp_annotations: {summary: The disk of c has given errors or wrong bytes.}
  - name: The volume of one state_dir fills up
    interval: 1m
    input_series:
      - {series: 'poolkv_owner_unrecorded_writes_total{instance="a"}', values: 0x5 1+1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: PoolkvOwnerStateDirFails}
      - eval_time: 8m
        alertname: PoolkvOwnerStateDirFails
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "Writes on a end as unknown, since its state_dir does not sync."}
  - name: One certificate is due after an hour, and its renewal then goes wrong
    interval: 1m
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_credentials_due_timestamp_seconds{instance="a"}', values: 3600x150}
      - {series: 'poolkv_credentials_bad_files{instance="a"}', values: 0 1 0x80 1x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: PoolkvCredentialsExpiring}
      - eval_time: 70m
        alertname: PoolkvCredentialsExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, fleet: f}
            exp_annotations: {summary: The certificates of 1 nodes are due for renewal.}
      - {eval_time: 1m, alertname: PoolkvCredentialsUnusable}
      - eval_time: 100m
        alertname: PoolkvCredentialsUnusable
        exp_alerts:
          - exp_labels: {severity: ticket, fleet: f}
            exp_annotations:
              summary: 1 nodes cannot use their new credentials, and would not start again.
  - interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="f"}', values: 1x150}
      - {series: 'poolkv_fleet_info{instance="b",fleet="f"}', values: 1x150}
      - series: 'poolkv_master_roll_call_awaits{instance="a",kind="master",name="m2"}'
        values: 1 stale _x6 1x20
      - series: 'poolkv_master_roll_call_awaits{instance="a",kind="owner",name="o0"}'
        values: 1 stale _x6 1x20
      - series: 'poolkv_master_roll_call_awaits{instance="b",kind="owner",name="o0"}'
        values: 1 stale _x6 1x20
    alert_rule_test:
      - {eval_time: 1m, alertname: PoolkvRollCallWaits}
      - eval_time: 4m
        alertname: PoolkvRollCallWaits
        exp_alerts:
          - exp_labels: {severity: page, fleet: f}
            exp_annotations:
              summary: >-
                Restarted masters elect nobody while they wait for 2 nodes, among them
                m2 (master) o0 (owner).
  - name: Of two fleets, the smaller is well, the larger loses its leaders, and a new master is of neither
    interval: 15s
    input_series:
      - {series: 'poolkv_fleet_info{instance="a",fleet="large"}', values: 1x30}
      - {series: 'poolkv_fleet_info{instance="b",fleet="small"}', values: 1x30}
      - {series: 'poolkv_fleet_info{instance="c"}', values: 1x30}
      - {series: 'poolkv_master_shards{instance="a"}', values: 48x30}
      - {series: 'poolkv_master_shards{instance="b"}', values: 48x30}
      - {series: 'poolkv_master_shards{instance="c"}', values: 0x30}
      - {series: 'poolkv_master_shards_led{instance="a"}', values: 48x9 0x20}
      - {series: 'poolkv_master_shards_led{instance="b"}', values: 48x30}
      - {series: 'poolkv_master_shards_led{instance="c"}', values: 0x30}
      - {series: 'poolkv_master_leads_root{instance="a"}', values: 1x9 0x20}
      - {series: 'poolkv_master_leads_root{instance="b"}', values: 1x30}
      - {series: 'poolkv_master_leads_root{instance="c"}', values: 0x30}
      - {series: 'poolkv_master_owners_reached{instance="a"}', values: 600x30}
      - {series: 'poolkv_master_owners_reached{instance="b"}', values: 3x30}
      - {series: 'poolkv_master_owners_reached{instance="c"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 6m, alertname: PoolkvMasterUnreached}
      - eval_time: 6m
        alertname: PoolkvShardsWithoutLeader
        exp_alerts:
          - exp_labels: {severity: page, fleet: large}
            exp_annotations:
              summary: Some shards have no leader, so their keys can be neither read nor written.
      - eval_time: 6m
        alertname: PoolkvRootWithoutLeader
        exp_alerts:
          - exp_labels: {severity: page, fleet: large}
            exp_annotations:
              summary: The root has no leader, so no owner can join and no dead one is noticed.
