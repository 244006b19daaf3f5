# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy mesh raises nothing
    interval: 10m
    input_series:
      - {series: 'blindmesh_ready{instance="a"}', values: 1x200}
      - {series: 'blindmesh_archives_live{instance="a"}', values: 5x200}
      - {series: 'blindmesh_archive_live{instance="a", archive="b"}', values: 1x200}
      - {series: 'blindmesh_archive_behind_objects{instance="a", archive="b"}', values: 0x200}
      - {series: 'blindmesh_station_overdue{instance="a", station="g"}', values: 0x200}
      - {series: 'blindmesh_archive_full_in_seconds{instance="a", archive="b"}', values: 9000000x200}
      - {series: 'blindmesh_members_unaware_of_removal{instance="a"}', values: 0x200}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30h, exp_samples: []}

  - name: an archive is dark only if no observer hears it
    interval: 1m
    input_series:
      - {series: 'blindmesh_archive_live{instance="a", archive="c"}', values: 0x30}
      - {series: 'blindmesh_archive_live{instance="b", archive="c"}', values: 0x30}
      - {series: 'blindmesh_archive_live{instance="a", archive="d"}', values: 0x30}
      - {series: 'blindmesh_archive_live{instance="b", archive="d"}', values: 1x30}
    alert_rule_test:
      - alertname: BlindmeshArchiveDark
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, archive: c}
            exp_annotations: {summary: "c is dark, or no longer counts."}

  - name: one observer is enough to raise the alarm
    interval: 1m
    input_series:
      - {series: 'blindmesh_alert{instance="a", code="below_three"}', values: 1x5}
    alert_rule_test:
      - alertname: BlindmeshBelowThreeCopies
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Some objects have fewer than three live copies. Run `blindmesh status`.}

  - name: silence is not taken for health
    alert_rule_test:
      - alertname: BlindmeshNobodyWatching
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No scraped node is up and caught up, so the other rules are blind."}

  - name: a station is overdue unless some observer lets it rest
    interval: 1m
    input_series:
      - {series: 'blindmesh_station_overdue{instance="a", station="weir"}', values: 1x10}
      - {series: 'blindmesh_station_overdue{instance="a", station="ford"}', values: 1x10}
      - {series: 'blindmesh_station_overdue{instance="b", station="ford"}', values: 0x10}
    alert_rule_test:
      - alertname: BlindmeshStationOverdue
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, station: weir}
            exp_annotations: {summary: weir has sent no data for longer than is expected of it.}
