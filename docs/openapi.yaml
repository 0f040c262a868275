openapi: 3.0.3
info:
  title: Grove HTTP API
  version: "1"
  description: >
    Served by every replica of the collector. A replica answers about results only after it has applied
    everything that was committed when the request came; otherwise it answers 503, and another may be asked.
servers:
  - url: http://127.0.0.1:7400
    description: Under `grove up`. An installed replica serves HTTPS, on port 7401 by default.
security: [{}, {bearer: []}]
paths:
  /v1/results:
    get:
      summary: One page of results, in order of rounds
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/group_by"
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/time_zone"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/complete"
        - $ref: "#/components/parameters/top"
        - $ref: "#/components/parameters/by"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/hours"
        - $ref: "#/components/parameters/quantile"
        - $ref: "#/components/parameters/sensor"
        - $ref: "#/components/parameters/demand"
        - $ref: "#/components/parameters/meters"
        - $ref: "#/components/parameters/format"
        - name: limit
          in: query
          description: >
            A page ends with the round or window in which it reaches this many rows, or sooner if it has
            had to read very many results for them. Without it, the formats csv, jsonl and table give all
            pages in one answer.
          schema: {type: integer, minimum: 1, maximum: 100000, default: 10000}
      responses:
        "200":
          description: The page.
          headers:
            Grove-Hint:
              description: Only if a value of `tag` matches no series. It names the values that exist.
              schema: {type: string}
            Grove-Next-From:
              description: If more follows, repeat the request with this as `from`.
              schema: {type: integer}
            Grove-Next-To:
              description: If the range has an end, as with `last`, give this as `to` too.
              schema: {type: integer}
          content:
            application/json:
              schema:
                type: object
                required: [results, final_below, newest_round, newest_time, next_from, next_to]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/Row"}}
                  final_below: {type: integer, description: Every earlier round is final.}
                  newest_round:
                    type: integer
                    nullable: true
                    description: The last round with a reading, leaving out those of clocks that are far ahead.
                  newest_time: {type: string, format: date-time, nullable: true, description: When it starts.}
                  next_from: {type: integer, nullable: true, description: As Grove-Next-From.}
                  next_to: {type: integer, nullable: true, description: As Grove-Next-To.}
                  hint: {type: string, description: As Grove-Hint.}
            application/x-ndjson: {schema: {type: string}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/latest:
    get:
      summary: The newest final round that holds a reading, and the newest provisional one
      description: >
        Cheap enough to poll at any rate of rounds. The rows of the final round come first. For the 0.1 s in which
        the newest round is still arriving, a fuller one just before it stands in.
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/sensor"
        - $ref: "#/components/parameters/group_by"
        - $ref: "#/components/parameters/format"
      responses:
        "200": {$ref: "#/paths/~1v1~1results/get/responses/200"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      summary: A resumable stream of results, as server-sent events
      description: >
        An event `final` or `provisional` holds the rows of one round or window: a JSON array, or one
        `data` line a row for jsonl and csv. A csv stream opens with an event `header`. An event
        `hint` is as the header Grove-Hint. A `final` event's id
        is the round to resume from; the event `progress` moves it on, at least twice a second, when there is nothing
        to say. A round that stays open, or such a window once it has ended, is sent as `provisional`, and
        again when it gains readings. `end` closes a stream that has reached `to`, and `failure` one that cannot go on.
        Another replica may do better, unless the failure has the field `lasting`. While a stream follows, its events also have a field
        `position`. Resume from that in place of the id, and the stream tells of rows that a restore has changed.
        A replica that loses touch with the others
        closes its streams. With no `from`, `since` or `last`, the stream starts at the oldest round kept.
        If it follows with `complete=true` and without `status=final`, its rows come in events `complete`: each row once, as soon as it is
        complete. Such an event may hold several rounds, and the stream's ids are then any text.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/group_by"
        - $ref: "#/components/parameters/window"
        - $ref: "#/components/parameters/time_zone"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/complete"
        - $ref: "#/components/parameters/top"
        - $ref: "#/components/parameters/by"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/hours"
        - $ref: "#/components/parameters/quantile"
        - $ref: "#/components/parameters/sensor"
        - $ref: "#/components/parameters/demand"
        - $ref: "#/components/parameters/meters"
        - $ref: "#/components/parameters/format"
        - name: follow
          in: query
          description: >
            If false, the stream ends after the results that exist now, and provisional events have ids too.
            With `last` or `window=all` it opens with an event `to`, whose data is the `to` to resume with.
          schema: {type: boolean, default: true}
        - {name: Last-Event-ID, in: header, description: Replaces `from`., schema: {type: string}}
      responses:
        "200": {description: The stream., content: {text/event-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The same stream, resumed from an id that is too long for a header
      description: It takes the parameters of the GET.
      requestBody: {description: "The id, of up to 16 MiB. Replaces `from`.", content: {text/plain: {schema: {type: string}}}}
      responses:
        "200": {description: The stream., content: {text/event-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sums:
    get:
      summary: Final rounds as a compact binary stream, which dev/results.md describes
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - name: notices
          in: query
          description: If true, send only each advance of final_below.
          schema: {type: boolean, default: false}
        - name: legend
          in: query
          description: If true, answer with the metric, unit, group, min and resolution of each series.
          schema: {type: boolean, default: false}
      responses:
        "200": {description: The stream or its legend., content: {application/octet-stream: {}, application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}/missing:
    get:
      summary: The sensors in service that have no reading in a round
      parameters:
        - {name: round, in: path, required: true, schema: {type: integer}}
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
      responses:
        "200":
          description: In the order of the campus file.
          content:
            application/json:
              schema:
                type: object
                required: [round, status, missing]
                properties:
                  round: {type: integer}
                  status: {type: string, enum: [final, provisional]}
                  unnamed:
                    type: integer
                    description: Only if names were dropped, on a busy link or beside late senders. How many more sensors skipped.
                  missing:
                    type: array
                    items:
                      type: object
                      required: [sensor, segment, metric]
                      properties: {sensor: {type: string}, segment: {type: string}, metric: {type: string}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Health as this replica sees it, even while it cannot answer about results
      description: >
        A token that is limited by tags gets only `limited_to`, `unix_us`, and of `problems`, `campus`, `rounds` and `sensors` what
        concerns its own sensors.
      parameters:
        - name: map
          in: query
          description: If true, add `map`.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/silent:
    get:
      summary: The silent sensors
      parameters:
        - {name: search, in: query, description: Words of the sensor's or segment's name., schema: {type: string}}
        - {name: limit, in: query, description: All by default., schema: {type: integer}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
      responses:
        "200":
          description: Those that match.
          content:
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [count, silent]
                properties:
                  count: {type: integer, description: Whatever the limit.}
                  silent:
                    type: array
                    items:
                      type: object
                      required: [sensor, segment, metric, last_reading]
                      properties:
                        sensor: {type: string}
                        segment: {type: string}
                        metric: {type: string}
                        last_reading: {type: string, nullable: true, description: When it was saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/sensors:
    get:
      summary: Sensors with a recent value and its age
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
        - {name: search, in: query, description: Words of the sensor's or segment's name., schema: {type: string}}
        - {name: outliers, in: query, description: Only those that the status names., schema: {type: boolean}}
        - {name: limit, in: query, description: All by default., schema: {type: integer}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv, table], default: json}}
      responses:
        "200":
          description: Those that match, the farthest from their peers first.
          content:
            text/csv: {schema: {type: string}}
            text/plain: {schema: {type: string}}
            application/json:
              schema: {$ref: "#/components/schemas/Sensors"}
        default: {$ref: "#/components/responses/Error"}
  /v1/ages:
    get:
      summary: How recent each group's readings are
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/group_by"
      responses:
        "200":
          description: A row for each metric and group that has sensors.
          content:
            application/json:
              schema:
                type: object
                required: [ages]
                properties:
                  ages:
                    type: array
                    items:
                      type: object
                      required: [metric, group, sensors, silent, age_s]
                      properties:
                        metric: {type: string}
                        group: {type: object}
                        sensors: {type: integer}
                        silent: {type: integer}
                        unit: {type: string}
                        age_s: {type: integer, nullable: true, description: Since the last was saved.}
        default: {$ref: "#/components/responses/Error"}
  /v1/zone:
    get:
      summary: A time zone's offsets from UTC, by this replica's rules
      parameters:
        - $ref: "#/components/parameters/time_zone"
      responses:
        "200":
          description: Each offset from 1970 to 2199, in order.
          content:
            application/json:
              schema:
                type: object
                required: [offsets]
                properties:
                  offsets:
                    type: array
                    items:
                      type: object
                      required: [from_unix_s, offset_s]
                      properties:
                        from_unix_s: {type: integer}
                        offset_s: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/zones:
    get:
      summary: The time zones that some series have had, by their sensors' tag time_zone. It fails if a series had none in some rounds.
      parameters:
        - $ref: "#/components/parameters/metric"
        - $ref: "#/components/parameters/tag"
      responses:
        "200":
          description: The tag's values, in order.
          content:
            application/json:
              schema:
                type: object
                required: [zones]
                properties:
                  zones: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/edit-progress:
    post:
      summary: How far the gateways of some segments have followed the edits. `grove apply` asks this. It needs the API token.
      security: [{bearer: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [segments]
              properties:
                segments: {type: array, description: The segments' ids., items: {type: integer}}
      responses:
        "200":
          description: The gateways that are running in those segments, or that rounds wait for there.
          content:
            application/json:
              schema:
                type: object
                required: [gateways]
                properties:
                  gateways:
                    type: array
                    items:
                      type: object
                      required: [gateway, segments, running, campus_version, unseated]
                      properties:
                        gateway: {type: string}
                        segments: {type: array, items: {type: integer}}
                        running: {type: boolean, description: Whether the leader has just heard it through a relay.}
                        campus_version: {type: integer, description: The version that it uses. It is 0 until it has told this leader.}
                        unseated:
                          type: array
                          description: The sensors that it has yet to be granted under their present ids.
                          items:
                            type: object
                            required: [sensor, seated_as]
                            properties:
                              sensor: {type: integer}
                              seated_as: {type: integer, nullable: true, description: The earlier id under which this gateway counts its readings meanwhile.}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts:
    get:
      summary: The gateways' journals that a segment's rounds wait for, and their hosts. It needs the API token.
      security: [{bearer: []}]
      parameters:
        - {name: segment, in: query, description: A segment's id. The default is all., schema: {type: integer}}
      responses:
        "200":
          description: The journals.
          content:
            application/json:
              schema:
                type: object
                required: [journals]
                properties:
                  journals:
                    type: array
                    items:
                      type: object
                      required: [segment, gateway, hosts]
                      description: A gateway that has yet to be upgraded has no hosts.
                      properties:
                        segment: {type: integer}
                        gateway: {type: string}
                        hosts:
                          type: array
                          items:
                            type: object
                            required: [name, address, machine, member]
                            properties:
                              name: {type: string}
                              address: {type: string}
                              machine: {type: string, description: As its bundle names it. Empty if it runs from none.}
                              member: {type: boolean, description: False for a spare.}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: >-
        The report of a gateway's host, which it sends here while its relays are silent. Only the leader answers. It needs the
        API token, or a gateway's token for that segment.
      security: [{bearer: []}]
      parameters:
        - {name: segment, in: query, required: true, description: The id of one of the gateway's segments., schema: {type: integer}}
        - {name: protocol, in: query, required: true, description: The version of the gateway's protocol., schema: {type: integer}}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: "Its journal, the other hosts and the roster.", content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/campus:
    get:
      summary: The numbered campus, in its stored form. A gateway's token gets only its machine's slice.
      parameters:
        - name: unless_version
          in: query
          description: The answer is empty if the campus has this version, and the collector has never been restored.
          schema: {type: integer}
      responses:
        "200": {description: The campus., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Commit the next version of the numbered campus, as `grove apply` does
      security: [{bearer: []}]
      parameters:
        - name: lost_ids
          in: query
          description: After a restore, how many sensor ids the undone edits had. They stay reserved for gateways that have yet to report.
          schema: {type: integer, default: 0}
        - name: lost_round
          in: query
          description: After a restore, the round in which this very version had taken effect.
          schema: {type: integer}
        - name: dry_run
          in: query
          description: Commit nothing, and say which senders' rows the edit would have refused.
          schema: {type: boolean, default: false}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Committed, or tried.
          content:
            application/json:
              schema:
                type: object
                required: [version]
                properties:
                  version: {type: integer}
                  effective_round: {type: integer, description: Unless it is a dry run.}
                  unsent:
                    type: object
                    nullable: true
                    description: In a dry run, the sensors that get another metric before their sender has sent all its rows, and the earliest time that it lacks.
                    properties: {sensors: {type: array, items: {type: string}}, since: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/found:
    post:
      summary: Let empty replicas begin a log. Use `grove found`, which first checks that there has been none.
      security: [{bearer: []}]
      responses:
        "200":
          description: A log that the replicas already have is left alone.
          content:
            application/json:
              schema:
                type: object
                required: [term]
                properties:
                  term: {type: integer, description: This replica's term.}
        default: {$ref: "#/components/responses/Error"}
  /v1/replicas:
    post:
      summary: Change how many replicas vote, or which may lead. Use `grove apply --replicas`, which also writes their settings, or `grove lead`.
      security: [{bearer: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: A field that is left out stays as it is.
              properties:
                count: {type: integer, enum: [3, 4, 5]}
                never_lead: {type: array, items: {type: string}, description: Replicas' names. They replace the earlier list.}
      responses:
        "200":
          description: The wish is committed, and the leader goes on with it by itself. It is safe to send it again.
          content:
            application/json:
              schema:
                type: object
                required: [count, changing, waits_for]
                properties:
                  count: {type: integer, description: How many replicas vote now.}
                  changing: {type: boolean}
                  waits_for: {type: integer, nullable: true, description: The replica that the change waits for.}
        default: {$ref: "#/components/responses/Error"}
  /v1/lead:
    post:
      summary: Ask the leader to hand over to another replica. It answers 409 if that one is not ready within 5 s.
      security: [{bearer: []}]
      parameters:
        - {name: to, in: query, required: true, description: The replica's name., schema: {type: string}}
      responses:
        "200":
          description: That replica leads.
          content:
            application/json:
              schema:
                type: object
                required: [leader]
                properties:
                  leader: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/override:
    post:
      summary: Let this replica go on without a peer that it waits for, which may lose readings. Use `grove override --all`, which first checks that it is needed.
      security: [{bearer: []}]
      responses:
        "200":
          description: A replica that waits for nobody is left alone.
          content:
            application/json:
              schema:
                type: object
                required: [overridden]
                properties:
                  overridden: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/retire:
    post:
      summary: Stop waiting for sensors until they return, or give up on a gateway
      security: [{bearer: []}]
      parameters:
        - {name: dry_run, in: query, description: Change nothing., schema: {type: boolean, default: false}}
        - {name: listen, in: query, description: "A dry run listens for gateways, as a real one does. Otherwise it answers at once, and takes them for silent.", schema: {type: boolean, default: false}}
        - {name: unheard, in: query, description: "Only end the wait of a restore or an override for gateways that the log may not know of. The body is ignored.", schema: {type: boolean, default: false}}
        - {name: gateway, in: query, description: "Retire just the gateway with this id, which the status gives. The body is ignored.", schema: {type: string}}
        - {name: accept_loss, in: query, description: "Only give up the readings that a restored backup lacks and that gateways no longer have. The body is ignored.", schema: {type: boolean, default: false}}
        - {name: force, in: query, description: Retire a gateway that is in reach. Otherwise that is a 409., schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                sensors: {type: array, items: {type: string}}
                segments: {type: array, items: {type: string}}
                leases:
                  type: array
                  items: {type: integer}
                  description: The only gateways' leases to end, as a dry run lists them. That makes the request safe to repeat. Default is those that have the sensors now.
      responses:
        "200":
          description: Committed.
          content:
            application/json:
              schema:
                type: object
                required: [retired, gives_up]
                properties:
                  retired: {type: integer, description: How many were still expected.}
                  gives_up: {type: array, items: {type: string}, description: A sentence for each segment.}
                  leases: {type: array, items: {type: integer}, description: The gateways' leases that are meant.}
                  spared: {type: array, items: {type: string}, description: Segments in which a lease was left alone and none was ended.}
                  kept: {type: array, items: {type: string}, description: Segments whose gateway goes on from the one copy that is left.}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      summary: The tokens that are limited by tags
      security: [{bearer: []}]
      responses:
        "200":
          description: In order of name.
          content:
            application/json:
              schema:
                type: object
                required: [tokens, unknown_rounds]
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        tags: {type: object, additionalProperties: {type: array, items: {type: string}}}
                        suspended: {type: boolean}
                  unknown_rounds:
                    description: Grove cannot tell whose the sensors were in these, so tokens are refused them until somebody vouches.
                    type: array
                    items:
                      type: object
                      properties:
                        from: {type: integer}
                        to: {type: integer, nullable: true, description: The first round after them. Null until the tokens are resumed.}
                        since: {type: string, description: The time of from.}
                        until: {type: string, nullable: true, description: The time of to.}
                        cause: {type: string, enum: [restore, upgrade], description: Those of an upgrade concern only tokens with a tag outside group_by.}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Add or revoke such a token, resume those that a restore has suspended, or vouch for rounds of unknown owners. It is safe to repeat.
      security: [{bearer: []}]
      parameters:
        - {name: action, in: query, schema: {type: string, enum: [add, revoke, resume, vouch], default: add}}
        - {name: from, in: query, description: Vouch only from this round on., schema: {type: integer}}
        - {name: to, in: query, description: Vouch only for the rounds before this one., schema: {type: integer}}
        - {name: name, in: query, schema: {type: string, maxLength: 64}}
        - {name: sha256, in: query, description: "In hex, of the new token: `limited.` and then a random text.", schema: {type: string}}
        - $ref: "#/components/parameters/tag"
      responses:
        "200":
          description: Committed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  sensors: {type: integer, description: How many a new token reads.}
                  unknown_rounds: {type: array, items: {type: object}, description: "For a new token, as in the list of tokens."}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics, which monitoring.md lists
      responses:
        "200": {description: The text format., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/read:
    post:
      summary: Prometheus's remote read, as monitoring.md describes
      parameters:
        - {name: lookback, in: query, description: Prometheus's lookback., schema: {type: string, default: 5m}}
      requestBody:
        required: true
        description: A ReadRequest of up to 256 KiB, in Snappy's block format.
        content: {application/x-protobuf: {schema: {type: string, format: binary}}}
      responses:
        "200": {description: A ReadResponse of samples., content: {application/x-protobuf: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  # Prometheus's query API, as grafana.md describes. A POST may give the parameters as a form of up to 1 MiB.
  /api/v1/query:
    get: &query
      summary: The value of an expression at one time
      parameters:
        - $ref: "#/components/parameters/query"
        - {name: time, in: query, description: "Unix seconds or RFC 3339. Default is now.", schema: {type: string}}
        - $ref: "#/components/parameters/lookback_delta"
        - $ref: "#/components/parameters/timeout"
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *query
  /api/v1/query_range:
    get: &query_range
      summary: The values of an expression at up to 11,001 times
      parameters:
        - $ref: "#/components/parameters/query"
        - {name: start, in: query, required: true, description: "Unix seconds or RFC 3339.", schema: {type: string}}
        - {name: end, in: query, required: true, description: "Unix seconds or RFC 3339.", schema: {type: string}}
        - {name: step, in: query, required: true, description: "Seconds, or such as 5m.", schema: {type: string}}
        - $ref: "#/components/parameters/lookback_delta"
        - $ref: "#/components/parameters/timeout"
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *query_range
  /api/v1/series:
    get: &series
      summary: The labels of each series that matches and has a sample. It needs match[].
      parameters:
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/timeout"
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *series
  /api/v1/labels:
    get: &labels
      summary: The names of those series' labels
      parameters:
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/timeout"
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *labels
  /api/v1/label/{name}/values:
    get: &values
      summary: The values of one of those labels
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/match"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/timeout"
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *values
  /api/v1/metadata:
    get: &metadata
      summary: The type, help and unit of each name
      parameters:
        - {name: metric, in: query, description: "Only this name.", schema: {type: string}}
        - {name: limit, in: query, description: At most so many names., schema: {type: integer}}
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *metadata
  /api/v1/status/buildinfo:
    get: &buildinfo
      summary: The version of Prometheus whose language Grove has, and as the revision Grove's own
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *buildinfo
  /api/v1/rules:
    get: &rules
      summary: Always empty, since Grove runs no rules
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *rules
  /api/v1/query_exemplars:
    get: &exemplars
      summary: Always empty
      responses:
        default: {$ref: "#/components/responses/Prometheus"}
    post: *exemplars
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    query: {name: query, in: query, required: true, description: "In Prometheus's language.", schema: {type: string}}
    lookback_delta: {name: lookback_delta, in: query, description: "How old a sample may be for a selector without a range, in seconds or such as 5m.", schema: {type: string}}
    timeout: {name: timeout, in: query, description: "The query ends with 503 after this long.", schema: {type: string}}
    match: {name: "match[]", in: query, description: A selector. Repeat it for the series that match any., schema: {type: array, items: {type: string}}}
    start: {name: start, in: query, description: "Only series with a sample from this time on. Unix seconds or RFC 3339.", schema: {type: string}}
    end: {name: end, in: query, description: "Only series with a sample up to this time.", schema: {type: string}}
    from:
      name: from
      in: query
      description: The first round, or on a stream an event's id. Default is the oldest kept.
      schema: {oneOf: [{type: integer}, {type: string}]}
    to: {name: to, in: query, description: The round after the last., schema: {type: integer}}
    since:
      name: since
      in: query
      description: Only rounds that start at or after this time, in RFC 3339 or as a Unix time in seconds, milliseconds, microseconds or nanoseconds. With `time_zone` it needs no zone of its own. A number that could be a date, such as 20300131, is refused.
      schema: {type: string}
    until: {name: until, in: query, description: Only rounds that start before this time., schema: {type: string}}
    last:
      name: last
      in: query
      description: Only this long a span, which ends at the newest round, such as 90s, 15m, 1h or 7d.
      schema: {type: string}
    metric:
      name: metric
      in: query
      description: Only these metrics. Repeat it for each.
      schema: {type: array, items: {type: string}}
    tag:
      name: tag
      in: query
      description: NAME=VALUE. A series must have one of the values given for each name.
      schema: {type: array, items: {type: string}}
    group_by:
      name: group_by
      in: query
      description: Keep these tags, comma-separated, and add up over the others. Empty is the whole campus.
      allowEmptyValue: true
      schema: {type: string}
    window:
      name: window
      in: query
      description: >
        Add up rounds over windows of this length (10s, 1m, 1h, 1d, 1w, 1mo), which start at its multiples
        in the time zone, or over the whole range (`all`). Weeks start on Monday, and months are the calendar's.
      schema: {type: string}
    time_zone:
      name: time_zone
      in: query
      description: Of windows, of dates in `since` and `until`, and of the rows' times. A name or an offset. CSV then ends with a column of it.
      schema: {type: string, default: UTC}
    status:
      name: status
      in: query
      description: With `final`, provisional rows are left out, and `last` and `all` end at the newest final round. With an end of its own, `all` has no row until that end is final.
      schema: {type: string, enum: [any, final], default: any}
    complete:
      name: complete
      in: query
      description: Only rows to which no reading can still be added.
      schema: {type: boolean, default: false}
    top:
      name: top
      in: query
      description: Only so many rows of each metric and unit in each window, in order of rank. It makes `all` the default `window`.
      schema: {type: integer, minimum: 1}
    by:
      {name: by, in: query, description: What `top` ranks by., schema: {type: string, enum: [mean, variance, total, peak, integral, increase], default: mean}}
    order:
      {name: order, in: query, description: Which rows `top` keeps., schema: {type: string, enum: [highest, lowest], default: highest}}
    hours:
      name: hours
      in: query
      description: Only the rounds that start at times such as `mon-fri 08:00-18:00`, in a series' tag `time_zone`, or else in `time_zone`.
      schema: {type: string}
    quantile:
      {name: quantile, in: query, description: Name the band that holds it., schema: {type: number, minimum: 0, maximum: 1}}
    sensor:
      name: sensor
      in: query
      description: Only these sensors. It is an error if one shares its series with others.
      schema: {type: array, items: {type: string}}
    demand:
      name: demand
      in: query
      description: A length such as `15m`. `peak` is then the highest `total` of the intervals of that length. It needs a `window`.
      schema: {type: string}
    meters:
      name: meters
      in: query
      description: If false, rows have no `total`, `peak`, `integral`, `increase` or `coverage`, and are never refused for them.
      schema: {type: boolean, default: true}
    format:
      name: format
      in: query
      description: "`packed` is binary, as dev/results.md describes, and not for events."
      schema: {type: string, enum: [json, jsonl, csv, table, packed], default: json}
  responses:
    Prometheus:
      description: >
        As Prometheus 2.42 answers. 200 has `data`. 400 a wrong request, 401 and 403 as elsewhere, 422 a query that has no
        answer or is too large, 503 ask another replica.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties: {status: {enum: [success, error]}, data: {}, errorType: {type: string}, error: {type: string}}
    Error:
      description: >
        400 a wrong request, 401 a missing or wrong token, 403 a request from another site or beyond its token, 404 no such
        path, 409 not the next campus version, 410 rounds that retention has dropped, 503 ask another replica.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
  schemas:
    Sensors:
      type: object
      required: [count, sensors]
      properties:
        count: {type: integer, description: Whatever the limit.}
        sensors:
          type: array
          items:
            type: object
            required: [sensor, segment, metric, unit, group, value, peers_median, outlier_since]
            properties:
              sensor: {type: string}
              segment: {type: string}
              metric: {type: string}
              unit: {type: string}
              group: {type: object}
              value: {type: string, nullable: true, description: Its latest sample as an exact decimal.}
              round: {type: integer, nullable: true}
              time: {type: string, nullable: true, description: When that round starts.}
              age_s: {type: integer, nullable: true}
              peers_median: {type: string, nullable: true, description: Null with fewer than 3 recent samples.}
              outlier_since: {type: string, nullable: true, description: Null unless it is an outlier.}
    Row:
      type: object
      required: [round, status, metric, unit, group, count, expected, sum, sum_squares, mean, variance, sample_variance, complete]
      properties:
        round: {type: integer, description: The round or the first of the window.}
        end_round: {type: integer, description: Only in a window. The round after its last.}
        time: {type: string, format: date-time, description: Only in a window. When `round` starts.}
        status:
          type: string
          enum: [final, provisional]
          description: A window is provisional while some of its rounds are not final.
        metric: {type: string}
        unit: {type: string, description: The metric's unit when the readings were made.}
        group: {type: object, additionalProperties: {type: string}}
        count: {type: integer}
        expected: {type: integer, description: The count if every sensor then in service had reported.}
        sum: {type: string, description: An exact decimal in the metric's unit.}
        sum_squares: {type: string}
        mean: {type: number, nullable: true}
        variance: {type: number, nullable: true}
        sample_variance: {type: number, nullable: true}
        missing: {type: integer, description: Only in a window. How many of the expected readings it lacks.}
        complete: {type: boolean, description: No reading can still be added. A final row is complete.}
        min: {type: string, nullable: true, description: Only for a metric with `extremes`. An exact decimal.}
        max: {type: string, nullable: true}
        min_sensor: {type: string, nullable: true, description: The sensor that read `min`.}
        max_sensor: {type: string, nullable: true}
        bands:
          type: array
          nullable: true
          items: {type: integer}
          description: >
            Only for a metric with `bands`. The counts below the first edge, from each edge to below the next, and from
            the last on. Null for a window across an edit that kept no edge.
        band_edges: {type: array, nullable: true, items: {type: number}}
        quantile_from: {type: number, nullable: true, description: The lower edge of the band that holds `quantile`.}
        quantile_below: {type: number, nullable: true, description: Its upper edge.}
        total: {type: number, nullable: true, description: "For an additive metric: the mean of the rounds' sums, over those with a reading."}
        peak: {type: number, nullable: true, description: "The highest of those sums, or with `demand` the highest total of an interval."}
        integral: {type: number, nullable: true, description: "`sum` times a round's length in hours."}
        increase: {type: string, nullable: true, description: "For a counter: the sum of its meters' rises, as an exact decimal."}
        coverage:
          type: number
          nullable: true
          description: The share of the expected readings that came, or for a counter the share of its meters that had any.
    Names:
      type: object
      description: How many there are, and the first 100.
      required: [count, names]
      properties: {count: {type: integer}, names: {type: array, items: {type: string}}}
    Link:
      type: object
      required: [a, b, stated_mbps, mbps, state, load, limiting]
      properties:
        a: {type: string}
        b: {type: string}
        stated_mbps: {type: number}
        mbps: {type: number, description: What it carries now.}
        state: {type: string, enum: [up, slow, down]}
        load:
          type: number
          description: The measured share of `mbps` in use, in the busier direction.
        limiting: {type: boolean, description: It is one of the links that set the bound.}
    Status:
      type: object
      description: Only `ready`, `problems`, `replica` and `unix_us` are there until the replica knows the campus.
      required: [ready, problems, replica]
      properties:
        ready: {type: boolean, description: This replica leads and its plan reaches every relay.}
        problems: {type: array, items: {type: string}, description: A sentence for each thing that is wrong.}
        slow_parts:
          type: array
          description: Replicas and relays that are far slower than their peers.
          items:
            type: object
            required: [kind, name, cause, passed_over]
            properties:
              kind: {type: string, description: Such as replica or relay.}
              name: {type: string}
              cause: {type: string, description: "Such as disk, processor or network."}
              passed_over: {type: boolean}
        binding_leases:
          type: array
          description: The leases that gateways hold.
          items:
            type: object
            required: [segment, number]
            properties:
              segment: {type: string}
              number: {type: integer}
        gateway_copies:
          type: object
          description: The count and the first names of the segments whose gateway has `one` copy, and of those that have `lost` the other.
        gateway_troubles:
          type: array
          description: What gateways and senders report, such as refusals of the last 10 minutes. At most 100 of a kind.
          items:
            type: object
            required: [segment, kind, amount, problem, text]
            properties:
              segment: {type: string}
              kind: {type: string, example: "refused:wrong_unit"}
              amount: {type: integer}
              problem: {type: boolean, description: False for what a healthy campus may have too.}
              text: {type: string}
        unix_us: {type: integer, description: The time by the leader's clock.}
        doubted_leap_us: {type: integer, description: "Only while the replicas doubt a leap of their clocks: by how much `unix_us` may be ahead."}
        replica:
          type: object
          required: [number, role, leader, term, waiting, replicas]
          properties:
            number: {type: integer}
            role: {type: string, enum: [leader, follower, candidate, recovering]}
            leader: {type: integer, nullable: true}
            term: {type: integer}
            waiting: {type: string, nullable: true, description: Why it does not serve yet.}
            last_index: {type: integer, description: The last entry of its log.}
            commit_index: {type: integer}
            applied_index: {type: integer}
            longest_turns_us:
              type: array
              items: {type: integer}
              description: >-
                The longest turn of the replica's event loop in each of the last 20 seconds, the present one first.
                The replica takes no readings and sends no answers to relays during a turn.
            release: {type: string}
            disk:
              type: object
              properties:
                used_bytes: {type: integer}
                free_bytes: {type: integer}
                growth_bytes_per_day: {type: integer, nullable: true, description: Measured over the last hour.}
                levels_off: {type: boolean, description: Retention will end that growth before the disk is full.}
                full_in_s: {type: integer, nullable: true, description: Null if no end is in sight.}
                full_at: {type: string, format: date-time, nullable: true}
            replicas:
              type: array
              items:
                type: object
                required: [number, connected]
                properties:
                  number: {type: integer}
                  connected: {type: boolean}
                  lag_s: {type: number, description: How far it is behind the leader.}
                  votes: {type: boolean, description: False for a replica that has yet to join, or has just left.}
                  never_leads: {type: boolean, description: Whether `grove lead --never` keeps it from leading.}
                  release: {type: string, description: As last heard.}
                  url: {type: string, description: Of another replica that this one has heard from.}
        campus:
          type: object
          properties:
            name: {type: string}
            version: {type: integer}
            group_by: {type: array, items: {type: string}}
            metrics:
              type: array
              items:
                type: object
                properties:
                  name: {type: string}
                  unit: {type: string}
                  kind: {type: string, enum: [additive, counter]}
                  per_sensor: {type: boolean}
                  band_edges: {type: array, items: {type: number}}
            series: {type: integer}
            origin_unix_us: {type: integer, description: When round 0 starts.}
            round_us: {type: integer}
            grace_s: {type: number}
        rounds:
          type: object
          properties:
            first_kept: {type: integer}
            final_below: {type: integer}
            highest: {type: integer, description: The round after the last that is final or has a reading.}
            per_s: {type: number, description: The recent rate of final rounds with readings.}
            arriving_per_s: {type: number, description: The same with provisional rounds.}
            filling_per_s: {type: number, nullable: true, description: The rate that would fill the links.}
            bound_per_s: {type: number, nullable: true, description: For the stated links. Null until known.}
            planned_per_s: {type: number, description: For the links as they are.}
            stalled_s: {type: integer, description: How much longer final rounds have stood still than is usual.}
            why_not_final: {type: string, description: A sentence about the round `final_below`.}
            waiting_for: {$ref: "#/components/schemas/Names"}
            absent:
              type: array
              description: The segments whose source has stopped while rounds wait for it, the oldest first.
              items:
                type: object
                properties:
                  segment: {type: string}
                  gateway: {type: boolean, description: Its lease is binding.}
                  sensors: {type: integer}
                  since: {type: string}
                  first_open_round: {type: integer}
                  retiring: {type: string, description: What `grove retire` would give up.}
            away:
              type: array
              description: The same by site, which is the tag `site` or `building`, or else the segment.
              items:
                type: object
                properties:
                  site: {type: string}
                  since: {type: string}
                  segments: {type: integer, description: Those that are absent.}
                  all_segments: {type: integer}
                  sensors: {type: integer}
                  cut_off: {type: boolean, description: No path leads from some of it to the collector.}
        plan:
          type: object
          properties:
            epoch: {type: integer}
            epochs_started: {type: integer, description: By this replica.}
            restarts: {type: integer, description: Those of them in which every relay dropped what it held.}
            surveying: {type: boolean, description: The leader is finding out which relays it can reach.}
            planning: {type: boolean, description: The leader is working on a better plan.}
            tree_shares: {type: array, items: {type: number}}
        relays:
          type: object
          properties:
            total: {type: integer}
            failed: {$ref: "#/components/schemas/Names"}
            releases:
              type: array
              description: The relays that the leader reaches, by release. The map gives each one's `release`.
              items:
                type: object
                required: [release, count, names]
                properties:
                  release: {type: string}
                  count: {type: integer}
                  names: {type: array, items: {type: string}, description: The first 100.}
            failovers:
              type: array
              description: The segments of the first 100 failed relays.
              items:
                type: object
                properties: {segment: {type: string}, from: {type: string}, to: {type: string, nullable: true}}
            detours:
              type: array
              description: For those relays, the segments whose readings passed them and now go another way.
              items:
                type: object
                properties: {around: {type: string}, segments: {$ref: "#/components/schemas/Names"}}
        links:
          type: object
          properties:
            total: {type: integer}
            down: {type: integer}
            slow: {type: integer}
            full: {type: integer, description: Those that are at least 90% used.}
            highest_load: {type: number, description: Of any link or segment.}
            busiest_segment:
              type: object
              nullable: true
              properties: {name: {type: string}, mbps: {type: number}, load: {type: number}}
            troubled: {type: array, items: {$ref: "#/components/schemas/Link"}, description: The first 100.}
            limiting: {type: array, items: {$ref: "#/components/schemas/Link"}, description: The first 100.}
            busiest: {type: array, items: {$ref: "#/components/schemas/Link"}, description: The first 5.}
        sensors:
          type: object
          properties:
            total: {type: integer}
            expected: {type: integer}
            age_s: {type: integer, nullable: true, description: Since the last reading was saved.}
            silent: {$ref: "#/components/schemas/Names"}
            without_reading: {type: integer, description: "Those that have never had a reading, and are not yet silent."}
            outliers:
              $ref: "#/components/schemas/Sensors"
              description: The first 100 that have been far from their peers for minutes, without round, time and age.
            uneven:
              type: object
              description: Series whose sensors report at very different rates. The cure is `hold_s`.
              properties:
                count: {type: integer}
                series:
                  type: array
                  description: The first 100.
                  items:
                    type: object
                    properties:
                      metric: {type: string}
                      group: {type: object}
                      shortest_gap_s: {type: integer}
                      longest_gap_s: {type: integer}
        map:
          type: object
          description: Nodes are named by their place in `nodes`, where 0 is the collector.
          properties:
            nodes:
              type: array
              items:
                type: object
                properties:
                  name: {type: string}
                  state: {type: string, enum: [up, failed, retired]}
                  release: {type: string, nullable: true, description: Of a relay that the leader reaches.}
                  sensors: {type: integer, description: Of the segments that list it first.}
                  silent: {type: integer}
                  tags: {type: object, description: Of the first such segment.}
            links: {type: array, items: {$ref: "#/components/schemas/Link"}}
            trees:
              type: array
              items:
                type: object
                properties:
                  share: {type: number}
                  parent: {type: array, items: {type: integer, nullable: true}, description: By node.}
            homes:
              type: array
              description: By segment, the node that it now sends to.
              items: {type: integer, nullable: true}
            record_bits:
              type: array
              description: By link, the mean coded size of a record when its load was last reported, or 0.
              items: {type: number}
            reading_bits:
              type: array
              description: By segment, the same for a reading, skipped ones too.
              items: {type: number}
