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
      - alert: GroveReplicaBehind
        expr: grove_replica_lag_seconds > 30
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Replica {{ $labels.replica }} is {{ $value | humanizeDuration }} behind the leader."}
      - alert: GroveSlowPart
        # A gateway's host with a slow disk raises GroveGatewayTrouble.
        expr: grove_slow_part == 1 and on (instance) grove_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} {{ $labels.name }} is far slower than its peers. Check its {{ $labels.cause }}."
      - alert: GroveDiskFull
        expr: grove_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full."}
      - alert: GroveDiskFilling
        expr: grove_disk_full_in_seconds < 7 * 86400 unless grove_disk_full == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanizeDuration }}."}
      - alert: GroveBackupFailing
        expr: grove_backup_failing == 1
        # The unit tries again after 30 minutes.
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The daily backup of {{ $labels.instance }} fails or is overdue. `grove status` says why."}
      - alert: GroveRoundsStuck
        expr: grove_absent_seconds > 60 and on (instance) grove_leader == 1
        # Sources need a moment to deliver after the replicas' disks were full.
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Rounds have waited {{ $value | humanizeDuration }} for the source of {{ $labels.segment }}."
          description: >-
            Bring it back, which loses nothing. Only if it is gone for good, run
            `grove retire --segment {{ $labels.segment }}`, which gives up
            {{ if eq $labels.source "gateway" }}the readings that its gateway has acknowledged and not
            delivered{{ else }}its unsent readings, none of which was acknowledged{{ end }}.
      - alert: GroveFinalityStalled
        expr: grove_stalled_seconds > 120 and grove_leader == 1 unless on (instance) grove_absent_seconds > 120
        labels: {severity: critical}
        annotations:
          summary: "The next final round is {{ $value | humanizeDuration }} overdue. `grove status` says what it waits for."
      - alert: GroveFinalityStalled
        # A site that is away explains why final rounds stand still, but must hide no other gateway's stall.
        expr: grove_unsealed_seconds > 120 and on (instance) grove_leader == 1 and on (instance) grove_absent_seconds > 120
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The gateway of {{ $labels.segment }} is {{ $value | humanizeDuration }} overdue in sealing rounds."
      - alert: GroveClocksInDoubt
        expr: grove_clock_doubt_seconds > 0 and grove_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The clocks have leapt ahead. If they are wrong, set them within {{ $value | humanizeDuration }}."
      - alert: GroveNoReadings
        expr: grove_campus_silent == 1 and grove_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No sensor reports any more.}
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
        # Headers alone can fill much of a thin link, and rounds share them as the rate rises.
        expr: >-
          grove_link_load_max_ratio > 0.8 and grove_leader == 1
          unless grove_arriving_rounds_per_second < grove_filling_rounds_per_second / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            The busiest link is {{ $value | humanizePercentage }} used.{{ with query
            "grove_filling_rounds_per_second and grove_leader == 1" }} About {{ . | first | value | printf "%.0f" }}
            rounds/s would fill the links.{{ end }}
      - alert: GroveSensorsSilent
        expr: grove_sensors_silent / grove_sensors > 0.05 and grove_leader == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 5% of the sensors are silent.}
      - alert: GroveBuildingSilent
        # One building in sixty is far below 5%. If all are silent, GroveNoReadings says so once.
        expr: grove_site_silent == 1 and on (instance) grove_leader == 1 unless on (instance) grove_campus_silent == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No sensor of {{ $labels.tag }} {{ $labels.value }} reports any more."}
      - alert: GroveReadingsRefused
        expr: grove_source_trouble{level="problem", kind=~"refused:.*"} > 0 and on (instance) grove_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The source of {{ $labels.segment }} had {{ $value }} {{ $labels.kind }} in 10 minutes."}
      - alert: GroveGatewayTrouble
        expr: grove_source_trouble{level="problem", kind!~"refused:.*"} and on (instance) grove_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The gateway of {{ $labels.segment }} reports {{ $labels.kind }}. `grove status` says more."}
  # An example to adapt: the limit, the metric's name and the tags are the campus's own.
  # They read scraped series. Those of remote read have no job, and would fire each a second time.
  - name: grove-rooms
    rules:
      - alert: GroveFloorTooWarm
        expr: >-
          max without (instance) (grove_mean{job!="", metric="temperature"}) > 26
          and on (metric) grove_metric_info{job!="", unit=~"degC|°C|C"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ range $name, $text := $labels }}{{ if match "^tag_" $name }}{{ reReplaceAll "^tag_" "" $name }}
            {{ $text }}, {{ end }}{{ end }}mean {{ $value | printf "%.1f" }} °C: too warm for 10 minutes.
      - alert: GroveFloorOutOfRange
        # Bands do not say which of them are good, so this goes by the unit. Temperature and humidity are good between
        # the first and the last edge, and pollutants below the last. A mean would hide single rooms.
        expr: >-
          max without (instance) (
            sum without (from, below) (
              (grove_band_readings{job!="", from="-Inf"} or grove_band_readings{job!="", below="+Inf"})
              and ignoring (from, below) grove_band_readings{job!="", from!="-Inf", below!="+Inf"}
              and on (metric) (
                grove_metric_info{job!="", unit=~"(?i)(deg(rees)?|°)?[ _]?([CFK]|cel|celsius|fahrenheit)|[℃℉]|% ?RH|RH ?%?"}
                or grove_metric_info{job!="", unit=~"%|percent", metric=~"(?i).*humid.*|rh"})
              or grove_band_readings{job!="", below="+Inf"}
              and on (metric) grove_metric_info{job!="", unit=~"pp[mb]|[uµμ]g/m[3³]"})
            / grove_readings{job!=""}) > 0.2
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ range $name, $text := $labels }}{{ if match "^tag_" $name }}{{ reReplaceAll "^tag_" "" $name }}
            {{ $text }}, {{ end }}{{ end }}{{ $labels.metric }}: {{ $value | humanizePercentage }} of the readings are out of range.
      - alert: GroveVarianceJumped
        # The deviation is three times that of the hours before. Sensors that all agreed are no yardstick.
        expr: >-
          max without (instance) (grove_variance{job!=""})
          / (max without (instance) (avg_over_time(grove_variance{job!=""}[3h] offset 30m)) > 0) > 9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ range $name, $text := $labels }}{{ if match "^tag_" $name }}{{ reReplaceAll "^tag_" "" $name }}
            {{ $text }}, {{ end }}{{ end }}{{ $labels.metric }}: the variance is {{ $value | printf "%.0f" }} times its usual.
