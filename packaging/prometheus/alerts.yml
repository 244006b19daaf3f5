# Alert rules for blindmesh. Scrape /metrics from two or more archives (`run --http`), as the job "blindmesh".
# Each one counts the whole mesh, so the rules fire once however many are scraped.
# `blindmesh status` says what to do about each, and docs/OPERATIONS.md lists them.
groups:
  - name: blindmesh
    rules:
      - alert: BlindmeshBelowThreeCopies
        # The node already allows new objects 30 seconds to reach three.
        expr: max(blindmesh_alert{code="below_three"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Some objects have fewer than three live copies. Run `blindmesh status`.

      - alert: BlindmeshFewerThanThreeArchives
        expr: max(blindmesh_archives_live) < 3
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Fewer than three archives are live, so nothing new can be replicated.

      - alert: BlindmeshNobodyWatching
        expr: absent(blindmesh_ready == 1)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: No scraped node is up and caught up, so the other rules are blind.

      - alert: BlindmeshArchiveDark
        expr: max by (archive) (blindmesh_archive_live) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.archive }} is dark, or no longer counts."

      - alert: BlindmeshArchiveFallingBehind
        expr: min by (archive) (blindmesh_archive_behind_objects) > 0 and max by (archive) (blindmesh_archive_live) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.archive }} has not held everything for six hours."

      - alert: BlindmeshStationOverdue
        # So a station that `expect` has put to rest on any of the scraped nodes is left alone.
        expr: min by (station) (blindmesh_station_overdue) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.station }} has sent no data for longer than is expected of it."

      - alert: BlindmeshUpgradeFailed
        expr: max by (station, state) (blindmesh_station_upgrade{state=~"went_back|refused"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.station }} has not taken a release. `blindmesh upgrade --status` says why."

      - alert: BlindmeshArchiveFilling
        expr: min by (archive) (blindmesh_archive_full_in_seconds) < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.archive }} will be full within 30 days."

      - alert: BlindmeshRemovalUnseen
        expr: min(blindmesh_members_unaware_of_removal) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: A day after a removal, some members have not seen it. The dashboard names them.

      - alert: BlindmeshNodeAlert
        expr: blindmesh_alert{code!~"below_three|holders_dark|no_data"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}. Run `blindmesh status` there."
