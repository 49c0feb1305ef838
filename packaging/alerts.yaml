# Prometheus rules for a cluster whose servers are all scraped under the job `tidelock`.
groups:
  - name: tidelock
    rules:
      - alert: TidelockServerDown
        expr: up{job="tidelock"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. `tidelock status` shows which shards lack a copy."
      - alert: TidelockServerNotReady
        expr: tidelock_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready, so stop no other server. Its /readyz says why."
      - alert: TidelockClusterDown
        expr: absent(up{job="tidelock"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server answers, so every connector waits."
      # A dead server's series end. So a shard whose last copy has gone stays at 0 for as long as any server is down.
      - record: shard:tidelock_shard_leader:max
        expr: |
          max by (shard) (tidelock_shard_leader)
          or (shard:tidelock_shard_leader:max * 0 and on () up{job="tidelock"} == 0)
      - alert: TidelockShardHasNoLeader
        expr: shard:tidelock_shard_leader:max == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The connectors of shard {{ $labels.shard }} wait. `tidelock status` says what for."
      - alert: TidelockCopyLags
        expr: tidelock_lagging_copies > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A copy of shard {{ $labels.shard }} is behind, so one more failure may stop the shard."
      - alert: TidelockChunksLost
        expr: tidelock_lost_chunks > 0
        labels: {severity: critical}
        annotations:
          summary: "No copy of shard {{ $labels.shard }} can read part of a backlog. `tidelock status` names it."
      - alert: TidelockEngineFailed
        expr: increase(tidelock_engine_failures_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "An engine on {{ $labels.instance }} stopped at a bug. The server's log has the cause."
      - alert: TidelockMetBug
        expr: tidelock_bugs_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has met an unexpected exception. Its log has the cause."
      - alert: TidelockDiskFillsUp
        expr: predict_linear(tidelock_disk_free_bytes[30m], 4 * 3600) < tidelock_disk_reserve_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "At this pace, the disk of {{ $labels.instance }} holds writers back within four hours."
      - alert: TidelockBacklogIsOld
        expr: max by (connector, buffer) (tidelock_backlog_age_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An item in {{ $labels.connector }}/{{ $labels.buffer }} has been ready to leave for over 15 minutes."
      - alert: TidelockBacklogHoldsWritersBack
        expr: max by (connector, buffer, limit) (tidelock_backlog_limit) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.connector }}/{{ $labels.buffer }} has met a limit ({{ $labels.limit }}), and its writers wait."
      - alert: TidelockCertificateExpires
        expr: tidelock_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks. Renew it with `tidelock credentials init`."
      - alert: TidelockBackupIsOld
        expr: min(tidelock_backup_age_seconds) > 2 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No backup has finished for two days. Run `tidelock backup`, and see why it had stopped."
      - alert: TidelockDeadLetters
        expr: sum by (connector) (tidelock_dead_letters) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.connector }} has dead letters. `tidelock dead list` gives their causes."
      - alert: TidelockItemBlocks
        expr: sum by (connector) (tidelock_blocked_holders) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A step of {{ $labels.connector }} fails on stored items. `tidelock status` names them, and `tidelock dead add` sets one aside."
      - alert: TidelockPortIsFull
        expr: sum by (connector) (tidelock_full_ports) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A port of {{ $labels.connector }} turns new clients away. `tidelock status` names it."
