# Example Prometheus alerting rules. Scrape /metrics of every aggregator as job "storesum-aggregator".
# The gateway group applies only where Prometheus can reach the stores.
groups:
  - name: storesum-aggregator
    rules:
      - alert: StoresumAuditRecordsDropped
        expr: increase(storesum_audit_dropped_records_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} answers queries that its audit log lacks; check its disk"
      - alert: StoresumStoreBehind
        # A large chain always has a few stores offline. In a chain of under 50, one store exceeds this share.
        expr: sum(storesum_stores_behind) / sum(storesum_stores_open) > 0.02
        for: 30m
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-store-has-a-problem
          summary: "{{ $value | humanizePercentage }} of the open stores have released nothing for over 2 hours"
          action: The dashboard and "storesum query" name them. Check their links; they keep recording while offline.
      - alert: StoresumStoresHaveGaps
        expr: storesum_stores_with_gaps > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-store-has-a-problem
          summary: "{{ $value }} stores on {{ $labels.instance }} have days that may lack sales"
          action: '"storesum status" gives the stores, days and reasons.'
      - alert: StoresumClosedStoreUnfinished
        expr: storesum_stores_unfinished > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-store-has-a-problem
          summary: "{{ $value }} closed stores on {{ $labels.instance }} keep the chain's totals partial"
          action: Connect each gateway once more, or clear the days that "storesum status" lists.
      - alert: StoresumCatalogIncomplete
        expr: storesum_catalog_incomplete == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#the-chain-cannot-be-edited
          summary: "The catalog of {{ $labels.instance }} has a fork, or has lost some of its objects"
          action: Run storesum cluster recover.
      - alert: StoresumBackupOld
        expr: time() - max(storesum_last_backup_timestamp_seconds) > 2 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-certificate-backup-or-notification-is-overdue
          summary: '"storesum backup" has not succeeded for over 2 days'
      - alert: StoresumNotificationsWaiting
        expr: min(storesum_alert_pending_seconds) > 3600
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-certificate-backup-or-notification-is-overdue
          summary: An analyst's alert or report has not been delivered for an hour
      - alert: StoresumWritesWaiting
        expr: storesum_writes_wait_for_peer == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregator-is-down-or-behind
          summary: "Writes on {{ $labels.instance }} wait for {{ $labels.peer }}"
          action: Start it, or remove it with --lost if its disk is gone. Stores keep recording, and appear disconnected.
      - alert: StoresumRepairBlocked
        expr: storesum_repair_blocked_shards > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregator-is-down-or-behind
          summary: "No aggregator can replace a failed peer of {{ $labels.instance }}"
          action: Start the failed node, or a spare with free space in its zone.
      - alert: StoresumAggregatorReplaced
        expr: max(storesum_replaced_aggregators) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregator-is-down-or-behind
          summary: The cluster has moved the shards of a failed aggregator
          action: Add that aggregator again or remove it, so that the spare is free for the next failure.
      - alert: StoresumReplicaBehind
        expr: min_over_time(storesum_replica_behind_stores[5m]) > 0 or max_over_time(storesum_replica_ready[10m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregator-is-down-or-behind
          summary: "{{ $labels.instance }} has not caught up with its peers"
          action: Run "storesum status". A restarted replica waits for every peer that is not excluded.
      - alert: StoresumAggregatorDown
        expr: up{job="storesum-aggregator"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregator-is-down-or-behind
          summary: "{{ $labels.instance }} does not answer; a second failure would stop its shards"
      - alert: StoresumPeerUnresponsive
        expr: storesum_peer_responsive == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregator-is-down-or-behind
          summary: "{{ $labels.instance }} cannot reach {{ $labels.peer }}"
      - alert: StoresumDigestMismatch
        expr: increase(storesum_replica_digest_mismatches_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} refused a delta that did not match its digest"
          action: The replica repairs itself. Confirm with "storesum verify"; unless a gateway was restored, check the disk and memory.
      - alert: StoresumDiskLow
        expr: storesum_disk_available_bytes < 5e9 or predict_linear(storesum_disk_available_bytes[6h], 3 * 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} has under 5 GB of disk space, or will have none within 3 days"
      - alert: StoresumDiskFailing
        expr: increase(storesum_replica_disk_failures_total[5m]) > 0 or storesum_replica_disk_failing == 1
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} cannot write to its data directory"
      - alert: StoresumStorageDamaged
        # Damage that a start finds is counted before the first scrape, so increase() alone misses it.
        expr: >
          increase(storesum_storage_damage_total[15m]) > 0
          or storesum_storage_damage_total > 0 and on (instance) time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} found damaged data"
          action: The replica fetches it again from a peer. Check the disk.
      - alert: StoresumSumsDamaged
        expr: increase(storesum_sums_damage_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} read a damaged file of sums"
          action: The node rebuilds it from its cells. Check the disk.
      - alert: StoresumCheckpointFailing
        expr: increase(storesum_storage_checkpoint_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#an-aggregators-disk-is-full-or-damaged
          summary: "{{ $labels.instance }} cannot write a checkpoint; its writes stop when the WAL is full"
      - alert: StoresumCertificateExpiring
        expr: storesum_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-certificate-backup-or-notification-is-overdue
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          action: Renew it as docs/operators/certificates.md describes.
      - alert: StoresumStoreCertificateExpiring
        expr: min(storesum_store_certificate_earliest_expiry_timestamp_seconds) - time() < 60 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-certificate-backup-or-notification-is-overdue
          summary: "A store's certificate expires in {{ $value | humanizeDuration }}"
          action: '"storesum status" names the stores, and says why a renewal fails.'
      - alert: StoresumQueriesRefused
        expr: sum by (instance, outcome) (rate(storesum_http_queries_total{outcome=~"unavailable|overloaded|internal"}[5m])) > 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#queries-are-refused
          summary: "{{ $labels.instance }} refuses queries as {{ $labels.outcome }}"

  - name: storesum-gateway
    rules:
      - alert: StoresumGatewayWriteFailing
        expr: increase(storesum_gateway_write_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          runbook: docs/operators/runbook.md#a-store-has-a-problem
          summary: "{{ $labels.instance }} cannot save sales; its tills must retry"
      - alert: StoresumGatewayRebuilt
        expr: storesum_gateway_rebuilds_total > 0
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-store-has-a-problem
          summary: "{{ $labels.instance }} found a damaged file, and rebuilt its state"
          action: Check the disk, send the control totals of the days that are gaps, and restart the gateway to end this alert.
      - alert: StoresumRelayHasOneCopy
        expr: storesum_relay_copies < 2
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: docs/operators/runbook.md#a-store-has-a-problem
          summary: "{{ $labels.instance }} confirms sales that only its own disk has"
          action: Read peer_error in the relay's /v1/status, and restart or replace the other machine.
