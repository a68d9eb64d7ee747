# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover that heals is quiet, and one that does not is loud
    interval: 30s
    input_series:
      - {series: 'weir_log_in_sync{log="stream-0",role="primary"}', values: 1 0 1 1 1 1 1}
      - {series: 'weir_log_in_sync{log="stream-0",role="spare"}', values: 0x6}
      - {series: 'weir_log_in_sync{log="stream-1",role="primary"}', values: 1 0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirLogHasOneCopy
        exp_alerts:
          - exp_labels: {severity: critical, log: stream-1}
            exp_annotations: {summary: stream-1 would not survive another crash}

  - name: a rebuild of etcd that finishes is quiet, and one that waits is loud
    interval: 15s
    input_series:
      - {series: 'weir_etcd_rebuilding{instance="a1"}', values: 0 1 0x6 1x8}
      - {series: 'weir_etcd_rebuilding{instance="a2"}', values: 0x16}
    alert_rule_test:
      - {eval_time: 90s, alertname: WeirEtcdRebuildIsWaiting, exp_alerts: []}
      - {eval_time: 135s, alertname: WeirEtcdRebuildIsWaiting, exp_alerts: []}
      - eval_time: 4m
        alertname: WeirEtcdRebuildIsWaiting
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "etcd has lost writes, and no log can fail over until it has been rebuilt"}

  - name: a stall and a dead etcd member are loud once they last
    interval: 30s
    input_series:
      - {series: 'weir_problems{instance="a1"}', values: 0 1 1 1 1 1 1}
      - {series: 'weir_problems{instance="a2"}', values: 0 0 0 0 0 0 1}
      - {series: 'weir_risks{instance="b1"}', values: 1x6}
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirWorkStalled
        exp_alerts:
          - exp_labels: {severity: critical, instance: a1}
            exp_annotations: {summary: Work is held up at a1; weir status names the cause}
      - eval_time: 3m
        alertname: WeirNextFailureUnsafe
        exp_alerts:
          - exp_labels: {severity: warning, instance: b1}
            exp_annotations: {summary: b1 finds that one more failure is not safe; weir status says why}

  - name: a disk that stays hung is loud, and one that stalls for a moment is not
    interval: 30s
    input_series:
      - {series: 'weir_disk_slow{instance="a1"}', values: 0 0 0 0 1}
      - {series: 'weir_disk_slow{instance="a2"}', values: 0 0 1 1 1}
    alert_rule_test:
      - eval_time: 2m
        alertname: WeirDiskFailing
        exp_alerts:
          - exp_labels: {severity: critical, instance: a2}
            exp_annotations: {summary: The disk of a2 hangs or crawls}

  - name: a broker that stays slow is named, and so is a wrong clock
    interval: 30s
    input_series:
      - {series: 'weir_broker_slow{instance="a1"}', values: 0 0 0 0 1}
      - {series: 'weir_broker_slow{instance="a2"}', values: 0 1 1 1 1}
      - {series: 'weir_clock_error_seconds{instance="a1"}', values: 30 30 30 30 30}
      - {series: 'weir_clock_error_seconds{instance="a2"}', values: 0.2 0.2 0.2 0.2 0.2}
    alert_rule_test:
      - eval_time: 2m
        alertname: WeirBrokerSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a2}
            exp_annotations: {summary: "a2 is far slower than the other brokers, and has given up roles; weir status says why"}
      - eval_time: 2m
        alertname: WeirClockWrong
        exp_alerts:
          - exp_labels: {severity: warning, instance: a1}
            exp_annotations: {summary: The clock of a1 is 30s from those of the other brokers}

  - name: the first session to expire is noticed
    interval: 1m
    input_series:
      - {series: 'weir_notices_total{instance="a1",what="session_expired"}', values: 0 0 1 1}
      - {series: 'weir_notices_total{instance="a1",what="took_over"}', values: 0 0 1 1}
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirSessionsEnded
        exp_alerts:
          - exp_labels: {severity: warning, instance: a1, what: session_expired}
            exp_annotations: {summary: Sessions on a1 were ended with session_expired}

  - name: a tenant that was shed for a moment is noticed
    interval: 1m
    input_series:
      - {series: 'weir_tenants_shed{instance="a1"}', values: 0 1 0 0}
      - {series: 'weir_tenants_shed{instance="a2"}', values: 0 0 0 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: WeirTenantShed
        exp_alerts:
          - exp_labels: {severity: critical, instance: a1}
            exp_annotations: {summary: a1 has refused or disconnected a tenant that took too much}

  - name: an absent session is a warning at half of the room, and urgent before it is ended
    interval: 1m
    input_series:
      - {series: 'weir_retention_used_ratio{instance="a1"}', values: 0.3 0.4 0.5 0.6 0.7 0.8}
      - {series: 'weir_retention_used_ratio{instance="b1"}', values: 0.1x5}
      - {series: 'weir_sessions_at_risk{instance="b1"}', values: 0 0 1 1 1 1}
      - {series: 'weir_tenant_lag_seconds{instance="b1", tenant="acme"}', values: 60+60x5}
      - {series: 'weir_tenant_lag_seconds{instance="a1", tenant="rival"}', values: 1x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: WeirTenantHoldsEvents, exp_alerts: []}
      - eval_time: 2m
        alertname: WeirTenantHoldsEvents
        exp_alerts:
          - exp_labels: {severity: warning, tenant: acme}
            exp_annotations: {summary: "The disks are filling, and the session that is furthest behind belongs to acme; weir status names it"}
      - {eval_time: 1m, alertname: WeirRetentionFilling, exp_alerts: []}
      - eval_time: 3m
        alertname: WeirRetentionFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: a1}
            exp_annotations: {summary: a1 has used 60% of its room for events}
      - {eval_time: 4m, alertname: WeirSessionsAtRisk, exp_alerts: []}
      - eval_time: 5m
        alertname: WeirSessionsAtRisk
        exp_alerts:
          - exp_labels: {severity: critical, instance: b1}
            exp_annotations: {summary: "Sessions on b1 hold back a stream that is nearly out of room; start their subscribers, or use weir session delete"}

  - name: two slow changes in a hundred are too many
    interval: 1m
    input_series:
      - {series: 'weir_change_seconds_bucket{le="0.049152"}', values: 0+98x10}
      - {series: 'weir_change_seconds_bucket{le="0.065536"}', values: 0+100x10}
      - {series: 'weir_change_seconds_bucket{le="+Inf"}', values: 0+100x10}
    alert_rule_test:
      - eval_time: 9m
        alertname: WeirChangesSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: One change in a hundred takes over 50 ms}

  - name: a feed may change hands, but not stay silent or alone
    interval: 1m
    input_series:
      - {series: 'weir_feed_idle_seconds{instance="a1"}', values: 0 2 62 122 182}
      - {series: 'weir_feeds_without_standby{instance="a1"}', values: 1 0 1 1 1}
      - {series: 'weir_notices_total{instance="a1",what="keep_cut_short"}', values: 0 0 0 1 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: WeirFeedSilent, exp_alerts: []}
      - {eval_time: 3m, alertname: WeirFeedHasNoStandby, exp_alerts: []}
      - eval_time: 2m
        alertname: WeirFeedSilent
        exp_alerts:
          - exp_labels: {severity: critical, instance: a1}
            exp_annotations: {summary: A feed on a1 has saved no event for a minute; weir publisher list names it}
      - eval_time: 4m
        alertname: WeirFeedHasNoStandby
        exp_alerts:
          - exp_labels: {severity: warning, instance: a1}
            exp_annotations: {summary: A feed on a1 has no standby; weir publisher list names it}
      - eval_time: 4m
        alertname: WeirKeepCutShort
        exp_alerts:
          - exp_labels: {severity: warning, instance: a1, what: keep_cut_short}
            exp_annotations: {summary: "a1 lacks the room to keep events for as long as `keep` asks"}
