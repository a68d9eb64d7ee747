# Example alerts for brokers scraped under the job name "weir". docs/monitoring.md says what to do about each.
groups:
  - name: weir
    rules:
      - alert: WeirBrokerDown
        expr: up{job="weir"} == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: WeirLogHasOneCopy
        expr: min by (log) (weir_log_in_sync{role!="spare"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.log }} would not survive another crash"}

      - alert: WeirBrokerNotReady
        expr: weir_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is running, but not serving in full"}

      - alert: WeirEtcdRebuildIsWaiting
        expr: max(weir_etcd_rebuilding) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "etcd has lost writes, and no log can fail over until it has been rebuilt"}

      - alert: WeirWorkStalled
        expr: weir_problems > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Work is held up at {{ $labels.instance }}; weir status names the cause"}

      - alert: WeirNextFailureUnsafe
        expr: weir_risks > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} finds that one more failure is not safe; weir status says why"}

      - alert: WeirCertificateExpiring
        expr: weir_certificate_validity_seconds < 14 * 86400
        labels: {severity: critical}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"}

      - alert: WeirDiskNearlyFull
        expr: weir_disk_nearly_full == 1
        labels: {severity: critical}
        annotations: {summary: "Streams on {{ $labels.instance }} refuse events for lack of disk; weir status names the sessions that fill it"}

      - alert: WeirDiskFailing
        expr: weir_disk_slow == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} hangs or crawls"}

      - alert: WeirBrokerSlow
        expr: weir_broker_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is far slower than the other brokers, and has given up roles; weir status says why"}

      - alert: WeirClockWrong
        expr: weir_clock_error_seconds >= 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from those of the other brokers"}

      - alert: WeirRetentionFilling
        expr: weir_retention_used_ratio >= 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its room for events"}

      - alert: WeirSessionsAtRisk
        expr: weir_sessions_at_risk > 0 and on () max(weir_retention_used_ratio) >= 0.8
        labels: {severity: critical}
        annotations: {summary: "Sessions on {{ $labels.instance }} hold back a stream that is nearly out of room; start their subscribers, or use weir session delete"}

      - alert: WeirSessionsEnded
        expr: increase(weir_notices_total{what=~"data_lost|session_expired|stored_filter_invalid"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Sessions on {{ $labels.instance }} were ended with {{ $labels.what }}"}

      - alert: WeirSessionLagging
        expr: weir_session_lag_seconds > 120
        labels: {severity: warning}
        annotations: {summary: "A session on {{ $labels.instance }} is over two minutes behind"}

      - alert: WeirTenantHoldsEvents
        expr: topk(1, max by (tenant) (weir_tenant_lag_seconds) > 0) and on () max(weir_sessions_at_risk) > 0
        labels: {severity: warning}
        annotations: {summary: "The disks are filling, and the session that is furthest behind belongs to {{ $labels.tenant }}; weir status names it"}

      - alert: WeirMemoryNearLimit
        expr: weir_memory_used_bytes / weir_memory_limit_bytes > 0.75
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will soon have to shed a tenant to keep within its memory"}

      - alert: WeirTenantShed
        expr: max_over_time(weir_tenants_shed[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has refused or disconnected a tenant that took too much"}

      - alert: WeirSessionQuarantined
        expr: max_over_time(weir_sessions_quarantined[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} keeps out a session that brought brokers down"}

      - alert: WeirChangesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(weir_change_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One change in a hundred takes over 50 ms"}

      - alert: WeirDiskSlow
        expr: histogram_quantile(0.99, rate(weir_flush_seconds_bucket[2m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "One flush in a hundred on {{ $labels.instance }} takes over 25 ms"}

      - alert: WeirLoopSaturated
        expr: rate(weir_loop_busy_seconds_total[2m]) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has little room left for a burst or a failover"}

      - alert: WeirFeedSilent
        expr: weir_feed_idle_seconds > 60
        labels: {severity: critical}
        annotations: {summary: "A feed on {{ $labels.instance }} has saved no event for a minute; weir publisher list names it"}

      - alert: WeirFeedHasNoStandby
        expr: weir_feeds_without_standby > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A feed on {{ $labels.instance }} has no standby; weir publisher list names it"}

      - alert: WeirKeepCutShort
        expr: increase(weir_notices_total{what="keep_cut_short"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks the room to keep events for as long as `keep` asks"}
