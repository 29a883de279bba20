# promtool test rules rules_test.yaml
rule_files: [rules.yaml]
tests:
  # A problem stays one alert while the front-end that reports it changes.
  - interval: 1m
    input_series:
      - series: shoal_frontend_serving{instance="fe0"}
        values: 1x20 0x5
      - series: shoal_status_problem{instance="fe0", code="SERVER_DOWN", severity="degraded"}
        values: 1x9 stale
      - series: shoal_status_problem{instance="fe1", code="SERVER_DOWN", severity="degraded"}
        values: _x10 1x10
    alert_rule_test:
      - {eval_time: 14m, alertname: ShoalNeedsAttention}
      - eval_time: 16m
        alertname: ShoalNeedsAttention
        exp_alerts:
          - exp_labels: {severity: ticket, code: SERVER_DOWN}
            exp_annotations: {summary: "shoal status reports SERVER_DOWN."}
      - {eval_time: 20m, alertname: ShoalNotServing}
      - eval_time: 23m
        alertname: ShoalNotServing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No front-end serves. Run shoal status."}
  # A loop of crashes raises an alert although most scrapes succeed. An upgrade's restart does not.
  - interval: 1m
    input_series:
      - series: process_start_time_seconds{job="shoal", instance="fe0"}
        values: 0+60x10
      - series: process_start_time_seconds{job="shoal", instance="fe1"}
        values: 0x4 300x5
      - series: process_start_time_seconds{job="shoal-enclosures", instance="enc0"}
        values: 0+60x10
      - series: process_start_time_seconds{job="other", instance="not-shoal"}
        values: 0+60x10
      - series: shoal_build_info{job="shoal", instance="fe0"}
        values: 1x10
      - series: shoal_build_info{job="shoal", instance="fe1"}
        values: 1x10
      - series: shoal_build_info{job="shoal-enclosures", instance="enc0"}
        values: 1x8 stale
    alert_rule_test:
      - eval_time: 10m
        alertname: ShoalNodeRestarting
        exp_alerts:
          - exp_labels: {severity: ticket, job: shoal, instance: fe0}
            exp_annotations: {summary: "fe0 keeps restarting. Its log says why."}
          - exp_labels: {severity: ticket, job: shoal-enclosures, instance: enc0}
            exp_annotations: {summary: "enc0 keeps restarting. Its log says why."}
  # Neither the trash nor the snapshots of /a reach its limit alone. /c has no limits.
  - interval: 1m
    input_series:
      - {series: 'shoal_project_bytes{project="/a"}', values: 10x10}
      - {series: 'shoal_project_quota_bytes{project="/a"}', values: 100x10}
      - {series: 'shoal_project_held_bytes{project="/a", holder="trash"}', values: 50x10}
      - {series: 'shoal_project_held_bytes{project="/a", holder="snapshots"}', values: 45x10}
      - {series: 'shoal_project_held_limit_bytes{project="/a"}', values: 100x10}
      - {series: 'shoal_project_bytes{project="/b"}', values: 92x10}
      - {series: 'shoal_project_quota_bytes{project="/b"}', values: 100x10}
      - {series: 'shoal_project_bytes{project="/c"}', values: 500x10}
      - {series: 'shoal_project_held_bytes{project="/c", holder="trash"}', values: 500x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: ShoalProjectHoldsTooMuch
        exp_alerts:
          - exp_labels: {severity: ticket, project: /a}
            exp_annotations: {summary: "/a holds 95% of the deleted data that it may. shoal status says how to free it."}
      - eval_time: 10m
        alertname: ShoalProjectNearQuota
        exp_alerts:
          - exp_labels: {severity: ticket, project: /b}
            exp_annotations: {summary: "/b uses 92% of its quota. Its writers are refused at 100%."}
  # A late copy raises its own alert, and no other.
  - interval: 1m
    input_series:
      - series: shoal_status_problem{instance="fe0", code="REPLICA_BEHIND", severity="notice"}
        values: 1x20
    alert_rule_test:
      - {eval_time: 4m, alertname: ShoalReplicaBehind}
      - {eval_time: 20m, alertname: ShoalNeedsAttention}
      - eval_time: 6m
        alertname: ShoalReplicaBehind
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A scheduled copy is more than a period late. shoal replicate list says why."}
