# Scrape /metrics on the admin port of every front-end, in a job named shoal.
# Give it the admin token as the password of basic_auth, or it gets no shoal_project_* series.
# Enclosures and servers may be in any other job.
# One front-end at a time exports shoal_status_* and shoal_project_*, so those rules take the max.
# Each code has an entry in docs/runbook.md.
groups:
  - name: shoal-efficiency
    rules:
      - record: shoal:requests:rate1m
        expr: sum(rate(shoal_nfs_request_seconds_count[1m])) + sum(rate(shoal_s3_request_seconds_count[1m]))
      - record: shoal:client_bytes:rate1m
        expr: sum(rate(shoal_nfs_client_bytes_total[1m])) + sum(rate(shoal_s3_client_bytes_total[1m]))
      - record: shoal:fabric_ops_per_request:ratio_rate1m
        expr: sum(rate(shoal_fabric_ops_total[1m])) / shoal:requests:rate1m
      - record: shoal:fabric_bytes_per_client_byte:ratio_rate1m
        expr: sum(rate(shoal_fabric_sent_bytes_total[1m]) + rate(shoal_fabric_received_bytes_total[1m])) / shoal:client_bytes:rate1m
      - record: shoal:cas_conflicts_per_swap:ratio_rate1m
        expr: sum(rate(shoal_cell_conflicts_total[1m])) / sum(rate(shoal_cell_swaps_total[1m]))

  - name: shoal-alerts
    rules:
      - alert: ShoalNotServing
        expr: absent(shoal_frontend_serving == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No front-end serves. Run shoal status."}
      - alert: ShoalUnavailable
        expr: max by (code) (shoal_status_problem{severity=~"unavailable|damaged"})
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some data cannot be reached: {{ $labels.code }}."}
      - alert: ShoalNoRedundancy
        expr: min(shoal_status_can_lose_drives) == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Losing one more drive could lose data."}
      - alert: ShoalFull
        expr: max(shoal_status_problem{code="SPACE_FULL"})
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Writes are refused for lack of space."}
      - alert: ShoalNeedsAttention
        expr: max by (code) (shoal_status_problem{severity=~"degraded|notice", code!~"DRIVE_DRAINING|SPACE_FULL|PROJECT_HOLDS_TOO_MUCH|REPLICA_BEHIND"})
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "shoal status reports {{ $labels.code }}."}
      - alert: ShoalProjectNearQuota
        expr: max by (project) (shoal_project_bytes / shoal_project_quota_bytes) >= 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.project }} uses {{ $value | humanizePercentage }} of its quota. Its writers are refused at 100%."}
      - alert: ShoalProjectHoldsTooMuch
        expr: max by (project) (sum without (holder) (shoal_project_held_bytes) / shoal_project_held_limit_bytes) >= 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.project }} holds {{ $value | humanizePercentage }} of the deleted data that it may. shoal status says how to free it."}
      - alert: ShoalReplicaBehind
        expr: max(shoal_status_problem{code="REPLICA_BEHIND"})
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A scheduled copy is more than a period late. shoal replicate list says why."}
      - alert: ShoalEnclosureSlow
        expr: max by (enclosure) (max_over_time(shoal_cluster_avoided_enclosure[10m]))
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.enclosure }} keeps being far slower than the others, and is avoided."}
      - alert: ShoalFrontendSlow
        expr: max_over_time(shoal_cluster_starved[10m]) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} hardly gets to run. Is its machine short of CPU or memory?"}
      - alert: ShoalFrontendDown
        expr: up{job="shoal"} == 0 or shoal_frontend_serving == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not serve. The others carry its load."}
      - alert: ShoalFrontendFlapping
        expr: increase(shoal_frontend_sessions_total[30m]) > 3
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps being evicted. Is it starved of CPU, or of network?"}
      - alert: ShoalNodeRestarting
        expr: changes(process_start_time_seconds[30m]) > 3 and on (job, instance) max_over_time(shoal_build_info[30m])
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps restarting. Its log says why."}
      - alert: ShoalRot
        expr: sum(increase(shoal_cell_rotten_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Pages failed their checksums, and were mended from other copies. A drive may be failing."}
