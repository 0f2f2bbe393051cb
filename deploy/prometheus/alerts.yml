groups:
  - name: gridtwin
    rules:
      - alert: GridtwinNoNewVersion
        expr: >-
          (sum(increase(gridtwin_version_stage_seconds_count[20s])) or vector(0)) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "No version is being published; every screen is stale."

      - alert: GridtwinSlowVersions
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(gridtwin_api_update_age_seconds_bucket[1m]))) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Versions reach subscribers more than 0.5 s after their as-of time; compare the stages in gridtwin_version_stage_seconds."

      - alert: GridtwinNodeDown
        expr: >-
          up{job="gridtwin"} == 0 or gridtwin_node_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."

      - alert: GridtwinNodeRestarting
        expr: >-
          changes(process_start_time_seconds{job="gridtwin"}[10m]) > 3
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting; read its log."

      - alert: GridtwinWorkerFlapping
        expr: >-
          sum(increase(gridtwin_abandoned_attempts_total[5m])) > 10
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "Attempts keep being abandoned because of a failing or overloaded worker."

      - alert: GridtwinShardWithoutRedundancy
        expr: >-
          gridtwin_log_storing_peers{shard!=""} < 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has fewer than two storing peers; one more failure stops its shard."

      - alert: GridtwinNoSpare
        expr: >-
          gridtwin_member_has_spare == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No running spare could replace {{ $labels.instance }}; start the stopped hosts, or add one."

      - alert: GridtwinCentresNotInStep
        expr: >-
          gridtwin_centre_synchronized == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not in step with the other centre ({{ $labels.subject }}); run gridtwin centre status."

      - alert: GridtwinMembersShareDomain
        expr: >-
          gridtwin_member_shares_domain == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} shares its failure domain with another member; the loss of either domain stops its group."

      - alert: GridtwinShardCannotAcknowledge
        expr: >-
          gridtwin_log_storing_peers{shard!=""} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no storing peer and acknowledges nothing."

      - alert: GridtwinReplicaLagging
        expr: >-
          gridtwin_log_missing_entries > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not catching up with its peers."

      - alert: GridtwinSlowAcknowledgements
        expr: >-
          histogram_quantile(0.99, sum by (le, instance) (rate(gridtwin_log_acknowledgement_seconds_bucket{kind="live"}[1m]))) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs over 100 ms to sync readings on two disks."

      - alert: GridtwinReadingsRefused
        expr: >-
          sum(rate(gridtwin_ingest_refused_batches_total[1m])) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Log nodes are telling gateways to retry; the cause label says why."

      - alert: GridtwinDiskFilling
        expr: >-
          gridtwin_log_disk_state >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of disk space."

      - alert: GridtwinDiskFullWithinAWeek
        expr: >-
          gridtwin_log_days_until_full < 7
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will refuse readings within a week at the last hour's rate."

      - alert: GridtwinArchiveFailing
        expr: >-
          gridtwin_log_archive_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot move segments to the archive; `gridtwin log status` has the cause."

      - alert: GridtwinDiskRefusingReadings
        expr: >-
          gridtwin_log_disk_state >= 3
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses live readings for lack of disk space."

      - alert: GridtwinDiskFailing
        expr: >-
          increase(gridtwin_log_write_failures_total[10m]) > 0 or gridtwin_log_damaged_segments > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed writes or damaged segments; replace its disk."

      - alert: GridtwinClockWrong
        expr: >-
          abs(gridtwin_clock_error_seconds) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the cluster clock."

      - alert: GridtwinClockDisputed
        expr: >-
          gridtwin_ingest_clock_disputed > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Most gateways of {{ $labels.instance }} contradict the cluster clock, and are refused."

      - alert: GridtwinEventLoopBlocked
        expr: >-
          histogram_quantile(0.9, rate(gridtwin_event_loop_delay_seconds_bucket{role=~"log|sequencer|api"}[2m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU."

      - alert: GridtwinMemoryHigh
        expr: >-
          process_resident_memory_bytes{job="gridtwin"} > 2 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 2 GiB."

      - alert: GridtwinTelemetryLost
        expr: >-
          max(gridtwin_telemetry_lost) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Most areas have lost their telemetry."

      - alert: GridtwinVoltagesUnknown
        expr: >-
          sum(gridtwin_estimate_values{quantity="voltage", label="unknown"})
          > 0.2 * sum(gridtwin_estimate_values{quantity="voltage"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 20% of the voltages are unknown; `gridtwin model check` shows those that no sensor determines."

      - alert: GridtwinEstimateNotConverging
        expr: >-
          sum(gridtwin_estimate_unconverged_areas) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The solve does not converge in {{ $value }} areas, which suggests an error in the model."

      - alert: GridtwinAlarmsStale
        expr: >-
          min(gridtwin_alarm_age_seconds) > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No API node evaluates alarms, so operators may miss some."

      - alert: GridtwinSharedDiskWithoutBackup
        expr: >-
          gridtwin_log_shared_device == 1 and on (instance) gridtwin_last_backup_age_seconds > 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replicas share {{ $labels.mount_point }}, and no backup is under a day old; losing that disk loses the data."

      - alert: GridtwinMoveUnfinished
        expr: max(gridtwin_ingest_moving_areas) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Areas are stored on two shards, and need both; run `gridtwin shards balance` or `shards cancel`."

      - alert: GridtwinBackupsStopped
        expr: >-
          min(gridtwin_last_backup_age_seconds) > 86400 < +Inf
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has been backed up before, but not in the last day; read the log of the backup command."
