openapi: 3.1.0
info:
  title: Crosswalk peer API
  version: "1"
  description: The shapes of a peer's HTTP API. What the calls mean, and their limits, are in api.md.
servers:
  - url: http://127.0.0.1:7001
    description: The api address in the peer's peer.toml. Any address that is not loopback speaks HTTPS.
security:
  - token: []
paths:
  /v1/transactions:
    post:
      operationId: commit
      summary: Commit all the edits or none
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [edits]
              additionalProperties: false
              properties:
                id: {type: [string, "null"], minLength: 1, maxLength: 1000}
                reason: {type: [string, "null"], maxLength: 1000, description: "For the history, at this peer alone."}
                keys_as_of: {type: integer, description: A step since which no row may have left or come to an expected key.}
                after: {type: string, description: The id of a request that must have been committed.}
                waited_ms: {type: integer, description: "By how much its stamp goes back, if it can."}
                or_hold: {type: boolean, description: A race with another origin for a key is settled by a hold.}
                more: {type: boolean, description: Other peers show nothing from a true on until a false has come.}
                edits: {type: array, maxItems: 200000, description: Up to 100000 expects and as many other edits. At least one edit unless more is false., items: {$ref: "#/components/schemas/Edit"}}
      responses:
        "200":
          description: The edits are on disk.
          content:
            application/json:
              schema:
                type: object
                required: [transaction, stamp]
                properties:
                  transaction: {type: string}
                  stamp: {type: string}
                  generated:
                    type: array
                    description: The ids that the peer has made, if any.
                    items:
                      type: object
                      required: [edit, table, row]
                      properties:
                        edit: {type: integer, description: The place of the edit in the request, minimum: 0}
                        table: {type: string}
                        row: {$ref: "#/components/schemas/Cells"}
        default: {$ref: "#/components/responses/Error"}
  /v1/ids:
    post:
      operationId: reserveIds
      summary: Get ids for a generated column before the commit
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, column]
              additionalProperties: false
              properties:
                table: {type: string}
                column: {type: string}
                count: {type: integer, minimum: 1, maximum: 10000, default: 1}
      responses:
        "200":
          description: Ids that nobody else is given.
          content:
            application/json:
              schema:
                type: object
                required: [ids]
                properties:
                  ids: {type: array, items: {type: [integer, string]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/births:
    post:
      operationId: births
      summary: Tell which rows have some keys, so that an expect can name them
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [table, keys]
              additionalProperties: false
              properties:
                table: {type: string, description: It comes before the keys.}
                keys: {type: array, maxItems: 500, items: {$ref: "#/components/schemas/Cells"}}
      responses:
        "200":
          description: One for each key.
          content:
            application/json:
              schema:
                type: object
                required: [births]
                properties:
                  births: {type: array, items: {type: [string, "null"]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/query:
    post:
      operationId: query
      summary: Run read-only SQL on one snapshot
      parameters:
        - {name: parts, in: query, description: Whether it may see some parts of a commit without the rest., schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              additionalProperties: false
              properties:
                sql: {type: array, minItems: 1, items: {type: string}}
                for_edit: {type: boolean, description: No cell that is hidden from a person passes for a NULL.}
                pending:
                  type: object
                  description: By table, what the statements are to see in place of the rows with these keys.
                  additionalProperties:
                    type: array
                    items:
                      type: object
                      required: [key]
                      properties:
                        key: {$ref: "#/components/schemas/Cells"}
                        row: {$ref: "#/components/schemas/Row"}
      responses:
        "200":
          description: One result for each statement.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [columns, rows]
                      properties:
                        columns: {$ref: "#/components/schemas/Names"}
                        rows: {type: array, items: {type: array, items: {$ref: "#/components/schemas/Value"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    get:
      operationId: export
      summary: Export a whole table, as of one moment
      parameters:
        - {name: table, in: query, required: true, schema: {type: string}}
        - {name: parts, in: query, description: Whether it may see some parts of a commit without the rest., schema: {type: boolean}}
      responses:
        "200":
          description: CSV with a header, in the order of the key.
          headers:
            Row-Count: {description: The rows below the header., schema: {type: integer}}
          content: {text/csv: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: changes
      summary: Stream the steps that change the tables
      parameters:
        - {name: table, in: query, description: Table names with commas between them., schema: {type: string}}
        - {name: births, in: query, description: Whether changes tell which rows leave and come to their keys., schema: {type: boolean}}
        - {name: Last-Event-ID, in: header, schema: {type: string}}
      responses:
        "200":
          description: Server-sent events. The schema is that of each event's data. An id may also come without data, or in an empty event named `place`.
          headers:
            Last-Event-ID: {description: The event after which the stream starts., schema: {type: string}}
          content:
            text/event-stream:
              schema:
                type: object
                required: [transactions, changes]
                properties:
                  transactions: {$ref: "#/components/schemas/Names"}
                  changes: {type: array, items: {$ref: "#/components/schemas/KeyedRow"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/held:
    get:
      operationId: held
      summary: List held transactions
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
        - {name: after, in: query, description: The next of the page before., schema: {type: string}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [held]
                properties:
                  held: {type: array, items: {$ref: "#/components/schemas/Hold"}}
                  next: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/why:
    get:
      operationId: why
      summary: Explain a row
      parameters:
        - {name: table, in: query, required: true, schema: {type: string}}
        - name: key
          in: query
          required: true
          content: {application/json: {schema: {$ref: "#/components/schemas/Cells"}}}
      responses:
        "200":
          description: The row, and where it and its values came from.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: whyByForm
      summary: The same, for a key that is too long for an address
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [table, key]
              properties:
                table: {type: string}
                key: {type: string, description: A key in JSON.}
      responses:
        "200": {description: As for GET.}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: history
      summary: List past changes of rows, oldest first
      parameters:
        - {name: table, in: query, schema: {type: string}}
        - name: key
          in: query
          content: {application/json: {schema: {$ref: "#/components/schemas/Cells"}}}
        - {name: user, in: query, schema: {type: string}}
        - {name: since, in: query, description: A date or a time. Without an offset it is UTC., schema: {type: string}}
        - {name: until, in: query, description: "Up to this time, or to the end of this day.", schema: {type: string}}
        - {name: replacements, in: query, description: "Also where a row has taken the key of one with the same values. A person's token ignores it.", schema: {type: boolean}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 1000}}
        - {name: after, in: query, description: The next of the page before., schema: {type: string}}
      responses:
        "200":
          description: One page, of at most 10000 changes.
          content:
            application/json:
              schema:
                type: object
                required: [history]
                properties:
                  next: {type: string}
                  history:
                    type: array
                    items:
                      type: object
                      required: [transaction, time, user, reason, table, key, before, after]
                      properties:
                        transaction: {type: string}
                        time: {type: string, format: date-time}
                        user: {type: [string, "null"]}
                        reason: {type: [string, "null"]}
                        table: {type: string}
                        key: {$ref: "#/components/schemas/Cells"}
                        before: {oneOf: [{$ref: "#/components/schemas/Cells"}, {type: "null"}]}
                        after: {oneOf: [{$ref: "#/components/schemas/Cells"}, {type: "null"}]}
                        moved_from: {$ref: "#/components/schemas/Cells", description: The key that the row in `after` had until then.}
                        replacement: {type: boolean, description: "With `replacements`: `before` and `after` are different rows."}
                        hidden_before: {$ref: "#/components/schemas/Names", description: The columns that are null because a person may not read them in this row.}
                        hidden_after: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: historyByForm
      summary: The same, for a key that is too long for an address
      requestBody:
        required: true
        content: {application/x-www-form-urlencoded: {schema: {type: object, additionalProperties: {type: string}}}}
      responses:
        "200": {description: As for GET.}
        default: {$ref: "#/components/responses/Error"}
  /v1/premises:
    get:
      operationId: premises
      summary: Explain the rows here from which a mapping made a value elsewhere
      parameters:
        - {name: transaction, in: query, required: true, schema: {type: string}}
        - {name: mapping, in: query, required: true, schema: {type: string}}
        - {name: witness, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: One row for each atom of the body, or none if they cannot be named.
          content:
            application/json:
              schema:
                type: object
                required: [mapping, rows]
                properties:
                  mapping: {type: string}
                  rows: {type: array, items: {$ref: "#/components/schemas/Explanation"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/conflicts:
    get:
      operationId: conflicts
      summary: Search a stretch of a table for values that lost or were overridden
      parameters:
        - {name: table, in: query, required: true, schema: {type: string}}
        - name: after
          in: query
          description: The next of the stretch before.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cells"}}}
      responses:
        "200":
          description: The contested rows of that stretch.
          content:
            application/json:
              schema:
                type: object
                required: [rows, searched]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Explanation"}}
                  searched: {type: integer}
                  next: {$ref: "#/components/schemas/Cells"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: conflictsByForm
      summary: The same, for a key that is too long for an address
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [table]
              properties:
                table: {type: string}
                after: {type: string, description: A key in JSON.}
      responses:
        "200": {description: As for GET.}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipt:
    get:
      operationId: receipt
      summary: Say how far a transaction has come here
      parameters:
        - {name: transaction, in: query, required: true, schema: {type: string}}
        - {name: with, in: query, description: "What neighbours list for this peer in passes_with, with commas between.", schema: {type: string}}
      responses:
        "200":
          description: Its state here, and the neighbours that it goes on to.
          content:
            application/json:
              schema:
                type: object
                required: [transaction, state, passes_to]
                properties:
                  transaction: {type: string}
                  state: {enum: [shown, lost, held, unaffected, not_yet]}
                  loss:
                    type: object
                    description: A value of the transaction that has lost, or else one that its insert has displaced.
                    required: [table, key, column, loser, winner, collision, message]
                    properties:
                      table: {type: string}
                      key: {$ref: "#/components/schemas/Cells"}
                      column: {type: string}
                      loser: {type: string}
                      winner: {type: [string, "null"]}
                      collision: {type: boolean}
                      message: {type: string}
                  hold: {$ref: "#/components/schemas/Hold"}
                  deletes_rows_of: {$ref: "#/components/schemas/Names"}
                  accepts_delete: {const: true}
                  clears_values_of: {$ref: "#/components/schemas/Names"}
                  accepts_null: {const: true}
                  removed: {const: true}
                  undone: {const: true}
                  passing: {const: true}
                  passes_to: {$ref: "#/components/schemas/Names"}
                  passes_with: {type: object, additionalProperties: {$ref: "#/components/schemas/Names"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      summary: Report the peer's state and links
      responses:
        "200":
          description: The status, in every state of the peer.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/attachment:
    put:
      operationId: reportAttachment
      summary: Say how attach is doing, for the status and the metrics
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Attachment"}}}
      responses:
        "200":
          description: It is noted.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endAttachment
      summary: Say that no database is attached any more
      responses:
        "200":
          description: It is noted.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/attachment/transactions:
    post:
      operationId: commitInTurn
      summary: Commit transactions in their order, up to the first that is refused
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, maxItems: 100, items: {type: object, description: "The body of a transaction, with an id."}}}}
      responses:
        "200":
          description: Those before the first that was not committed.
          content: {application/json: {schema: {type: object, required: [transactions], properties: {transactions: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/offline:
    put:
      operationId: setOffline
      summary: Go offline or online
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Offline"}}}
      responses:
        "200":
          description: The choice is on disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/Offline"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/network:
    get:
      operationId: network
      summary: Describe this peer's tables and the network's mappings
      responses:
        "200":
          description: The definition that the peer runs.
          content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: health
      summary: Say whether the peer takes edits and answers queries
      responses:
        "200":
          description: It does.
          content: {application/json: {schema: {type: object, properties: {healthy: {const: true}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/dependents:
    post:
      operationId: dependents
      summary: Count for crosswalk apply what up to 2,000 rows of a table would lose with some mappings
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [table, mappings]
              properties:
                table: {type: string}
                mappings: {type: string, description: "Their names, with commas between them."}
                after: {type: string, description: The `next` of the last answer.}
      responses:
        "200":
          description: The rows that would go, and the values that would leave other rows. By column, the values of held updates.
          content: {application/json: {schema: {type: object, properties: {rows: {type: integer}, values: {type: integer}, held: {type: object}, next: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clock:
    get:
      operationId: clock
      summary: Tell crosswalk apply how far the peer's stamps have come
      responses:
        "200":
          description: No transaction that the peer has made or heard of is later.
          content: {application/json: {schema: {type: object, properties: {clock: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: backup
      summary: Copy the peer's data
      responses:
        "200":
          description: A file for crosswalk restore.
          content: {application/zip: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    get:
      operationId: revocations
      summary: List the revoked certificates
      security: []
      responses:
        "200":
          description: An X.509 revocation list, signed by the network's authority.
          content: {application/x-pem-file: {}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: Report metrics
      responses:
        "200":
          description: The text format of Prometheus.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The content of NETWORK/secrets/PEER/token or read-token, or a person's token."}
  responses:
    Error:
      description: The statuses and codes are listed in api.md.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code: {type: string}
                  message: {type: string}
                  edits: {type: array, items: {type: integer}, description: The places of the expects whose rows are gone.}
  schemas:
    Names: {type: array, items: {type: string}}
    Value:
      oneOf:
        - type: [number, string, boolean, "null"]
        - type: object
          required: [placeholder]
          additionalProperties: false
          properties:
            placeholder: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
    Cells:
      type: object
      description: Values by column name.
      additionalProperties: {$ref: "#/components/schemas/Value"}
    Row: {oneOf: [{$ref: "#/components/schemas/Cells"}, {type: "null"}]}
    Edit:
      oneOf:
        - type: object
          required: [op, table, row]
          additionalProperties: false
          properties:
            op: {enum: [insert, upsert]}
            table: {type: string}
            row: {$ref: "#/components/schemas/Cells"}
            overriding: {type: boolean, description: An insert may give a value to a column that is GENERATED ALWAYS.}
        - type: object
          required: [op, table, key, row]
          additionalProperties: false
          properties:
            op: {const: expect}
            or_merge: {type: boolean}
            birth: {type: string}
            recognised_by: {$ref: "#/components/schemas/Cells"}
            table: {type: string}
            key: {$ref: "#/components/schemas/Cells"}
            row: {$ref: "#/components/schemas/Row"}
        - type: object
          required: [op, table, key, set]
          additionalProperties: false
          properties:
            op: {const: update}
            table: {type: string}
            key: {$ref: "#/components/schemas/Cells"}
            set: {$ref: "#/components/schemas/Cells"}
        - type: object
          required: [op, table, key]
          additionalProperties: false
          properties:
            op: {const: delete}
            table: {type: string}
            key: {$ref: "#/components/schemas/Cells"}
        - type: object
          required: [op, transaction]
          dependentRequired: {table: [key], key: [table]}
          additionalProperties: false
          properties:
            op: {const: undo}
            transaction: {type: string}
            table: {type: string}
            key: {$ref: "#/components/schemas/Cells"}
    KeyedRow:
      type: object
      required: [table, key, row]
      properties:
        table: {type: string}
        key: {$ref: "#/components/schemas/Cells"}
        row: {$ref: "#/components/schemas/Row"}
        left: {type: string, description: The birth of the row that has left this key.}
        came: {type: string, description: The birth of the row that has come to this key.}
    Explanation:
      type: object
      required: [table, key, row, existence, cells]
      properties:
        table: {type: string}
        key: {$ref: "#/components/schemas/Cells"}
        row: {$ref: "#/components/schemas/Row"}
        hidden: {$ref: "#/components/schemas/Names", description: The columns that are null because a person may not read them in this row.}
        writable: {$ref: "#/components/schemas/Names", description: Those that she may write there.}
        existence: {$ref: "#/components/schemas/Sources"}
        cells:
          type: array
          items:
            type: object
            required: [column, sources]
            properties:
              column: {type: string}
              sources: {$ref: "#/components/schemas/Sources"}
    Hold:
      type: object
      required: [transaction, reason, message, lifts_when, table, key]
      properties:
        transaction: {type: string}
        reason: {enum: [foreign_key, unique, not_null, check, type, row_held, waiting_for_peer, forbidden]}
        message: {type: string}
        lifts_when: {type: string}
        table: {type: string}
        key: {$ref: "#/components/schemas/Cells"}
    Sources:
      type: array
      items:
        type: object
        required: [value, origin, transaction, stamp, time, route, witness, state]
        properties:
          value: {$ref: "#/components/schemas/Value"}
          origin: {type: string}
          transaction: {type: string}
          stamp: {type: string}
          time: {type: string, format: date-time}
          route: {$ref: "#/components/schemas/Names"}
          witness: {type: string}
          state: {enum: [shown, agrees, lost, overridden, filled, hidden, orphaned, removed, held, arriving]}
          by: {type: string}
          because: {type: string}
          used: {const: true}
    Network:
      type: object
      required: [peer, may_write, deletes_accepted_by, tables, peers, apis, mappings]
      properties:
        peer: {type: string}
        may_write: {type: boolean, description: Whether the token of this request may commit edits.}
        user: {type: string, description: The person whose token it is.}
        people: {type: string, description: "For a token of the peer itself: changes whenever a person is added or removed."}
        deletes_accepted_by: {$ref: "#/components/schemas/Names"}
        schema: {type: string, description: Changes whenever the definition of a table does.}
        tables:
          type: array
          items:
            type: object
            required: [name, key, uniques, foreign_keys, columns]
            properties:
              name: {type: string}
              key: {$ref: "#/components/schemas/Names"}
              may_write: {type: boolean, description: Only for a person. Whether she may write any of it.}
              may_insert: {type: boolean, description: Only for a person.}
              may_delete: {type: boolean, description: Only for a person.}
              uniques: {type: array, items: {$ref: "#/components/schemas/Names"}}
              checks:
                type: array
                items:
                  type: object
                  properties:
                    text: {type: string, description: "As it was written, on one line."}
                    digest: {type: string, description: Changes whenever its meaning does.}
                    columns: {$ref: "#/components/schemas/Names", description: "Those that it names, in that order, by their present names."}
              foreign_keys:
                type: array
                items:
                  type: object
                  required: [columns, parent, parent_columns, on_delete, on_update]
                  properties:
                    columns: {$ref: "#/components/schemas/Names"}
                    parent: {type: string}
                    parent_columns: {$ref: "#/components/schemas/Names"}
                    on_delete: {enum: [no_action, restrict, cascade, set_null, set_default]}
                    on_update: {enum: [no_action, restrict, cascade, set_null, set_default]}
              columns:
                type: array
                items:
                  type: object
                  required: [name, type, not_null, default]
                  properties:
                    name: {type: string}
                    type: {type: string}
                    not_null: {type: boolean}
                    may_write: {type: boolean, description: Only for a person.}
                    default: {$ref: "#/components/schemas/Value"}
                    generated: {enum: [identity, identity_always, uuid, now, today]}
        peers: {$ref: "#/components/schemas/Names"}
        apis: {type: object, description: Each peer's address., additionalProperties: {type: string}}
        mappings:
          type: array
          items:
            type: object
            required: [name, source, target, reads, writes]
            properties:
              name: {type: string}
              source: {type: string}
              target: {type: string}
              reads: {$ref: "#/components/schemas/Names"}
              writes: {$ref: "#/components/schemas/Names"}
    ListedRows:
      type: object
      required: [count, rows]
      properties:
        count: {type: integer}
        rows: {$ref: "#/components/schemas/Names"}
    Attachment:
      type: object
      required: [sending_lag_seconds, arrival_lag_seconds, held, orphaned, problem]
      properties:
        sending_lag_seconds: {type: integer}
        arrival_lag_seconds: {type: integer}
        held: {type: integer}
        orphaned: {type: integer}
        problem: {type: [string, "null"]}
    Status:
      type: object
      required: [peer, state, waiting_for, definition, behind, ahead, changing, offline, held, placeholders, collisions, orphans, stopped, on_one_disk, lost_with, idle, activity, links]
      properties:
        peer: {type: string}
        state: {enum: [ready, recovering, failed]}
        problem: {type: string}
        waiting_for: {$ref: "#/components/schemas/Names"}
        definition: {type: string}
        behind: {$ref: "#/components/schemas/Names"}
        ahead: {$ref: "#/components/schemas/Names"}
        changing: {type: boolean}
        offline: {type: boolean}
        held: {type: integer}
        placeholders: {type: integer}
        stopped: {$ref: "#/components/schemas/Names"}
        collisions: {$ref: "#/components/schemas/ListedRows"}
        orphans: {$ref: "#/components/schemas/ListedRows"}
        on_one_disk: {type: integer}
        attachment: {$ref: "#/components/schemas/Attachment"}
        lost_with: {$ref: "#/components/schemas/Names"}
        idle: {type: boolean}
        activity: {type: integer}
        links:
          type: array
          items:
            type: object
            required: [peer, connected, backlog, incoming, held]
            properties:
              peer: {type: string}
              connected: {type: boolean}
              backlog: {type: integer}
              incoming: {type: integer}
              held: {type: integer}
              first_in_line: {type: string, format: date-time}
        oldest_hold: {type: string, format: date-time}
    Offline:
      type: object
      required: [offline]
      additionalProperties: false
      properties:
        offline: {type: boolean}
