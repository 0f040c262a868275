# For `promtool test rules`. The leader is healthy for 10 minutes, then in trouble, and gone after 30.
rule_files: [../../../packaging/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="grove", instance="a"}', values: 1x29 0x10}
      - {series: 'grove_leader{instance="a"}', values: 1x29 stale}
      - {series: 'grove_disk_full{instance="a"}', values: 0x9 1x19 stale}
      - {series: 'grove_absent_seconds{instance="a", segment="bus1", source="gateway"}', values: _x10 60+60x19}
      - {series: 'grove_stalled_seconds{instance="a"}', values: 0x9 35+60x19}
      - {series: 'grove_relays_failed{instance="a"}', values: 0x9 1x19}
      - {series: 'grove_links_down{instance="a"}', values: 0x29}
      - {series: 'grove_links_slow{instance="a"}', values: 0x9 1x19}
      - {series: 'grove_link_load_max_ratio{instance="a"}', values: 0.79x9 0.9x19}
      - {series: 'grove_filling_rounds_per_second{instance="a"}', values: 52x29}
      - {series: 'grove_sensors{instance="a"}', values: 100x29}
      - {series: 'grove_sensors_silent{instance="a"}', values: 5x9 6x14 100x4}
      - {series: 'grove_campus_silent{instance="a"}', values: 0x24 1x4}
      - series: 'grove_source_trouble{instance="a", segment="bus1", kind="refused:stale", level="problem"}'
        values: _x10 3x19 stale
      - series: 'grove_source_trouble{instance="a", segment="bus1", kind="refused:duplicate", level="notice"}'
        values: 7x29 stale
      - series: 'grove_source_trouble{instance="a", segment="bus1", kind="broker_drops", level="problem"}'
        values: _x10 1x19 stale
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
          - {labels: '{alertname="GroveReadingsRefused"}', value: 1}
          - {labels: '{alertname="GroveGatewayTrouble"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="GroveNoLeader"}', value: 1}
          - {labels: '{alertname="GroveReplicaDown"}', value: 1}
    alert_rule_test:
      - alertname: GroveRoundsStuck
        eval_time: 19m
        exp_alerts:
          - exp_labels: {instance: a, segment: bus1, source: gateway, severity: critical}
            exp_annotations:
              summary: Rounds have waited 10m 0s for the source of bus1.
              description: >-
                Bring it back, which loses nothing. Only if it is gone for good, run `grove retire --segment bus1`,
                which gives up the readings that its gateway has acknowledged and not delivered.
      - alertname: GroveNearCapacity
        eval_time: 19m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The busiest link is 90% used. About 52 rounds/s would fill the links.}

  - name: a slow part is named once, by the leader, and so is a replica that stays behind
    interval: 1m
    input_series:
      - {series: 'grove_leader{instance="a"}', values: 1x9}
      - {series: 'grove_leader{instance="b"}', values: 0x9}
      - {series: 'grove_slow_part{instance="a", kind="relay", name="core0", cause="network"}', values: 1x9}
      - {series: 'grove_slow_part{instance="b", kind="relay", name="core0", cause="network"}', values: 1x9}
      - {series: 'grove_replica_lag_seconds{instance="a", replica="2"}', values: 0.4 90 0.4x7}
      - {series: 'grove_replica_lag_seconds{instance="a", replica="3"}', values: 0+30x9}
    alert_rule_test:
      - alertname: GroveSlowPart
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, kind: relay, name: core0, cause: network, severity: warning}
            exp_annotations: {summary: The relay core0 is far slower than its peers. Check its network.}
      - alertname: GroveReplicaBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, replica: "3", severity: warning}
            exp_annotations: {summary: Replica 3 is 2m 0s behind the leader.}

  - name: rounds of 15 minutes, each open until the next, raise nothing
    interval: 1m
    input_series:
      - {series: 'grove_leader{instance="a"}', values: 1x44}
      - {series: 'grove_open_rounds{instance="a"}', values: 1x44}
      - {series: 'grove_stalled_seconds{instance="a"}', values: 0x44}
      - {series: 'grove_final_below{instance="a"}', values: 0x14 1x14 2x14}
      - {series: 'grove_rounds_per_second{instance="a"}', values: 0x44}
      - {series: 'grove_sensors{instance="a"}', values: 100x44}
      - {series: 'grove_sensors_silent{instance="a"}', values: 0x44}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 14m, exp_samples: []}
      - {expr: ALERTS, eval_time: 44m, exp_samples: []}

  - name: final rounds stand still with every source present, and a follower's disk fills
    interval: 1m
    input_series:
      - {series: 'grove_leader{instance="a"}', values: 1x44}
      - {series: 'grove_stalled_seconds{instance="a"}', values: 0x4 60+60x39}
      - {series: 'grove_disk_full_in_seconds{instance="a"}', values: 86400x10 864000x33}
      - {series: 'grove_disk_full_in_seconds{instance="b"}', values: 172800x44}
    alert_rule_test:
      - {alertname: GroveFinalityStalled, eval_time: 6m, exp_alerts: []}
      - alertname: GroveFinalityStalled
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: The next final round is 3m 0s overdue. `grove status` says what it waits for.
      - alertname: GroveDiskFilling
        eval_time: 31m
        exp_alerts:
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: The disk of b will be full in 2d 0h 0m 0s.}

  - name: a site that is away for days hides no other gateway's stall, and then the clocks leap
    interval: 1m
    input_series:
      - {series: 'grove_leader{instance="a"}', values: 1x30}
      - {series: 'grove_absent_seconds{instance="a", segment="bus1", source="gateway"}', values: 259200+60x30}
      - {series: 'grove_stalled_seconds{instance="a"}', values: 259200+60x30}
      - {series: 'grove_unsealed_seconds{instance="a", segment="bus2"}', values: _x10 60+60x10 stale}
      - {series: 'grove_clock_doubt_seconds{instance="a"}', values: 0x24 600-60x5}
    alert_rule_test:
      - {alertname: GroveFinalityStalled, eval_time: 11m, exp_alerts: []}
      - alertname: GroveFinalityStalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: {instance: a, segment: bus2, severity: critical}
            exp_annotations: {summary: The gateway of bus2 is 10m 0s overdue in sealing rounds.}
      - {alertname: GroveClocksInDoubt, eval_time: 24m, exp_alerts: []}
      - alertname: GroveClocksInDoubt
        eval_time: 27m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The clocks have leapt ahead. If they are wrong, set them within 8m 0s."}

  - name: floor 2 stays warm while a replica is lost, and floor 1 is warm only for a moment
    interval: 1m
    input_series:
      - {series: 'grove_metric_info{job="grove", metric="temperature", unit="degC"}', values: 1x20}
      - {series: 'grove_mean{job="grove", instance="a", metric="temperature", tag_floor="1"}', values: 22x5 30x3 22x11}
      - {series: 'grove_mean{job="grove", instance="a", metric="temperature", tag_floor="2"}', values: 27x5 stale}
      - {series: 'grove_mean{job="grove", instance="b", metric="temperature", tag_floor="2"}', values: 27x20}
      - {series: 'grove_mean{job="grove", instance="b", metric="humidity", tag_floor="2"}', values: 50x20}
    alert_rule_test:
      - {alertname: GroveFloorTooWarm, eval_time: 9m, exp_alerts: []}
      - alertname: GroveFloorTooWarm
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: grove, metric: temperature, tag_floor: "2", severity: warning}
            exp_annotations: {summary: "floor 2, mean 27.0 °C: too warm for 10 minutes."}

  - name: 70 degF is not too warm
    interval: 1m
    input_series:
      - {series: 'grove_metric_info{job="grove", metric="temperature", unit="degF"}', values: 1x20}
      - {series: 'grove_mean{job="grove", instance="a", metric="temperature", tag_floor="1"}', values: 70x20}
    alert_rule_test:
      - {alertname: GroveFloorTooWarm, eval_time: 20m, exp_alerts: []}

  - name: floor 1 has cold and hot rooms, floor 2 for a moment, and only floor 3 has stale air
    interval: 1m
    input_series:
      - {series: 'grove_metric_info{job="g", metric="t", unit="degC"}', values: 1x40}
      - {series: 'grove_metric_info{job="g", metric="co2", unit="ppm"}', values: 1x40}
      - {series: 'grove_metric_info{job="g", metric="light", unit="lx"}', values: 1x40}
      - {series: 'grove_readings{job="g", instance="a", metric="light", tag_floor="1"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="light", tag_floor="1", from="500", below="+Inf"}', values: 20x40}
      - {series: 'grove_readings{job="g", instance="a", metric="co2", tag_floor="2"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="co2", tag_floor="2", from="-Inf", below="800"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="co2", tag_floor="2", from="800", below="1400"}', values: 0x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="co2", tag_floor="2", from="1400", below="+Inf"}', values: 0x40}
      - {series: 'grove_readings{job="g", instance="a", metric="co2", tag_floor="3"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="co2", tag_floor="3", from="1400", below="+Inf"}', values: 10x40}
      - {series: 'grove_readings{job="g", instance="a", metric="t", tag_floor="1"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="t", tag_floor="1", from="-Inf", below="20"}', values: 2x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="t", tag_floor="1", from="20", below="24"}', values: 15x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="t", tag_floor="1", from="24", below="+Inf"}', values: 3x40}
      - {series: 'grove_readings{job="g", instance="a", metric="t", tag_floor="2"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="t", tag_floor="2", from="20", below="24"}', values: 0x9 20x30}
      - {series: 'grove_band_readings{job="g", instance="a", metric="t", tag_floor="2", from="24", below="+Inf"}', values: 20x9 0x30}
      - {series: 'grove_readings{job="g", instance="a", metric="co2", tag_floor="1"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="co2", tag_floor="1", from="-Inf", below="900"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="co2", tag_floor="1", from="900", below="+Inf"}', values: 0x40}
    alert_rule_test:
      - {alertname: GroveFloorOutOfRange, eval_time: 29m, exp_alerts: []}
      - alertname: GroveFloorOutOfRange
        eval_time: 31m
        exp_alerts:
          - exp_labels: {job: g, metric: t, tag_floor: "1", severity: warning}
            exp_annotations: {summary: "floor 1, t: 25% of the readings are out of range."}
          - exp_labels: {job: g, metric: co2, tag_floor: "3", severity: warning}
            exp_annotations: {summary: "floor 3, co2: 50% of the readings are out of range."}

  - name: a humidity in per cent is out of range, and an open valve is not
    interval: 1m
    input_series:
      - {series: 'grove_metric_info{job="g", metric="humidity", unit="%"}', values: 1x40}
      - {series: 'grove_readings{job="g", instance="a", metric="humidity", tag_floor="1"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="humidity", tag_floor="1", from="30", below="60"}', values: 10x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="humidity", tag_floor="1", from="60", below="+Inf"}', values: 10x40}
      - {series: 'grove_metric_info{job="g", metric="valve", unit="%"}', values: 1x40}
      - {series: 'grove_readings{job="g", instance="a", metric="valve", tag_floor="1"}', values: 20x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="valve", tag_floor="1", from="30", below="60"}', values: 10x40}
      - {series: 'grove_band_readings{job="g", instance="a", metric="valve", tag_floor="1", from="60", below="+Inf"}', values: 10x40}
    alert_rule_test:
      - alertname: GroveFloorOutOfRange
        eval_time: 31m
        exp_alerts:
          - exp_labels: {job: g, metric: humidity, tag_floor: "1", severity: warning}
            exp_annotations: {summary: "floor 1, humidity: 50% of the readings are out of range."}

  - name: the variance of floor 1 jumps, and that of floor 2 was always high
    interval: 1m
    input_series:
      - {series: 'grove_variance{job="g", instance="a", metric="t", tag_floor="1"}', values: 0.5x99 8x20}
      - {series: 'grove_variance{job="g", instance="a", metric="t", tag_floor="2"}', values: 8x120}
    alert_rule_test:
      - {alertname: GroveVarianceJumped, eval_time: 105m, exp_alerts: []}
      - alertname: GroveVarianceJumped
        eval_time: 115m
        exp_alerts:
          - exp_labels: {job: g, metric: t, tag_floor: "1", severity: warning}
            exp_annotations: {summary: "floor 1, t: the variance is 16 times its usual."}
