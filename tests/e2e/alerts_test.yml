# For `promtool test rules`. The leader is healthy for 10 minutes, then in trouble, and gone after 30.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="grove", instance="a"}', values: 1x29 0x10}
      - {series: 'grove_leader{instance="a"}', values: 1x29 stale}
      - {series: 'grove_disk_full{instance="a"}', values: 0x9 1x19 stale}
      - {series: 'grove_open_rounds{instance="a"}', values: 1x29}
      - {series: 'grove_final_below{instance="a"}', values: 0+2400x9 24000x19}
      - {series: 'grove_rounds_per_second{instance="a"}', values: 40x9 0x19}
      - {series: 'grove_relays_failed{instance="a"}', values: 0x9 1x19}
      - {series: 'grove_links_down{instance="a"}', values: 0x29}
      - {series: 'grove_links_slow{instance="a"}', values: 0x9 1x19}
      - {series: 'grove_planned_rounds_per_second{instance="a"}', values: 51x9 49x19}
      - {series: 'grove_round_period_seconds{instance="a"}', values: 0.025x29}
      - {series: 'grove_sensors{instance="a"}', values: 100x29}
      - {series: 'grove_sensors_silent{instance="a"}', values: 5x9 6x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="GroveDiskFull"}', value: 1}
          - {labels: '{alertname="GroveRoundsStuck"}', value: 1}
          - {labels: '{alertname="GroveNoReadings"}', value: 1}
          - {labels: '{alertname="GroveRelaysFailed"}', value: 1}
          - {labels: '{alertname="GroveLinksImpaired"}', value: 1}
          - {labels: '{alertname="GroveNearCapacity"}', value: 1}
          - {labels: '{alertname="GroveSensorsSilent"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="GroveNoLeader"}', value: 1}
          - {labels: '{alertname="GroveReplicaDown"}', value: 1}
