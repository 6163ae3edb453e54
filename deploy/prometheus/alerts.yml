# docs/operating/alerts.md says what to do at each of these.
# One Prometheus may watch several fleets. So each rule that compares or adds up nodes joins them with
# poolkv_fleet_info, and judges each fleet by itself.
groups:
  - name: poolkv
    rules:
      - alert: PoolkvShardsWithoutLeader
        expr: >-
          sum by (fleet) (poolkv_master_shards_led * on (job, instance) group_left (fleet) poolkv_fleet_info)
          < max by (fleet) (poolkv_master_shards * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Some shards have no leader, so their keys can be neither read nor written."

      - alert: PoolkvRootWithoutLeader
        expr: >-
          sum by (fleet) (poolkv_master_leads_root * on (job, instance) group_left (fleet) poolkv_fleet_info{fleet!=""}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The root has no leader, so no owner can join and no dead one is noticed."

      - alert: PoolkvOwnersWithoutLeases
        expr: >-
          count by (fleet) ((poolkv_owner_unleased_shards > 0) * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} owners lack a serving lease on some shards, and cannot serve their keys."

      - alert: PoolkvNoMasterToSpare
        expr: >-
          min by (fleet) (poolkv_master_spare_masters * on (job, instance) group_left (fleet) poolkv_fleet_info) == 0
          and max by (fleet) (poolkv_master_laid_out_for_failure * on (job, instance) group_left (fleet) poolkv_fleet_info) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "One more failure of a master may stop some shards."

      - alert: PoolkvOwnersCannotExchangeValues
        expr: >-
          count by (fleet) ((poolkv_owner_unreachable_peers > 0) * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} owners get no answer from a live owner's data port."

      - alert: PoolkvCardsDead
        expr: >-
          sum by (fleet) ((poolkv_transfer_dead_cards > 0) * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} network cards have no carrier, or reach no peer."

      - alert: PoolkvNodesOfAnotherFleet
        expr: >-
          max by (fleet) (poolkv_master_stray_owners * on (job, instance) group_left (fleet) poolkv_fleet_info) > 0
          or max by (fleet) (poolkv_owner_foreign_masters * on (job, instance) group_left (fleet) poolkv_fleet_info) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Some nodes are of another fleet, or cannot join this one."

      - alert: PoolkvMasterUnreached
        expr: >-
          poolkv_master_owners_reached * on (job, instance) group_left (fleet) poolkv_fleet_info
          < on (fleet) group_left
          0.9 * max by (fleet) (poolkv_master_owners_reached * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} owners reach {{ $labels.instance }}, far fewer than other masters."

      - alert: PoolkvShardsLost
        expr: >-
          max by (fleet) (poolkv_master_groups_lost * on (job, instance) group_left (fleet) poolkv_fleet_info) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Some shards have stopped, because most of their masters have empty disks."

      - alert: PoolkvRollCallWaits
        expr: >-
          count by (fleet) (count by (fleet, kind, name) (
            (poolkv_master_roll_call_awaits == 1) * on (job, instance) group_left (fleet) poolkv_fleet_info))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: >-
            Restarted masters elect nobody while they wait for {{ $value }} nodes, among them
            {{- range printf "topk(12, count by (kind, name) (poolkv_master_roll_call_awaits == 1 and on (job, instance) poolkv_fleet_info{fleet=%q}))" $labels.fleet | query | sortByLabel "name" }}
            {{ .Labels.name }} ({{ .Labels.kind }}){{ end }}.

      - alert: PoolkvNodeDown
        expr: up{job="poolkv"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: PoolkvNodeNotReady
        expr: poolkv_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs, but is not ready."

      - alert: PoolkvMasterDiskStalled
        expr: poolkv_master_disk_stalled == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or does not respond."

      - alert: PoolkvOwnersSilent
        expr: >-
          sum by (fleet) (poolkv_master_owners{state="silent"} * on (job, instance) group_left (fleet) poolkv_fleet_info) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The masters do not hear from {{ $value }} owners."

      - alert: PoolkvUnderReplicated
        expr: >-
          sum by (fleet) (poolkv_master_under_replicated * on (job, instance) group_left (fleet) poolkv_fleet_info) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} values are short of copies, and repair has not made them good."

      - alert: PoolkvPutsRefused
        expr: >-
          sum by (fleet) (rate(poolkv_owner_puts_total{result="refused"}[5m]) * on (job, instance) group_left (fleet) poolkv_fleet_info)
          / sum by (fleet) (rate(poolkv_owner_puts_total[5m]) * on (job, instance) group_left (fleet) poolkv_fleet_info) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of puts are refused."

      - alert: PoolkvPoolMostlyPinned
        expr: poolkv_owner_pinned_bytes / poolkv_owner_pool_bytes > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Little of the pool of {{ $labels.instance }} can be evicted."

      - alert: PoolkvOldReadLease
        expr: poolkv_owner_oldest_lease_seconds > 600
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A worker of {{ $labels.instance }} has held a view for over ten minutes."

      - alert: PoolkvCorruptTransfers
        expr: increase(poolkv_owner_pulls_total{result="corrupt"}[15m]) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} was sent bytes that failed their checksum."

      - alert: PoolkvBadCopies
        expr: >-
          increase(poolkv_owner_damaged_copies_total[15m]) > 0
          or increase(poolkv_owner_disowned_copies_total[15m]) > 0
          unless on (instance)
          max_over_time(poolkv_owner_disk_state{state=~"failing|stalled"}[20m]) == 1
        for: 0m
        labels: {severity: page}
        annotations:
          summary: "Copies on {{ $labels.instance }} have been damaged, or are missing."

      - alert: PoolkvOwnerDiskOutOfOrder
        expr: poolkv_owner_disk_state{state!~"none|working"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $labels.state }}, which costs hits."

      - alert: PoolkvOwnerDiskErrors
        expr: increase(poolkv_owner_disk_errors_total[15m]) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has given errors or wrong bytes."

      - alert: PoolkvOwnerStateDirFails
        expr: increase(poolkv_owner_unrecorded_writes_total[15m]) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "Writes on {{ $labels.instance }} end as unknown, since its state_dir does not sync."

      - alert: PoolkvCredentialsExpiring
        expr: >-
          count by (fleet) ((poolkv_credentials_due_timestamp_seconds < time()) * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The certificates of {{ $value }} nodes are due for renewal."

      - alert: PoolkvCredentialsUnusable
        expr: >-
          count by (fleet) ((poolkv_credentials_bad_files == 1) * on (job, instance) group_left (fleet) poolkv_fleet_info)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes cannot use their new credentials, and would not start again."
