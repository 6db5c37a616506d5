openapi: 3.0.3
info:
  title: Waybill
  version: 4.1.0
  description: |
    A sharded, replicated store for shipment tracking events. Every storage node accepts every
    request. docs/api.md explains the semantics and the limits.

    `x-required-role` is the least role of an operation's API key. `read` includes `metrics`,
    `write` includes `read` and `ingest`, and `admin` includes all.
    A cluster without TLS needs no key until it has one.

    `HEAD` works wherever `GET` does, and `OPTIONS` on `/healthz` and `/readyz`.
    A scalar member of a JSON request body may be sent as a query
    parameter instead. An unknown parameter or member is a 400.
servers:
  - url: "{scheme}://{address}"
    variables:
      scheme: {default: http, enum: [http, https]}
      address: {default: "127.0.0.1:7400", description: The HTTP address of any node.}
security:
  - apiKey: []
tags:
  - {name: events, description: Write and read events.}
  - {name: cluster, description: Inspect the cluster.}
  - {name: operations, description: Change the topology and the settings.}
  - {name: repair, description: "Verify replicas, and manage the quarantine."}
  - {name: keys, description: Manage API keys.}
  - {name: monitoring, description: "Probes, metrics and the operator page."}

paths:
  /v1/events:
    post:
      operationId: ingestEvents
      tags: [events]
      summary: Save a batch of events
      description: Equal events are one event, so any part of a batch may be sent again.
      x-required-role: ingest
      parameters: &batchParameters
        - $ref: "#/components/parameters/timezone"
        - name: on_invalid
          in: query
          description: "`fail` saves nothing if an event is invalid. `report` saves the valid ones."
          schema: {type: string, enum: [fail, report], default: fail}
        - name: decimal_comma
          in: query
          description: States the decimal mark of CSV, which is the comma if true and the point if false.
          schema: {type: boolean}
        - name: backslash_escapes
          in: query
          description: States whether CSV has the backslash escapes and null markers of a database dump.
          schema: {type: boolean}
        - name: check_ids
          in: query
          description: Refuses ids that are padded, or that a spreadsheet has rounded or decorated.
          schema: {type: boolean, default: true}
        - name: Idempotency-Key
          in: header
          description: For at least a minute, a repeat with the same key and body gets the counts of the first attempt.
          schema: {type: string}
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [identity, gzip, zstd]}}
      requestBody: &batchBody
        required: true
        content:
          application/x-ndjson:
            schema: {type: string, description: One InputEvent on each line.}
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/InputEvent"
                - {type: array, items: {$ref: "#/components/schemas/InputEvent"}}
          text/csv:
            schema: {type: string, description: A header row of field names. See docs/input.md.}
      responses: &batchResponses
        "200":
          description: Every valid event is synced on two replicas and committed.
          content:
            application/json:
              schema:
                type: object
                required: [inserted, duplicates, token]
                properties:
                  inserted: {$ref: "#/components/schemas/Count"}
                  duplicates: {$ref: "#/components/schemas/Count"}
                  erased: {type: integer, description: The duplicates that an erasure covers. Absent if 0.}
                  uncertain_duplicates: {$ref: "#/components/schemas/UncertainDuplicates"}
                  token: {$ref: "#/components/schemas/Token"}
                  rejected: {$ref: "#/components/schemas/RejectedEvents"}
        "503":
          description: Some events were not confirmed. Without `unsaved`, none was.
          headers:
            Retry-After: {$ref: "#/components/headers/Retry-After"}
          content:
            application/json:
              schema:
                type: object
                required: [error]
                properties:
                  error: {$ref: "#/components/schemas/Error"}
                  unsaved:
                    description: The zero-based indexes of those events. The other members cover the rest.
                    type: array
                    items: {$ref: "#/components/schemas/Count"}
                  inserted: {$ref: "#/components/schemas/Count"}
                  duplicates: {$ref: "#/components/schemas/Count"}
                  erased: {type: integer, description: The duplicates that an erasure covers. Absent if 0.}
                  uncertain_duplicates: {$ref: "#/components/schemas/UncertainDuplicates"}
                  token: {$ref: "#/components/schemas/Token"}
                  rejected: {$ref: "#/components/schemas/RejectedEvents"}
        default: {$ref: "#/components/responses/Error"}

  /v1/events/retract:
    post:
      operationId: retractEvents
      tags: [events]
      summary: Erase exactly these events for good, also if they arrive later
      description: "`inserted` counts the new retractions, and `duplicates` the repeated ones."
      x-required-role: admin
      parameters: *batchParameters
      requestBody: *batchBody
      responses: *batchResponses

  /v1/shipments/{id}/events:
    get:
      operationId: getTimeline
      tags: [events]
      summary: Read a shipment's events, ordered by event_time
      x-required-role: read
      parameters:
        - {name: id, in: path, required: true, description: The shipment_id., schema: {type: string}}
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/timezone"
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/tokenHeader"
        - $ref: "#/components/parameters/consistency"
        - {name: order, in: query, schema: {type: string, enum: [asc, desc], default: asc}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: cursor, in: query, description: The previous page's next_cursor., schema: {type: string}}
      responses:
        "200":
          description: A page of events. An unknown shipment has none.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EventPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/shipments/latest:
    post:
      operationId: getLatestEvents
      tags: [events]
      summary: Read the last event of many shipments
      description: The default of `to` is five minutes from now.
      x-required-role: read
      parameters:
        - $ref: "#/components/parameters/tokenHeader"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shipment_ids]
              properties:
                shipment_ids: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/InputShipmentId"}}
                to: {$ref: "#/components/schemas/InputTime"}
                timezone: {$ref: "#/components/schemas/TimeZone"}
                token: {$ref: "#/components/schemas/Token"}
                consistency: {$ref: "#/components/schemas/Consistency"}
      responses:
        "200":
          description: Each shipment's last event before `to`, or null.
          content:
            application/json:
              schema:
                type: object
                required: [latest]
                properties:
                  latest:
                    type: object
                    additionalProperties:
                      anyOf:
                        - $ref: "#/components/schemas/Event"
                        - {type: object, nullable: true, enum: [null]}
        default: {$ref: "#/components/responses/Error"}

  /v1/query:
    post:
      operationId: queryEvents
      tags: [events]
      summary: Scan or aggregate the events that match conditions
      description: Either of `group_by` and `aggregates` makes it an aggregate query. See docs/queries.md.
      x-required-role: read
      parameters:
        - $ref: "#/components/parameters/tokenHeader"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                from: {$ref: "#/components/schemas/InputTime"}
                to: {$ref: "#/components/schemas/InputTime"}
                timezone: {$ref: "#/components/schemas/TimeZone"}
                token: {$ref: "#/components/schemas/Token"}
                consistency: {$ref: "#/components/schemas/Consistency"}
                where:
                  type: object
                  description: An event must meet the condition of each field.
                  additionalProperties: {$ref: "#/components/schemas/Condition"}
                source: {type: string, enum: [events, latest], default: events, description: "`latest` uses each shipment's last selected event."}
                latest_where:
                  type: object
                  description: With the source `latest`, that event must also meet these.
                  additionalProperties: {$ref: "#/components/schemas/Condition"}
                group_by:
                  type: array
                  maxItems: 8
                  items: {type: string, description: "A field, `minute`, `hour`, `day`, `week`, `month` or `year`."}
                aggregates:
                  type: array
                  maxItems: 16
                  items: {type: string, pattern: "^(count|(count|sum|min|max|avg):.+)$"}
                limit: {type: integer, minimum: 1, maximum: 10000, default: 1000, description: For a scan.}
                order: {type: string, enum: [asc, desc], default: asc, description: For a scan.}
                cursor: {type: string, description: The previous page's next_cursor.}
                timeout_ms: {type: integer, minimum: 1, maximum: 300000, default: 30000}
      responses:
        "200":
          description: A page of events, ordered by event_time, or the exact aggregates.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/EventPage"
                  - type: object
                    required: [rows]
                    properties:
                      rows:
                        type: array
                        items: {type: object, description: A member for each group key and aggregate.}
                      warnings: {$ref: "#/components/schemas/Warnings"}
        default: {$ref: "#/components/responses/Error"}

  /v1/export:
    get:
      operationId: exportEvents
      tags: [events]
      summary: Stream every event
      x-required-role: read
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/timezone"
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/tokenHeader"
        - $ref: "#/components/parameters/consistency"
        - {name: cursor, in: query, description: Resumes after an event; see docs/api.md., schema: {type: string}}
        - {name: partition, in: query, description: "The I-th of N disjoint sets of shipments, from 0.", schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}}
        - name: Waybill-Progress
          in: header
          description: Adds tabs while the scan is silent, and a final carriage return. HTTP/1.0 needs it.
          schema: {type: string, enum: ["1"]}
        - name: Waybill-Cursor-Format
          in: header
          description: Before finalize, asks for equal times in the timeline's order.
          schema: {type: string, enum: [e2]}
      responses:
        "200":
          description: A failure midway leaves the last line incomplete, and omits the final chunk.
          headers:
            Waybill-Cursor-Format:
              description: The start of a cursor that resumes this export.
              schema: {type: string, enum: [e1, e2]}
          content:
            application/x-ndjson:
              schema: {type: string, description: One Event on each line.}
        default: {$ref: "#/components/responses/Error"}

  /v1/changes:
    get:
      operationId: readChanges
      tags: [events]
      summary: Read the next page of the change feed
      description: Needs either `cursor` or `start`. A cursor that cannot be continued gets a 410.
      x-required-role: read
      parameters:
        - {name: cursor, in: query, description: An earlier next_cursor., schema: {type: string}}
        - {name: start, in: query, schema: {type: string, enum: [oldest, now]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: wait_ms, in: query, description: Waits this long for the first change., schema: {type: integer, minimum: 0, maximum: 30000}}
        - {name: partition, in: query, description: "The I-th of N disjoint sets of shipments, from 0.", schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}}
      responses:
        "200":
          description: The changes of one shipment are in commit order.
          content:
            application/json:
              schema:
                type: object
                required: [changes, next_cursor, has_more]
                properties:
                  next_cursor: {type: string}
                  has_more: {type: boolean, description: False if every shard has given all of its changes.}
                  changes: {$ref: "#/components/schemas/Changes"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: applyChanges
      tags: [events]
      summary: Apply a page of another cluster's change feed
      description: It keeps each `order`, and is safe to repeat. An invalid change refuses the whole page.
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [changes]
              properties:
                changes: {$ref: "#/components/schemas/Changes"}
                next_cursor: {type: string, description: Ignored.}
                has_more: {type: boolean, description: Ignored.}
      responses:
        "200":
          description: Every change is durable.
          content:
            application/json:
              schema:
                type: object
                required: [inserted, duplicates, expired, token, cluster_id]
                properties:
                  inserted: {type: integer}
                  duplicates: {type: integer}
                  expired: {type: integer, description: The skipped events below the retention cutoff.}
                  token: {type: string}
                  cluster_id: {$ref: "#/components/schemas/Hex64"}
        default: {$ref: "#/components/responses/Error"}

  /v1/changes/offsets:
    get:
      operationId: describeUsedOffsets
      tags: [events]
      summary: List the UTC offsets with which local times were converted
      x-required-role: read
      responses:
        "200":
          description: The record by which a local time is refused once its offset has changed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/UsedOffsets"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addUsedOffsets
      tags: [events]
      summary: Add another cluster's offsets, as a mirror does
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/UsedOffsets"}
      responses:
        "200":
          description: The addition is durable, and safe to repeat.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}

  /v1/shipments/erase:
    post:
      operationId: eraseShipments
      tags: [events]
      summary: Erase the events of shipments for good, also those that arrive later
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shipment_ids]
              properties:
                shipment_ids: {type: array, maxItems: 1000, items: {type: string}}
                from: {type: string, description: Earlier events stay.}
                to:
                  type: string
                  description: >-
                    Exclusive, and not in the future. By default it is the cluster's time, and the
                    stored events with later times are retracted.
                timezone: {type: string}
                dry_run: {type: boolean, description: "Only returns `to` and those later events."}
      responses:
        "200":
          description: Every shard has committed.
          content:
            application/json:
              schema:
                type: object
                required: [to]
                properties:
                  to: {type: string}
                  retracted: {type: integer}
                  token: {type: string}
                  later_events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/erasures/purge:
    post:
      operationId: purgeErasedEvents
      tags: [events]
      summary: Remove the bytes of all erased events from every node now
      description: Repeat the request with its `job` until `finished` is true.
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                job: {$ref: "#/components/schemas/Hex64"}
      responses:
        "200":
          description: The bytes are gone if the job has finished, and all three lists are empty.
          content:
            application/json:
              schema:
                type: object
                required: [job, finished, pending, failures, absent_nodes]
                properties:
                  job: {$ref: "#/components/schemas/Hex64"}
                  finished: {type: boolean}
                  pending: &nodeDetails
                    type: array
                    items:
                      type: object
                      required: [node, detail]
                      properties: {node: {type: string}, detail: {type: string}}
                  failures: *nodeDetails
                  absent_nodes: *nodeDetails
        default: {$ref: "#/components/responses/Error"}

  /v1/routing:
    get:
      operationId: getRouting
      tags: [events]
      summary: List the nodes that answer the lookups of each hash range without a forward
      x-required-role: read
      responses:
        "200":
          description: The ranges ascend, and cover all hashes.
          content:
            application/json:
              schema:
                type: object
                required: [hash, ranges]
                properties:
                  hash: {type: string, enum: [xxh3_64]}
                  ranges:
                    type: array
                    items:
                      type: object
                      required: [first, last, lookup_urls]
                      properties:
                        first: {$ref: "#/components/schemas/Hex64"}
                        last: {$ref: "#/components/schemas/Hex64"}
                        lookup_urls: {$ref: "#/components/schemas/Strings"}
        default: {$ref: "#/components/responses/Error"}

  /v1/cluster:
    get:
      operationId: getClusterStatus
      tags: [cluster]
      summary: Describe the nodes, shards and unfinished operations
      x-required-role: metrics
      parameters:
        - name: history
          in: query
          description: Adds the traffic of this many seconds, and the last finished operations.
          schema: {type: integer, minimum: 0, maximum: 300}
      responses:
        "200":
          description: The JSON of `waybill status --json`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ClusterStatus"}
        default: {$ref: "#/components/responses/Error"}

  /v1/parts:
    get:
      operationId: listParts
      tags: [cluster]
      summary: List a shard's parts
      x-required-role: admin
      parameters:
        - {name: shard, in: query, required: true, schema: {$ref: "#/components/schemas/ShardId"}}
        - {name: node, in: query, description: Adds each part's path on this node., schema: {type: string}}
      responses:
        "200":
          description: The parts of the shard's manifest.
          content:
            application/json:
              schema:
                type: object
                required: [parts]
                properties:
                  parts: {type: array, items: {$ref: "#/components/schemas/Part"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{name}/safe-to-stop:
    get:
      operationId: checkSafeToStop
      tags: [cluster]
      summary: Check that writes continue without one process
      x-required-role: admin
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/StopCheck"}
        default: {$ref: "#/components/responses/Error"}

  /v1/safe-to-stop:
    get:
      operationId: checkSafeToStopTogether
      tags: [cluster]
      summary: Check that writes continue without several processes or racks
      x-required-role: admin
      parameters:
        - {name: names, in: query, schema: {type: string}, description: "Nodes, coordinators and etcd members, separated by commas."}
        - {name: racks, in: query, schema: {type: string}, description: "Racks, separated by commas."}
      responses:
        "200": {$ref: "#/components/responses/StopCheck"}
        default: {$ref: "#/components/responses/Error"}

  /v1/operations:
    get:
      operationId: listOperations
      tags: [operations]
      summary: List the unfinished and the most recently finished operations
      x-required-role: admin
      responses:
        "200":
          description: The operations, ordered by id.
          content:
            application/json:
              schema:
                type: object
                required: [operations]
                properties:
                  operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submitOperation
      tags: [operations]
      summary: Start a change of the topology, a backup or a restore
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind]
              properties:
                kind:
                  type: string
                  enum: [add_replica, remove_replica, replace_node, drain_node, undrain_node,
                         forget_node, split_shard, merge_shards, rebalance, backup, restore]
                shards: {type: array, maxItems: 2, items: {$ref: "#/components/schemas/ShardId"}}
                node: {type: string}
                target_node: {type: string, description: For replace_node.}
                directory: {type: string, description: "For backup and restore: a path that every node shares, or s3://BUCKET/PREFIX."}
                backup: {type: string, description: "For restore: the backup's name."}
                from: {type: string, description: "For restore: only the events from this event_time on."}
                to: {type: string, description: "For restore: only the events before this event_time."}
                timezone: {type: string, description: The IANA zone of from and to if they have no offset.}
                shipment_id: {type: string, description: "For restore: only this shipment's events."}
                dry_run: {type: boolean, default: false, description: "Returns the plan, and changes nothing."}
                request_id: {type: string, description: A request that repeats it returns the same operation.}
                allow_data_loss: {type: boolean, default: false, description: "For forget_node: also if the node may hold the only copies of events."}
                allow_other_tzdata: {type: boolean, default: false, description: "For restore: also if the cluster has converted the backup's local times with other rules."}
                verify_all: {type: boolean, description: "For backup: with false, it reads each reused part only once in 30 days. By default it reads them all."}
                tie_order: {type: string, enum: [restored-first, stored-first], description: "For restore: which events with equal times were written first, if nothing records it."}
      responses:
        "200": {$ref: "#/components/responses/Operation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/operations/{id}:
    get:
      operationId: getOperation
      tags: [operations]
      summary: Describe an operation
      x-required-role: admin
      parameters:
        - $ref: "#/components/parameters/operationId"
      responses:
        "200": {$ref: "#/components/responses/Operation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/operations/{id}/cancel:
    post:
      operationId: cancelOperation
      tags: [operations]
      summary: Stop an operation; its finished steps remain
      x-required-role: admin
      parameters:
        - $ref: "#/components/parameters/operationId"
      responses:
        "200": {$ref: "#/components/responses/Operation"}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade:
    get:
      operationId: getUpgrade
      tags: [cluster]
      summary: Show the cluster version and the binary of each process
      x-required-role: metrics
      responses:
        "200":
          description: The progress of the upgrade, with `processes`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      tags: [operations]
      summary: Raise the cluster version, which rules out a rollback
      description: It is idempotent. While a process is outdated, the response is a 409 that names it.
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                cluster_version: {type: integer, description: "By default, `target_version`."}
      responses:
        "200":
          description: The result, with `processes` and `unconfirmed_nodes`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        default: {$ref: "#/components/responses/Error"}

  /v1/settings:
    get:
      operationId: getSettings
      tags: [operations]
      summary: Read the live settings
      x-required-role: admin
      parameters:
        - {name: with_revision, in: query, schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateSettings
      tags: [operations]
      summary: Change the given settings, all or none
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}

  /v1/indexes:
    get:
      operationId: listIndexes
      tags: [operations]
      summary: List the indexes and their progress
      x-required-role: admin
      responses:
        "200": {$ref: "#/components/responses/Indexes"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addIndex
      tags: [operations]
      summary: Index a field
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [field]
              properties:
                field: {type: string, example: references.value}
      responses:
        "200": {$ref: "#/components/responses/Indexes"}
        default: {$ref: "#/components/responses/Error"}

  /v1/indexes/drop:
    post:
      operationId: dropIndex
      tags: [operations]
      summary: Remove the index of a field
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [field]
              properties:
                field: {type: string, example: references.value}
      responses:
        "200": {$ref: "#/components/responses/Indexes"}
        default: {$ref: "#/components/responses/Error"}

  /v1/retention:
    get:
      operationId: getRetention
      tags: [operations]
      summary: Read how long events are kept
      x-required-role: metrics
      responses:
        "200":
          description: The retention.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Retention"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateRetention
      tags: [operations]
      summary: Change how long events are kept
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration]
              properties:
                duration: {type: string, description: "`off`, or for example `30d`."}
                confirm: {type: boolean, default: false, description: Applies a change whose plan has a warning.}
                dry_run: {type: boolean, default: false}
                revision: {type: integer, description: The revision that the change is meant for.}
      responses:
        "200":
          description: The retention, and the plan of this change.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Retention"}
        "409":
          description: The change needs `confirm`. The response also has `error`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Retention"}
        default: {$ref: "#/components/responses/Error"}

  /v1/parts/accept-loss:
    post:
      operationId: acceptLoss
      tags: [repair]
      summary: Remove parts that have no intact copy, and insert their readable events
      description: Repeat a confirmed request with its `job` until `finished` is true.
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard]
              properties:
                shard: {type: integer}
                parts: {$ref: "#/components/schemas/Strings"}
                confirm: {type: boolean, default: false}
                dry_run: {type: boolean, default: false}
                job: {type: string}
      responses:
        "200":
          description: The parts that were still in the manifest, and the progress.
          content:
            application/json:
              schema:
                type: object
                required: [shard, parts, events, job, finished, salvaged_events, failures]
                properties:
                  shard: {type: integer}
                  parts:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        events: {$ref: "#/components/schemas/Count"}
                        first_time: {type: string}
                        last_time: {type: string}
                        first_hash: {type: string}
                        last_hash: {type: string}
                        has_erasures: {type: boolean}
                  events: {$ref: "#/components/schemas/Count"}
                  job: {type: string}
                  finished: {type: boolean}
                  salvaged_events: {$ref: "#/components/schemas/Count"}
                  unconfirmed_events: {$ref: "#/components/schemas/Count"}
                  other_salvaged_events: {$ref: "#/components/schemas/Count"}
                  failures: {$ref: "#/components/schemas/Strings"}
                  removed_parts: {$ref: "#/components/schemas/Strings"}
        default: {$ref: "#/components/responses/Error"}

  /v1/verify:
    post:
      operationId: verifyReplicas
      tags: [repair]
      summary: Check every part on every replica, and heal
      description: Repeat the request with the reply's `job` until it is `finished`.
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                shard: {$ref: "#/components/schemas/ShardId"}
                job: {$ref: "#/components/schemas/Hex64"}
      responses:
        "200":
          description: The job's progress.
          content:
            application/json:
              schema:
                type: object
                required: [job, finished, ok, replicas]
                properties:
                  job: {$ref: "#/components/schemas/Hex64"}
                  finished: {type: boolean}
                  ok: {type: boolean}
                  replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaVerification"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/quarantine:
    get:
      operationId: listQuarantine
      tags: [repair]
      summary: List the files that nodes have set aside
      x-required-role: admin
      parameters:
        - {name: node, in: query, description: "By default, every node.", schema: {type: string}}
      responses:
        "200":
          description: The entries of the nodes that answered.
          content:
            application/json:
              schema:
                type: object
                required: [entries, unreachable_nodes]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/QuarantineEntry"}}
                  unreachable_nodes:
                    type: array
                    items:
                      type: object
                      required: [node, error]
                      properties:
                        node: {type: string}
                        error: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/quarantine/inspect:
    post:
      operationId: inspectQuarantineEntry
      tags: [repair]
      summary: Count the rows of an entry that verify
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node, id]
              properties:
                node: {type: string}
                id: {type: string}
                job: {$ref: "#/components/schemas/Hex64"}
      responses:
        "200": {$ref: "#/components/responses/SalvageProgress"}
        default: {$ref: "#/components/responses/Error"}

  /v1/quarantine/restore:
    post:
      operationId: restoreQuarantineEntry
      tags: [repair]
      summary: Insert the rows of an entry that verify
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node, id]
              properties:
                node: {type: string}
                id: {type: string}
                job: {$ref: "#/components/schemas/Hex64"}
                allow_foreign: {type: boolean, default: false, description: Also inserts another cluster's rows.}
                tie_order: {type: string, enum: [restored-first, stored-first], description: "Which events with equal times were written first, if nothing records it."}
      responses:
        "200": {$ref: "#/components/responses/SalvageProgress"}
        default: {$ref: "#/components/responses/Error"}

  /v1/quarantine/purge:
    post:
      operationId: purgeQuarantine
      tags: [repair]
      summary: Delete one entry of a node, or all, permanently
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node]
              properties:
                node: {type: string}
                id: {type: string}
                all: {type: boolean, default: false}
                allow_data_loss:
                  type: boolean
                  default: false
                  description: Also delete entries with events that the cluster does not store.
      responses:
        "200":
          description: The entries that this request deleted.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/QuarantineEntry"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys:
    get:
      operationId: listKeys
      tags: [keys]
      summary: List the API keys, without their text
      x-required-role: admin
      responses:
        "200":
          description: The keys, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [keys, unconfirmed_nodes]
                properties:
                  keys:
                    type: array
                    items:
                      type: object
                      required: [id, role, name, creation_time]
                      properties:
                        id: {$ref: "#/components/schemas/Hex64"}
                        role: {$ref: "#/components/schemas/Role"}
                        name: {type: string}
                        where: {$ref: "#/components/schemas/KeyConditions"}
                        fields: {$ref: "#/components/schemas/KeyFields"}
                        creation_time: {$ref: "#/components/schemas/Time"}
                  unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createKey
      tags: [keys]
      summary: Create an API key
      x-required-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role]
              properties:
                role: {$ref: "#/components/schemas/Role"}
                name: {type: string, pattern: "^[ -~]{0,64}$"}
                where: {$ref: "#/components/schemas/KeyConditions"}
                fields: {$ref: "#/components/schemas/KeyFields"}
                sha256:
                  type: string
                  pattern: "^[0-9a-fA-F]{64}$"
                  description: The digest of a key that the client has generated. Such a request can be repeated.
      responses:
        "200":
          description: The new key.
          content:
            application/json:
              schema:
                type: object
                required: [id, role, name, creation_time, unconfirmed_nodes]
                properties:
                  id: {$ref: "#/components/schemas/Hex64"}
                  role: {$ref: "#/components/schemas/Role"}
                  name: {type: string}
                  where: {$ref: "#/components/schemas/KeyConditions"}
                  fields: {$ref: "#/components/schemas/KeyFields"}
                  creation_time: {$ref: "#/components/schemas/Time"}
                  unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}
                  key:
                    type: string
                    pattern: "^wbk_[0-9a-f]{64}$"
                    description: Present unless the request has `sha256`. It is never shown again.
        default: {$ref: "#/components/responses/Error"}

  /v1/keys/{id}/revoke:
    post:
      operationId: revokeKey
      tags: [keys]
      summary: Revoke an API key
      x-required-role: admin
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hex64"}}
        - {name: force, in: query, description: Needed for the last admin key., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The key is revoked, by this request or an earlier one.
          content:
            application/json:
              schema:
                type: object
                required: [id, unconfirmed_nodes]
                properties:
                  id: {$ref: "#/components/schemas/Hex64"}
                  unconfirmed_nodes: {$ref: "#/components/schemas/UnconfirmedNodes"}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getNodeMetrics
      tags: [monitoring]
      summary: Read this node's metrics
      x-required-role: metrics
      responses:
        "200": {$ref: "#/components/responses/Metrics"}
        default: {$ref: "#/components/responses/Error"}

  /metrics/cluster:
    get:
      operationId: getClusterMetrics
      tags: [monitoring]
      summary: Read the metrics of the coordinators and of the whole cluster
      x-required-role: metrics
      responses:
        "200": {$ref: "#/components/responses/Metrics"}
        default: {$ref: "#/components/responses/Error"}

  /metrics/targets:
    get:
      operationId: listScrapeTargets
      tags: [monitoring]
      summary: List what Prometheus should scrape
      x-required-role: metrics
      responses:
        "200":
          description: The format of Prometheus's HTTP service discovery.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [targets, labels]
                  properties:
                    targets: {$ref: "#/components/schemas/Strings"}
                    labels: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /ui:
    get:
      operationId: getOperatorPage
      tags: [monitoring]
      summary: Load the operator page, which then asks for a key if it needs one
      security: []
      responses:
        "200":
          description: The page.
          content:
            text/html: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /ui/{file}:
    get:
      operationId: getOperatorPageFile
      tags: [monitoring]
      summary: Load a static file of the operator page
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
          content:
            text/html: {schema: {type: string}}
            text/css: {schema: {type: string}}
            text/javascript: {schema: {type: string}}
            image/svg+xml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: checkLiveness
      tags: [monitoring]
      summary: Check that the process serves requests
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get:
      operationId: checkReadiness
      tags: [monitoring]
      summary: Check that the node has registered and caught up, and is neither stopping nor isolated
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer, description: A key from `waybill keys create`.}

  headers:
    Retry-After:
      description: With 429 and 503. It is `error.retry_after_ms`, rounded up to seconds.
      schema: {type: integer}

  parameters:
    from: {name: from, in: query, description: "The earliest event_time, inclusive.", schema: {$ref: "#/components/schemas/InputTime"}}
    to: {name: to, in: query, description: "The latest event_time, exclusive.", schema: {$ref: "#/components/schemas/InputTime"}}
    timezone: {name: timezone, in: query, schema: {$ref: "#/components/schemas/TimeZone"}}
    token: {name: token, in: query, schema: {$ref: "#/components/schemas/Token"}}
    tokenHeader: {name: Waybill-Token, in: header, schema: {$ref: "#/components/schemas/Token"}}
    consistency: {name: consistency, in: query, schema: {$ref: "#/components/schemas/Consistency"}}
    operationId: {name: id, in: path, required: true, schema: {type: integer, format: int64}}

  responses:
    StopCheck:
      description: It is safe if there are no reasons.
      content:
        application/json:
          schema:
            type: object
            required: [safe, reasons]
            properties:
              safe: {type: boolean}
              reasons: {$ref: "#/components/schemas/Strings"}
    Error:
      description: |
        400 for invalid input or a refused change; 401 for a missing, unknown or revoked key; 403
        for too low a role or a foreign web origin; 404, 405, 408, 409, 413, 415, 421, 431, 500 and 501
        as in HTTP. 429 and 503 are retryable, except for the timeout of a query.
      headers:
        Retry-After: {$ref: "#/components/headers/Retry-After"}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Error"}
    Metrics:
      description: The text format of Prometheus. docs/monitoring.md lists the metrics.
      content:
        text/plain: {schema: {type: string}}
    Probe:
      description: The check has passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok]}
    Operation:
      description: The operation.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Operation"}
    Indexes:
      description: The shipment directory, and the index of each declared field.
      content:
        application/json:
          schema:
            type: object
            required: [indexes, absent_nodes]
            properties:
              indexes:
                type: array
                items:
                  type: object
                  required: [field, state, indexed_percent, bytes, errors]
                  properties:
                    field: {type: string}
                    state: {type: string, enum: [building, ready]}
                    indexed_percent: {type: integer, minimum: 0, maximum: 100}
                    bytes: {$ref: "#/components/schemas/Count"}
                    errors: {type: array, items: {type: string}}
              absent_nodes: {type: array, items: {type: string}}
              changed: {type: boolean, description: Only in the response to a change.}
    Settings:
      description: Every setting.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Settings"}
    SalvageProgress:
      description: Repeat the request with `job` until it is `finished`.
      content:
        application/json:
          schema:
            type: object
            required: [job, finished, failure, unreadable, footer]
            properties:
              job: {$ref: "#/components/schemas/Hex64"}
              finished: {type: boolean}
              failure: {$ref: "#/components/schemas/OptionalString"}
              unreadable: {$ref: "#/components/schemas/Count"}
              unreadable_is_exact: {type: boolean, description: False if a part has lost its footer.}
              readable: {type: integer, format: int64, description: For an inspection.}
              inserted: {type: integer, format: int64, description: For a restore.}
              duplicates: {type: integer, format: int64, description: For a restore.}
              uncertain_duplicates: {$ref: "#/components/schemas/UncertainDuplicates"}
              run: {type: string, description: "For a restore. If it changes, the job has started again, and any duplicate may be from its earlier run."}
              expired: {type: integer, format: int64, description: The rows below the retention cutoff.}
              erased: {type: integer, format: int64, description: The skipped events that their own cluster had erased.}
              omitted_erasures: {type: integer, format: int64, description: "The skipped erasures of another cluster, or of a request that may have failed."}
              token: {$ref: "#/components/schemas/Token"}
              footer:
                type: object
                nullable: true
                description: Null if the part's footer is damaged.
                required: [cluster_id, part, rows, format_version, checksum, first_event_time, last_event_time]
                properties:
                  cluster_id: {$ref: "#/components/schemas/Hex64"}
                  part: {type: string}
                  rows: {$ref: "#/components/schemas/Count"}
                  format_version: {type: integer}
                  checksum: {$ref: "#/components/schemas/Hex64"}
                  first_event_time: {$ref: "#/components/schemas/Time"}
                  last_event_time: {$ref: "#/components/schemas/Time"}

  schemas:
    Changes:
      type: array
      maxItems: 10000
      items:
        type: object
        required: [type]
        properties:
          type: {type: string, enum: [event, retract, erase, reorder]}
          event: {$ref: "#/components/schemas/Event"}
          event_digest: {type: string, pattern: "^[0-9a-f]{32}$"}
          order: {$ref: "#/components/schemas/Hex64"}
          shipment_id: {type: string}
          event_time: {type: string}
          from: {type: string}
          to: {type: string}
    UncertainDuplicates:
      type: integer
      format: int64
      minimum: 1
      description: How many of the duplicates an earlier attempt may have inserted. Absent if none.
    Count: {type: integer, format: int64, minimum: 0}
    OptionalCount: {type: integer, format: int64, minimum: 0, nullable: true}
    Hex64: {type: string, pattern: "^[0-9a-f]{16}$"}
    ShardId: {type: integer, minimum: 1}
    Strings: {type: array, items: {type: string}}
    OptionalString: {type: string, nullable: true}
    Time: {type: string, format: date-time, description: UTC with six fractional digits.}
    OptionalTime: {type: string, format: date-time, nullable: true}
    TimeZone: {type: string, description: The IANA zone of times without an offset., example: Europe/Berlin}
    Role: {type: string, enum: [metrics, ingest, read, write, admin]}
    InputTime:
      description: RFC 3339, or epoch milliseconds within the years 2000 to 2200.
      oneOf: [{type: string}, {type: integer, format: int64}]
    InputShipmentId:
      description: 1 to 256 bytes. An integer stands for its digits.
      oneOf: [{type: string, minLength: 1, maxLength: 256}, {type: integer}]
    Token:
      type: string
      description: A read with it sees the writes that it covers. The greater string covers the lesser.
    Consistency:
      type: string
      enum: [bounded, strong, stale]
      default: bounded
      description: |
        `bounded` sees every write acknowledged more than a second earlier, `strong` every write
        acknowledged before the read began, and `stale` some committed state.
    KeyConditions:
      type: object
      description: A read key sees only the events that have one of the values in each field.
      additionalProperties:
        oneOf: [{type: string}, {type: array, items: {type: string}}]
    KeyFields:
      type: array
      description: A read key sees only these top-level fields, shipment_id and event_time.
      items: {type: string}
    UnconfirmedNodes:
      type: array
      items: {type: string}
      description: The nodes that have not confirmed that they have the current keys.

    Error:
      type: object
      required: [code, message, retryable]
      properties:
        code:
          type: string
          enum: [invalid_argument, unauthenticated, permission_denied, not_found, method_not_allowed,
                 request_timeout, conflict, gone, limit_exceeded, unsupported_media_type, overloaded,
                 header_too_large, internal, not_implemented, unavailable, tls_required, wrong_cluster]
        message: {type: string}
        retryable: {type: boolean}
        retry_after_ms: {type: integer, description: Present if the error is retryable.}

    UsedOffsets:
      type: object
      required: [periods]
      properties:
        periods:
          type: array
          items:
            type: object
            required: [timezone, offset_seconds, first_us, last_us]
            properties:
              timezone: {type: string}
              offset_seconds: {type: integer}
              first_us: {type: integer, format: int64, description: Microseconds since the epoch.}
              last_us: {type: integer, format: int64, description: Inclusive.}

    InputEvent:
      type: object
      description: Any other member is kept too. A null member is the same as an absent one.
      required: [shipment_id, event_time]
      additionalProperties: true
      properties:
        shipment_id: {$ref: "#/components/schemas/InputShipmentId"}
        event_time: {$ref: "#/components/schemas/InputTime"}
        event_id: {$ref: "#/components/schemas/OptionalString"}
        status: {$ref: "#/components/schemas/OptionalString"}
        carrier: {$ref: "#/components/schemas/OptionalString"}
        customer_id: {$ref: "#/components/schemas/OptionalString"}
        facility: {$ref: "#/components/schemas/OptionalString"}
        city: {$ref: "#/components/schemas/OptionalString"}
        country: {$ref: "#/components/schemas/OptionalString"}
        description: {$ref: "#/components/schemas/OptionalString"}
        latitude: {type: number, format: double, nullable: true}
        longitude: {type: number, format: double, nullable: true}
        weight_kg: {type: number, format: double, nullable: true}
    Event:
      type: object
      required: [shipment_id, event_time]
      additionalProperties: true
      properties:
        shipment_id: {type: string}
        event_time: {$ref: "#/components/schemas/Time"}
        event_id: {type: string}
        status: {type: string}
        carrier: {type: string}
        customer_id: {type: string}
        facility: {type: string}
        city: {type: string}
        country: {type: string}
        description: {type: string}
        latitude: {type: number, format: double}
        longitude: {type: number, format: double}
        weight_kg: {type: number, format: double}
    EventPage:
      type: object
      required: [events]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next_cursor: {type: string, description: Present if more events remain.}
        warnings: {$ref: "#/components/schemas/Warnings"}
    Warnings:
      type: array
      items: {type: string}
      description: Of a query without values, one for each field name that may be misspelt.
    Condition:
      description: A value, null for an absent field, a list of those, a range, a negation, or a test of one array element.
      anyOf:
        - {type: string, nullable: true}
        - {type: number}
        - {type: boolean}
        - {type: array, maxItems: 1000, items: {}}
        - type: object
          minProperties: 1
          maxProperties: 2
          properties:
            gte: {$ref: "#/components/schemas/Bound"}
            gt: {$ref: "#/components/schemas/Bound"}
            lt: {$ref: "#/components/schemas/Bound"}
            lte: {$ref: "#/components/schemas/Bound"}
            ne: {description: A Condition.}
            match: {type: object, description: A Condition for each field of the element.}
    Bound:
      oneOf: [{type: number}, {type: string}]
    RejectedEvents:
      description: The invalid events, with `on_invalid=report`.
      type: array
      items:
        type: object
        required: [index, line, field, message]
        properties:
          index: {type: integer, description: Counts events from 0.}
          line: {type: integer, description: Counts lines from 1.}
          field: {$ref: "#/components/schemas/OptionalString"}
          message: {type: string}

    ClusterStatus:
      type: object
      required: [cluster_id, cluster_version, healthy, nodes, coordinators, shards, operations]
      properties:
        cluster_id: {$ref: "#/components/schemas/Hex64"}
        cluster_version: {type: integer}
        upgrade: {$ref: "#/components/schemas/Upgrade"}
        healthy: {type: boolean, description: Every problem is a notice.}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        served_by: {$ref: "#/components/schemas/OptionalString"}
        freeze_reason: {$ref: "#/components/schemas/OptionalString"}
        coordinator_error: {$ref: "#/components/schemas/OptionalString"}
        maintenance_mode: {type: boolean}
        rebuild_suspension_reason: {$ref: "#/components/schemas/OptionalString"}
        retention: {$ref: "#/components/schemas/Retention"}
        time: {$ref: "#/components/schemas/OptionalTime"}
        traffic: {$ref: "#/components/schemas/TrafficSample"}
        traffic_history: {type: array, items: {$ref: "#/components/schemas/TrafficSample"}}
        etcd_members:
          type: array
          items:
            type: object
            required: [name, state]
            properties:
              name: {type: string}
              member_name: {$ref: "#/components/schemas/OptionalString"}
              state: {type: string, enum: [up, down, no_quorum, unknown]}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        coordinators: {type: array, items: {$ref: "#/components/schemas/Coordinator"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
        finished_operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
    Problem:
      type: object
      required: [kind, severity, summary, detail, remedy]
      properties:
        kind: {type: string}
        severity: {type: string, enum: [outage, degraded, unknown, changing, notice]}
        summary: {type: string}
        detail: {$ref: "#/components/schemas/OptionalString"}
        remedy: {type: string}
    TrafficSample:
      type: object
      nullable: true
      required: [time, writes, lookups]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        writes: {$ref: "#/components/schemas/RequestFigures"}
        lookups: {$ref: "#/components/schemas/RequestFigures"}
    RequestFigures:
      type: object
      required: [requests_per_second, errors_per_second, p50_ms, p99_ms]
      properties:
        requests_per_second: {type: number}
        errors_per_second: {type: number}
        p50_ms: {type: number, nullable: true}
        p99_ms: {type: number, nullable: true}
        events_per_second: {type: number, description: Only for writes.}
    Node:
      type: object
      required: [name, rack, state, binary_version]
      properties:
        name: {type: string}
        rack: {type: string}
        state: {type: string, enum: [up, down, halted, unreachable]}
        binary_version: {type: string}
        rpc_address: {$ref: "#/components/schemas/OptionalString"}
        http_url: {$ref: "#/components/schemas/OptionalString"}
        halt_reason: {$ref: "#/components/schemas/OptionalString"}
        load: {type: number, nullable: true, description: "Its share of the data, where 1 is the mean."}
        drained: {type: boolean}
        disk_full: {type: boolean}
        disk_error: {$ref: "#/components/schemas/OptionalString"}
        slow_stage: {$ref: "#/components/schemas/SlowStage"}
        quarantined_parts: {$ref: "#/components/schemas/OptionalCount"}
        disk_available_bytes: {$ref: "#/components/schemas/OptionalCount"}
        disk_capacity_bytes: {$ref: "#/components/schemas/OptionalCount"}
        down_seconds: {$ref: "#/components/schemas/OptionalCount"}
        coordinator_requests: {$ref: "#/components/schemas/OptionalCount"}
    Coordinator:
      type: object
      required: [name, rack, binary_version, active]
      properties:
        name: {type: string}
        rack: {type: string}
        binary_version: {type: string}
        rpc_address: {$ref: "#/components/schemas/OptionalString"}
        state: {type: string, enum: [up, down, unreachable, unknown]}
        active: {type: boolean, description: It answered this request.}
        slow_stage: {$ref: "#/components/schemas/SlowStage"}
    SlowStage:
      type: string
      nullable: true
      enum: [network, disk, cpu, unknown, null]
      description: Null unless the machine is much slower than its peers.
    Shard:
      type: object
      required: [id, hash_range, part_count, row_count, bytes, writable, replicas]
      properties:
        id: {$ref: "#/components/schemas/ShardId"}
        hash_range:
          type: object
          required: [first, last]
          properties:
            first: {$ref: "#/components/schemas/Hex64"}
            last: {$ref: "#/components/schemas/Hex64"}
        part_count: {$ref: "#/components/schemas/OptionalCount"}
        row_count: {$ref: "#/components/schemas/OptionalCount"}
        bytes: {$ref: "#/components/schemas/OptionalCount"}
        writable: {type: boolean}
        restoring: {$ref: "#/components/schemas/Strings"}
        writer: {$ref: "#/components/schemas/OptionalString"}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    Replica:
      type: object
      required: [node, state, missing_parts, quarantined_parts]
      properties:
        node: {type: string}
        state: {type: string, enum: [ready, catching_up, seeding, leaving, down, halted, unreachable, disk_failed]}
        membership: {type: string, enum: [active, seeding, leaving]}
        missing_parts: {$ref: "#/components/schemas/Count"}
        quarantined_parts: {$ref: "#/components/schemas/Count"}
        unmergeable_parts: {$ref: "#/components/schemas/Count"}
        unavailable_parts: {$ref: "#/components/schemas/Strings"}
    Part:
      type: object
      required: [id, rows, bytes, format_version, checksum, level, path]
      properties:
        id: {type: string}
        rows: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
        format_version: {type: integer}
        checksum: {$ref: "#/components/schemas/Hex64"}
        level: {type: integer}
        path: {type: string, nullable: true, description: "Null without `node`, or while the part is in a segment."}
        missing: {type: boolean, description: Present with `node`.}

    Operation:
      type: object
      required: [id, kind, state]
      properties:
        id: {type: integer, format: int64, nullable: true, description: Null for a dry run.}
        kind: {type: string, description: "A kind of submitOperation, or `rebuild_node`."}
        state: {type: string, enum: [planned, running, cancelling, done, cancelled, failed]}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardId"}}
        node: {$ref: "#/components/schemas/OptionalString"}
        target_node: {$ref: "#/components/schemas/OptionalString"}
        steps:
          type: array
          items:
            type: object
            required: [description, done, bytes]
            properties:
              description: {type: string}
              done: {type: boolean}
              bytes: {$ref: "#/components/schemas/Count"}
        activity: {$ref: "#/components/schemas/OptionalString"}
        error: {$ref: "#/components/schemas/OptionalString"}
        created_shards: {type: array, items: {$ref: "#/components/schemas/ShardId"}}
        copied_bytes: {$ref: "#/components/schemas/Count"}
        remaining_bytes: {$ref: "#/components/schemas/Count"}
        bytes_per_second: {$ref: "#/components/schemas/Count"}
        remaining_seconds: {$ref: "#/components/schemas/OptionalCount"}
        start_time: {$ref: "#/components/schemas/OptionalTime"}
        finish_time: {$ref: "#/components/schemas/OptionalTime"}
        directory: {type: string, description: For a backup or a restore.}
        backup: {$ref: "#/components/schemas/BackupProgress"}
        restore: {$ref: "#/components/schemas/BackupProgress"}
    BackupProgress:
      type: object
      required: [name, events, parts, bytes]
      properties:
        name: {$ref: "#/components/schemas/OptionalString"}
        events: {$ref: "#/components/schemas/OptionalCount"}
        parts: {$ref: "#/components/schemas/OptionalCount"}
        bytes: {$ref: "#/components/schemas/OptionalCount"}
        copied_parts: {type: integer, format: int64, description: For a backup.}
        reused_parts: {type: integer, format: int64, description: For a backup.}
        reused_bytes: {type: integer, format: int64, description: For a backup.}
        verified_bytes: {type: integer, format: int64, description: "For a backup, from cluster version 4: the reused bytes that it has read."}
        repaired_parts: {type: integer, format: int64, description: "For a backup, from cluster version 4: the damaged parts that it has copied again."}
        lookup_error: {$ref: "#/components/schemas/OptionalString"}
        inserted: {type: integer, format: int64, description: For a restore.}
        duplicates: {type: integer, format: int64, description: For a restore.}
        uncertain_duplicates: {$ref: "#/components/schemas/UncertainDuplicates"}
        expired: {type: integer, format: int64, description: For a restore.}
        erased: {type: integer, format: int64, description: "For a restore, unless it is 0: how many of the duplicates were omitted as erased."}
        erasures_recorded_until: {type: string, format: date-time, description: "For a restore, from cluster version 4: the start of the directory's latest backup. It may lack later erasures."}
        has_uncounted_events: {type: boolean, description: "Present if a restore has ended early, and may have inserted more than it has counted."}
        from: {type: string, format: date-time, description: For a partial restore.}
        to: {type: string, format: date-time, description: For a partial restore.}
        shipment_id: {type: string, description: For a partial restore.}
    Upgrade:
      type: object
      required: [cluster_version, target_version, can_finalize, outdated_processes]
      properties:
        cluster_version: {type: integer}
        target_version: {type: integer, description: The highest cluster version that a process supports.}
        can_finalize: {type: boolean}
        outdated_processes: {$ref: "#/components/schemas/Strings"}
        unconfirmed_nodes: {$ref: "#/components/schemas/Strings"}
        processes:
          type: array
          description: The last registration of each node and coordinator, up or down.
          items:
            type: object
            properties:
              name: {type: string}
              role: {type: string, enum: [node, coordinator]}
              rack: {type: string}
              binary_version: {type: string}
              max_cluster_version: {type: integer}

    Retention:
      type: object
      required: [duration, duration_seconds, cutoff, ingest_cutoff, revision]
      properties:
        duration: {type: string, example: 30d}
        duration_seconds: {$ref: "#/components/schemas/OptionalCount"}
        cutoff: {$ref: "#/components/schemas/OptionalTime"}
        ingest_cutoff: {$ref: "#/components/schemas/OptionalTime"}
        revision: {$ref: "#/components/schemas/Count"}
        error: {$ref: "#/components/schemas/Error"}
        plan:
          type: object
          description: Only in the response to a change.
          required: [duration, cutoff, min_expired_events, max_expired_events, stored_events, warning]
          properties:
            duration: {type: string}
            cutoff: {$ref: "#/components/schemas/OptionalTime"}
            min_expired_events: {$ref: "#/components/schemas/Count"}
            max_expired_events: {$ref: "#/components/schemas/Count"}
            stored_events: {$ref: "#/components/schemas/Count"}
            warning: {$ref: "#/components/schemas/OptionalString"}
    Rate:
      description: Bytes a second, or a text such as `100MB/s`. Replies have the text.
      oneOf: [{type: string}, {type: integer, format: int64}]
    Settings:
      type: object
      properties:
        max_transfer_rate: {$ref: "#/components/schemas/Rate"}
        min_transfer_rate: {$ref: "#/components/schemas/Rate"}
        max_concurrent_seeds: {type: integer, minimum: 1, maximum: 1000}
        rebuild_delay: {type: string, example: 1h30m}
        maintenance_mode: {type: boolean}
        revision: {type: integer, description: The revision that a change is meant for.}

    ReplicaVerification:
      type: object
      required: [shard, node, state, error]
      properties:
        shard: {$ref: "#/components/schemas/ShardId"}
        node: {type: string}
        state: {type: string, enum: [checking, healing, ok, failed, unreachable]}
        error: {$ref: "#/components/schemas/OptionalString"}
        part_count: {$ref: "#/components/schemas/Count"}
        checked_part_count: {$ref: "#/components/schemas/Count"}
        checked_bytes: {$ref: "#/components/schemas/Count"}
        damaged_part_count: {$ref: "#/components/schemas/Count"}
        damaged_parts:
          type: array
          items:
            type: object
            required: [id, detail, healed]
            properties:
              id: {type: string}
              detail: {type: string}
              healed: {type: boolean}
        missing_part_count: {$ref: "#/components/schemas/Count"}
        missing_parts: {$ref: "#/components/schemas/Strings"}
        stray_files: {$ref: "#/components/schemas/Strings"}
    QuarantineEntry:
      type: object
      required: [id, node, shard, reason, path, bytes]
      properties:
        id: {type: string}
        node: {type: string}
        shard: {type: integer, nullable: true, description: Null if no shard owns it.}
        reason: {type: string}
        path: {type: string}
        bytes: {$ref: "#/components/schemas/Count"}
        part: {$ref: "#/components/schemas/OptionalString"}
        time: {$ref: "#/components/schemas/OptionalTime"}
        detail: {type: string}
