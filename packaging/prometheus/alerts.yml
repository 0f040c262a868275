# Prometheus alerts for Grove. docs/monitoring.md says what each means and what to do.
# They expect one job named grove that scrapes every replica. Facts about the campus come from the leader.
groups:
  - name: grove
    rules:
      - alert: GroveNoLeader
        expr: (max(grove_leader) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No replica leads. Nothing is being saved.}
      - alert: GroveReplicaDown
        expr: up{job="grove"} == 0 or grove_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or has not caught up."}
      - alert: GroveDiskFull
        expr: grove_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full."}
      - alert: GroveRoundsStuck
        expr: grove_open_rounds > 0 and changes(grove_final_below[2m]) == 0 and grove_leader == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: Rounds have readings but do not become final.}
      - alert: GroveNoReadings
        expr: grove_rounds_per_second == 0 and grove_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: No round with readings has become final lately.}
      - alert: GroveRelaysFailed
        expr: grove_relays_failed > 0 and grove_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} relays have no path to the collector."}
      - alert: GroveLinksImpaired
        expr: grove_links_down + grove_links_slow > 0 and grove_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} links are down or slower than stated."}
      - alert: GroveNearCapacity
        expr: grove_planned_rounds_per_second * grove_round_period_seconds < 1.25 and grove_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: The network has less than a fifth of its capacity to spare.}
      - alert: GroveSensorsSilent
        expr: grove_sensors_silent / grove_sensors > 0.05 and grove_leader == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 5% of the sensors are silent.}
