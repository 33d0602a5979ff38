# Everyone has version 1. After 50 minutes, the unit and one of two gateways hear of version 2.
rule_files: [rules.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'driftcast_coverage_version{instance="unit", class="list"}', values: 1x49 2x30}
      - {series: 'driftcast_coverage_sample{instance="unit", class="list", group="passers"}', values: 50x80}
      - {series: 'driftcast_coverage_current{instance="unit", class="list", group="passers"}', values: 50x49 0x19 10x10}
      - {series: 'driftcast_coverage_version{instance="live", class="list"}', values: 1x49 2x19 stale}
      - {series: 'driftcast_coverage_sample{instance="live", class="list", group="guests"}', values: 300x69 stale}
      - {series: 'driftcast_coverage_current{instance="live", class="list", group="guests"}', values: 300x49 200x19 stale}
      - {series: 'driftcast_coverage_rejected{instance="live", class="list", group="guests"}', values: 0x49 100x19 stale}
      - {series: 'driftcast_coverage_version{instance="cut-off", class="list"}', values: 1x80}
      - {series: 'driftcast_coverage_sample{instance="cut-off", class="list", group="guests"}', values: 100x80}
      - {series: 'driftcast_coverage_current{instance="cut-off", class="list", group="guests"}', values: 100x80}
      - {series: 'driftcast_coverage_overdue{instance="live", class="list"}', values: 3x59 100x9 stale}
    promql_expr_test:
      - expr: class_group:driftcast_coverage:ratio + 0
        eval_time: 45m
        exp_samples:
          - {labels: '{class="list", group="guests"}', value: 1}
          - {labels: '{class="list", group="passers"}', value: 1}
      - expr: class_group:driftcast_coverage:ratio + 0
        eval_time: 60m
        exp_samples:
          - {labels: '{class="list", group="guests"}', value: 0.5}
          - {labels: '{class="list", group="passers"}', value: 0}
      - expr: class_group:driftcast_coverage:ratio + 0
        eval_time: 75m
        exp_samples:
          - {labels: '{class="list", group="guests"}', value: 0}
          - {labels: '{class="list", group="passers"}', value: 0.2}
    alert_rule_test:
      - {alertname: FleetRejectsRelease, eval_time: 45m, exp_alerts: []}
      - {alertname: FleetRejectsRelease, eval_time: 60m, exp_alerts: [exp_labels: {class: list, group: guests}]}
      - {alertname: RevocationStoppedSpreading, eval_time: 55m, exp_alerts: []}
      - {alertname: RevocationStoppedSpreading, eval_time: 68m, exp_alerts: [exp_labels: {class: list}]}
