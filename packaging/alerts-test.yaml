# For `promtool test rules`, which packaging/check runs. A server's series go stale at the first scrape that fails.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster, with an election and a short backlog, raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="tidelock", instance="s1"}', values: 1x30}
      - {series: 'up{job="tidelock", instance="s2"}', values: 1x30}
      - {series: 'tidelock_shard_leader{instance="s1", shard="1"}', values: 1x9 0x20}
      - {series: 'tidelock_shard_leader{instance="s2", shard="1"}', values: 0x10 1x19}
      - {series: 'tidelock_backlog_age_seconds{connector="q", buffer="b"}', values: 0+60x10 stale}
      - {series: 'tidelock_failed_jobs_total{connector="q"}', values: 0+1x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: the critical alerts stay when the last server dies, and end when the servers are back
    interval: 1m
    input_series:
      - {series: 'up{job="tidelock", instance="s1"}', values: 1x4 0x119 1x10}
      - {series: 'up{job="tidelock", instance="s2"}', values: 1x9 0x114 1x10}
      - {series: 'tidelock_shard_leader{instance="s1", shard="1"}', values: 1x4 stale _x119 1x10}
      - {series: 'tidelock_shard_leader{instance="s2", shard="1"}', values: 0x9 stale _x114 0x10}
    promql_expr_test:
      - expr: &critical 'count by (alertname) (ALERTS{alertstate="firing", severity="critical"})'
        eval_time: 8m
        exp_samples: [&noLeader {labels: '{alertname="TidelockShardHasNoLeader"}', value: 1}]
      - {expr: *critical, eval_time: 10m, exp_samples: [*noLeader]}
      - {expr: *critical, eval_time: 2h, exp_samples: [*noLeader, {labels: '{alertname="TidelockClusterDown"}', value: 1}]}
      - {expr: *critical, eval_time: 2h8m, exp_samples: []}

  - name: so does that of a shard whose copies have all died, while other servers run
    interval: 1m
    input_series:
      - {series: 'up{job="tidelock", instance="s1"}', values: 1x4 0x60}
      - {series: 'up{job="tidelock", instance="s4"}', values: 1x65}
      - {series: 'tidelock_shard_leader{instance="s1", shard="1"}', values: 1x4 stale}
      - {series: 'tidelock_shard_leader{instance="s4", shard="2"}', values: 1x65}
    alert_rule_test:
      - alertname: TidelockShardHasNoLeader
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "The connectors of shard 1 wait. `tidelock status` says what for."}

  - name: a queue that nobody reads is reported
    interval: 1m
    input_series:
      - {series: 'up{job="tidelock", instance="s1"}', values: 1x30}
      - {series: 'tidelock_backlog_age_seconds{connector="q", buffer="b"}', values: 0+60x30}
    alert_rule_test:
      - alertname: TidelockBacklogIsOld
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, connector: q, buffer: b}
            exp_annotations: {summary: "An item in q/b has been ready to leave for over 15 minutes."}
