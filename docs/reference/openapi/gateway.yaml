openapi: 3.1.0
info:
  title: storesum gateway
  version: "1"
  description: The API of one store's gateway, for tills and the store's operator. See docs/reference/gateway.md. Under /v1, an unknown or repeated query parameter gets 400.
servers:
  - url: http://127.0.0.1:7600
    description: Plain HTTP on a loopback address, TLS on any other.
security:
  - adminToken: []
paths:
  /v1/transactions:
    post:
      summary: Save a batch of transactions
      description: >-
        The reply follows the fsync. After any error it is safe to send the same batch again.
        Limits are 32 MiB and 100,000 lines a request, and 1 MiB a line.
      security: [{posToken: []}, {adminToken: []}]
      parameters:
        - name: history
          in: query
          description: Accept transactions older than the correction window. Needs the admin token.
          schema: {type: boolean}
        - {name: derived_ids, in: query, schema: {type: boolean}, description: "An import has derived the ids, so a till can post the same transactions under others."}
        - {name: lane, in: query, schema: {type: string}, description: "The sender's lane. Alone, it asks for the cursor."}
        - {name: outbox, in: query, schema: {type: string}, description: The id of the sender's outbox.}
        - {name: previous_outbox, in: query, schema: {type: string}, description: "The cursor's id, if it is another."}
        - {name: first, in: query, schema: {type: integer}, description: The sequence number of the first line.}
        - {name: restart, in: query, schema: {type: boolean}, description: The batch starts at the outbox's oldest line.}
        - {name: since, in: query, schema: {type: string, format: date-time}, description: The start of the lane's claim.}
        - {name: through, in: query, schema: {type: string, format: date-time}, description: The end of the lane's claim.}
        - {name: except, in: query, schema: {type: string}, description: "Spans that the claim omits, as MS-MS,MS-MS."}
        - {name: copies, in: query, schema: {type: integer, enum: [1, 2]}, description: The copies of a sale at its reply.}
        - {name: protocol, in: query, schema: {type: integer, enum: [2]}, description: The sender's protocol version. Required with outbox.}
        - {name: secret, in: query, schema: {type: string}, description: Only a caller that repeats it gets the cursor.}
        - {name: sign_off, in: query, schema: {type: boolean}, description: The claim may exceed the gateway's clock.}
        - {name: losses, in: query, schema: {type: string}, description: Omitted spans in which lines may be lost.}
        - {name: pending, in: query, schema: {type: string}, description: Spans that earlier claims no longer cover.}
        - {name: confirmed, in: query, schema: {type: string}, description: When and where each line was confirmed.}
        - {name: doubts, in: query, schema: {type: string}, description: Ignored. An outbox of 0.6.0 sends it.}
        - {name: source, in: query, schema: {type: string, enum: [files]}, description: The lane's lines come from watched files.}
      requestBody:
        required: true
        content:
          application/jsonl:
            schema: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200": {$ref: "#/components/responses/IngestReport"}
        "409":
          description: >-
            No transaction was recorded. If the batch does not continue from its lane's cursor, the reply has lane, time,
            correction_window_days and tills_retry beside error. Otherwise the batch lacks the lane that its days need.
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/list:
    post:
      summary: One page of the retained transactions of some business dates, in order of arrival
      description: 403 unless the caller is on the store's machine. 409 for only the current day with Go's default User-Agent, which is how an importer of 0.5.0 starts. A page may be empty although more follow.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [dates]
              properties:
                dates: {type: array, items: {type: string, format: date}}
                cursor: {type: integer, description: The previous page's next_cursor.}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [transactions]
                properties:
                  next_cursor: {type: integer, description: Absent on the last page.}
                  transactions:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        type: {type: string, enum: [sale, return, void]}
                        time: {type: string, format: date-time}
                        original_id: {type: string, description: Empty for a sale or an unlinked return.}
                        units: {type: integer, description: The sum of the lines; 0 for a void.}
                        amount_cents: {type: integer, description: The sum of the lines; 0 for a void.}
                        own_refund_cents: {type: integer, description: The sum of the lines of a void whose original was unknown at its arrival.}
                        derived_id: {type: boolean, description: An import has derived the id.}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/remove:
    post:
      summary: Remove the transactions of a repeated export from days whose control totals differ
      description: 403 unless the caller is on the store's machine. A 409 names the obstacle, and removes nothing. A repeat removes nothing more.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [dates]
              properties:
                dates: {type: array, items: {type: string, format: date}}
                ids: {type: array, items: {type: string}}
                id_prefix: {type: string, description: Also selects each id that begins with it.}
                dry_run: {type: boolean, description: Only sums the selected transactions.}
      responses:
        "200":
          description: The sums of the selected transactions.
          content:
            application/json:
              schema:
                type: object
                required: [version, transaction_count, sales_cents, units, refund_cents, refund_units, footfall]
                properties:
                  version: {type: integer}
                  transaction_count: {type: integer}
                  sales_cents: {type: integer}
                  units: {type: integer}
                  refund_cents: {type: integer}
                  refund_units: {type: integer}
                  footfall: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/days/{date}/close:
    post:
      summary: Close a business day that has ended, and compare the tills' control totals with it
      description: >-
        It is safe to repeat; each control total replaces the earlier value of its own field. 409 if the day has not
        ended, or if remote callers have already changed its totals 3 times in the current business day.
      security: [{posToken: []}, {adminToken: []}]
      parameters:
        - {name: date, in: path, required: true, schema: {type: string, format: date}}
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ControlTotals"}
      responses:
        "200":
          description: The day is closed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DayClose"}
        default: {$ref: "#/components/responses/Error"}
  /v1/days/close:
    post:
      summary: Close several days in one commit, or none if the close of one would be refused
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [days]
              properties:
                days: {type: object, description: By date., additionalProperties: {$ref: "#/components/schemas/ControlTotals"}}
                asserted: {type: array, items: {type: string, format: date}, description: "The dates whose totals are an import's own sums. They never replace other totals, and any others replace them."}
      responses:
        "200":
          description: The days are closed.
          content:
            application/json:
              schema:
                type: object
                required: [days]
                properties:
                  days: {type: object, description: By date., additionalProperties: {$ref: "#/components/schemas/DayClose"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/days/unverified:
    post:
      summary: Make days inexact until their control totals agree
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                dates: {type: array, items: {type: string, format: date}}
                refund_times:
                  type: array
                  description: The Unix times of the import's returns and voids. The days that they change are unverified too.
                  items: {type: integer, format: int64}
                currencies:
                  type: array
                  description: The currencies that the import names. Its days stay unverified until the chain's is the same.
                  items: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/settle:
    post:
      summary: Release everything recorded so far
      description: >-
        From another machine, it only closes the ended days.
        From the store's machine without the local admin.token, it gets 403.
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/clock:
    post:
      summary: Advance the manual clock and run the releases that fall due
      description: 409 without --manual-clock; 400 for a time before the clock.
      requestBody: {$ref: "#/components/requestBodies/Time"}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/clock/confirm:
    post:
      summary: Confirm a jump of the system clock
      description: Send the true time. 409 unless the gateway's system clock is within 10 minutes of it.
      requestBody: {$ref: "#/components/requestBodies/Time"}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/role:
    get:
      summary: Whether this gateway is active or a standby
      security: [{posToken: []}, {adminToken: []}]
      responses:
        "200":
          description: The role. `epoch`, `fenced`, `failing` and `time` can be a second old.
          content:
            application/json:
              schema:
                type: object
                required: [role]
                properties:
                  role: {type: string, enum: [active, standby]}
                  epoch: {type: integer, description: The last epoch in which this disk was the store's writer.}
                  process_id: {type: string, description: Random.}
                  fenced: {type: boolean}
                  failing: {type: boolean, description: The disk fails.}
                  mirrored: {type: boolean, description: "It is active, and its standby has a current copy."}
                  reason: {type: string, description: Why a standby confirms nothing.}
                  time: {type: string, format: date-time, description: Only with a manual clock.}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Version, sync state, gaps and warnings
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [store, version, acked_version, connected]
                properties:
                  store: {type: string}
                  version: {type: integer}
                  acked_version: {type: integer, description: The newest version that a majority of replicas has fsynced.}
                  connected: {type: boolean}
                  fenced: {type: boolean, description: Another gateway has claimed this store.}
                  sync_error: {type: string}
                  chain_revision: {type: integer}
                  time: {type: string, format: date-time, description: The trusted clock.}
                  clock_confirmed: {type: boolean}
                  released_through: {type: string, format: date-time}
                  withholding:
                    type: array
                    items:
                      type: object
                      properties:
                        from: {type: string, format: date}
                        to: {type: string, format: date}
                  pending_returns: {type: boolean}
                  gaps:
                    type: array
                    items:
                      type: object
                      properties:
                        from: {type: string, format: date}
                        to: {type: string, format: date}
                        reason:
                          type: string
                          enum: [gateway_replaced, rejected_transactions, no_transactions, damaged_log,
                                 control_total_mismatch, second_gateway, wrong_clock, cleared, cleared_silence,
                                 outdated_calendar, missing_lane]
                  unverified:
                    type: array
                    description: The days that are not exact for lack of control totals.
                    items: {type: object, properties: {from: {type: string, format: date}, to: {type: string, format: date}}}
                  missing_totals:
                    type: array
                    description: The unverified days that watched files feed. Only agreeing control totals make them exact.
                    items: {type: object, properties: {from: {type: string, format: date}, to: {type: string, format: date}}}
                  unverifiable:
                    type: array
                    description: Those of them that no control totals make exact. They need the sale that the refund names, or the currency in the chain file.
                    items:
                      type: object
                      properties:
                        from: {type: string, format: date}
                        to: {type: string, format: date}
                        reason: {type: string, enum: [unconfirmed_currency, unlinked_refund]}
                  copies: {type: integer, description: "The store's machines, up to 2, that a transaction now reaches."}
                  lanes:
                    type: array
                    description: The lanes that are expected today. Local callers only.
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        covered_through: {type: string, format: date-time}
                        silent: {type: boolean, description: It does not cover the time of three minutes ago.}
                        one_copy: {type: boolean, description: It confirms sales that only its own machine has.}
                  rejected_count: {type: integer}
                  quarantined_count: {type: integer, description: Compared with adopted cells since the last restore. Local callers only.}
                  local_token_directory: {type: string, description: It has the admin.token that would make this caller local.}
                  warnings: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog:
    get:
      summary: The store's part of the current chain revision
      parameters:
        - {name: after, in: query, schema: {type: integer}, description: The reply is empty unless the revision is higher.}
      responses:
        "200":
          description: The catalog.
          content:
            application/json:
              schema:
                type: object
                properties:
                  catalog: {type: string, contentEncoding: base64, description: In the format of a bundle's catalog.}
        default: {$ref: "#/components/responses/Error"}
  /v1/totals:
    get:
      summary: Totals since the first sale; recorded = released + withheld
      description: >-
        Only a caller on the store's machine gets recorded and withheld. From a rebuild until the next connection, any other gets 503, here and from /v1/cells. Any other gets 503 while a new or rebuilt data
        directory has released cells, or a restarted gateway has released new ones, and has not reached an aggregator.
      responses:
        "200":
          description: The totals.
          content:
            application/json:
              schema:
                type: object
                required: [version, released, all_released]
                properties:
                  version: {type: integer}
                  all_released: {type: boolean, description: The released totals equal the recorded ones.}
                  recorded: {$ref: "#/components/schemas/Measures"}
                  released: {$ref: "#/components/schemas/Measures"}
                  withheld: {$ref: "#/components/schemas/Measures"}
                  local_token_directory: {type: string, description: It has the admin.token that would get recorded and withheld.}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells:
    get:
      summary: The released cells that overlap a range of business dates, at most 500,000
      description: A remote caller gets 503 in the same case as from /v1/totals.
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - name: view
          in: query
          description: "`all` adds the daily views, which repeat amounts of the partition."
          schema: {type: string, enum: [partition, all], default: partition}
      responses:
        "200":
          description: The cells.
          content:
            application/json:
              schema:
                type: object
                required: [version, cells]
                properties:
                  version: {type: integer}
                  cells: {type: array, items: {$ref: "#/components/schemas/Cell"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rejected:
    get:
      summary: The unresolved rejected transactions, oldest first
      responses:
        "200":
          description: The entries. A remote caller gets only sequence, code, day, other_day, possible_days and hides_no_amount.
          content:
            application/json:
              schema:
                type: object
                required: [rejected]
                properties:
                  rejected:
                    type: array
                    items:
                      type: object
                      properties:
                        sequence: {type: integer}
                        id: {type: string}
                        code: {$ref: "#/components/schemas/RejectionCode"}
                        message: {type: string}
                        day: {type: string, format: date, description: The business date that is listed as a gap.}
                        other_day: {type: string, format: date, description: "The day of arrival or the date by another clock, also a gap."}
                        possible_days: {type: array, items: {type: string, format: date}, description: "The other days that a line without a valid time may be of, also gaps."}
                        confirmed_at: {type: string, format: date-time, description: "When a relay confirmed a line that it has sent again."}
                        awaits_lanes: {type: boolean, description: "If true, the void becomes a gap once every lane has reported its time."}
                        may_reuse_id: {type: boolean, description: "If true, the void can be saved as ID@DATE if an old transaction has its id."}
                        hides_no_amount: {type: boolean, description: "If true, neither day is a gap."}
                        derived_id: {type: boolean, description: An import has derived the id.}
                        is_watched: {type: boolean, description: A relay's mapping has derived the id.}
                        is_malformed_void: {type: boolean, description: "If true, control totals do not end its gap."}
                        voided_id: {type: string, description: "The original of a void without an id. Any void of it resolves the entry."}
                        original_id: {type: string, description: "A transaction whose day the entry would change."}
                        original_day: {type: string, format: date, description: "That day, also a gap, once a release has found it."}
                        receipt_id: {type: string, description: "The original_id of a void."}
                        revised_days: {type: array, items: {type: string, format: date}, description: "Other days that the entry would change, also gaps."}
                        cleared_refund_days:
                          type: array
                          description: Days that an entry with a cleared day, or a late refund, would change. They are gaps until it is saved.
                          items: {type: object, properties: {from: {type: string, format: date}, to: {type: string, format: date}}}
                        original_before: {type: string, format: date-time, description: "The id is the original of a late refund, is dated no later, and may be deleted."}
                        rejected_at: {type: string, format: date-time}
                        transaction:
                          type: object
                          description: >-
                            The transaction, with shopper_hash instead of shopper. Absent for a malformed line.
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Report receipts that the caller could not turn into transactions
      description: Each date is a gap until a transaction with that id arrives or the id is resolved. A repeat adds nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                rejected:
                  type: array
                  items:
                    type: object
                    required: [id, date]
                    properties:
                      id: {type: string, maxLength: 128}
                      date: {type: string, format: date}
                      message: {type: string, description: Its first 300 characters are kept.}
                      original_id: {type: string, maxLength: 128, description: "The transaction that it voids or returns. Once that is recorded, its day is a gap while `date` is."}
                      is_void: {type: boolean, description: "If true, control totals do not end the gaps."}
                      derived_id: {type: boolean, description: An import has derived original_id.}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rejected/resolve:
    post:
      summary: Remove the rejected entries with these ids or sequences, and their gaps
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                ids: {type: array, items: {type: string}}
                sequences: {type: array, items: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rejected/resubmit:
    post:
      summary: Record rejected transactions again
      description: In the reply, a rejection's line is its entry's sequence. Its id and message are empty for a remote caller. A day with lanes gets 503 until an aggregator or the outboxes have its mark.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                sequences: {type: array, items: {type: integer}, description: "Default: each entry that has a transaction."}
                history: {type: boolean, description: Accept transactions older than the correction window.}
                id_suffix: {type: string, description: "Appended to the id of each conflict, which records it as another transaction."}
      responses:
        "200": {$ref: "#/components/responses/IngestReport"}
        default: {$ref: "#/components/responses/Error"}
  /v1/gaps:
    delete:
      summary: Turn the gaps of a range of business dates into cleared ones, and discard its rejected transactions
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      summary: The process is running
      security: []
      responses:
        "200": {description: Running.}
  /readyz:
    get:
      summary: The gateway can save transactions, connected or not
      security: []
      responses:
        "200": {description: Ready.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics
      security: []
      responses:
        "200": {description: The Prometheus text format.}
components:
  securitySchemes:
    posToken: {type: http, scheme: bearer, description: pos.token in the store's bundle.}
    adminToken: {type: http, scheme: bearer, description: admin.token in the store's bundle. Only the gateway's own copy makes a caller local.}
  parameters:
    From: {name: from, in: query, required: true, schema: {type: string, format: date}}
    To: {name: to, in: query, required: true, description: Inclusive., schema: {type: string, format: date}}
  requestBodies:
    Time:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [time]
            properties:
              time: {type: string, format: date-time}
  responses:
    Version:
      description: The store's durable version.
      content:
        application/json:
          schema:
            type: object
            required: [version]
            properties:
              version: {type: integer}
    IngestReport:
      description: What happened to each line.
      content:
        application/json:
          schema:
            type: object
            required: [accepted, duplicates, rejected]
            properties:
              accepted: {type: integer}
              duplicates: {type: integer}
              lane:
                type: object
                description: The cursor. Only the reply to a lane has this field and those up to awaited_totals.
                properties: {outbox: {type: string}, next_sequence: {type: integer}}
              time: {type: string, format: date-time, description: The gateway's clock.}
              correction_window_days: {type: integer}
              chain_revision: {type: integer, description: Send nothing to a gateway whose revision is below another's.}
              tills_retry: {type: boolean}
              duplicate_lines: {type: array, items: {type: integer}}
              protocol: {type: integer, description: The latest version of the lane protocol that the gateway accepts.}
              chain_id: {type: string}
              store_id: {type: string, description: Send nothing to a gateway of another chain or store than the first.}
              clock: {type: string, enum: [system, unverified, manual], description: Unverified until an aggregator or operator has agreed. Absent while the gateway's clock is unconfirmed.}
              last_batch_time: {type: string, format: date-time, description: Only for a caller with the secret of the cursor.}
              last_claim_time: {type: string, format: date-time, description: Rounded up to an hour.}
              awaited_totals:
                type: array
                description: The ended days of watched files for which the gateway has no control totals.
                items: {type: object, properties: {from: {type: string, format: date}, to: {type: string, format: date}}}
              rejected:
                type: array
                items:
                  type: object
                  properties:
                    line: {type: integer, description: 1-based; blank lines count.}
                    id: {type: string}
                    code: {$ref: "#/components/schemas/RejectionCode"}
                    message: {type: string}
    Error:
      description: >-
        400 invalid, 401 unauthorized, 403 forbidden, 409 conflict, 413 too_large, 503 unavailable or overloaded,
        507 disk_full. Retry a 503 or a 507.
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
  schemas:
    ControlTotals:
      type: object
      description: Each field that is present is compared. The totals never leave the store.
      properties:
        sales_cents: {type: integer}
        refund_cents: {type: integer, description: Refunds paid on the day.}
        footfall: {type: integer}
        transaction_count: {type: integer, description: "The sales, returns and voids that are dated on the day."}
        units: {type: integer, description: "The units of the sales, before returns."}
    DayClose:
      type: object
      required: [version, control_total_mismatch]
      properties:
        version: {type: integer}
        control_total_mismatch: {type: boolean, description: The day is a gap until the totals agree.}
        differing_fields: {type: array, items: {type: string, enum: [footfall, refund_cents, sales_cents, transaction_count, units]}}
        differences:
          type: object
          description: By differing field, the control total minus the recorded one. Local callers only.
          additionalProperties: {type: integer}
    RejectionCode: {type: string, enum: [invalid, conflict, too_old, future_time, store_closed, no_lane, verified_day, reported]}
    Transaction:
      type: object
      description: One line of the request. Unknown fields are ignored.
      required: [id, type, time]
      properties:
        id: {type: string, minLength: 1, maxLength: 128, description: Unique within the store.}
        type: {type: string, enum: [sale, return, void]}
        original_id: {type: string, description: "The sale of a return, or the sale or return of a void. A void needs it."}
        time: {type: string, format: date-time}
        currency: {type: string, description: "ISO 4217, in any letter case. One that differs from the chain file's is invalid."}
        derived_id: {type: boolean, description: "Set by a relay whose mapping has derived the id. An imported receipt with another lane or number is then a copy of it only with the same second, or shopper and lines."}
        starts_receipt: {type: boolean, description: "Set by a relay on a receipt such as 105/2, which is no part of 105. It is saved as 105/2~ if the two have one time."}
        category_hash: {type: string, description: "Set by a relay that has looked up category names. If the gateway has other categories, an unknown line makes its day's results by product inexact."}
        shopper:
          type: string
          description: A loyalty id or a payment token of at most 1,024 bytes, in any letter case. Only its keyed hash is stored.
        lines:
          type: array
          description: Required, except in a void.
          maxItems: 10000
          items:
            type: object
            required: [category, units, amount_cents]
            properties:
              category: {type: string, maxLength: 256}
              units: {type: integer}
              amount_cents: {type: integer, description: "The line's total after discounts, without tax. Positive in a return."}
    Measures:
      type: object
      required: [sales_cents, units, refund_cents, refund_units, footfall]
      properties:
        sales_cents: {type: integer}
        units: {type: integer}
        refund_cents: {type: integer}
        refund_units: {type: integer}
        footfall: {type: integer}
    Cell:
      type: object
      required: [day, last_day, view, shoppers]
      properties:
        day: {type: string, format: date}
        last_day: {type: string, format: date}
        hour: {type: [string, "null"], description: "Store-local, such as 2027-01-07T14. Null for a cell of whole days."}
        slot: {type: integer, description: "0 to 23; 24 more for a repeated hour; 48 for whole days."}
        view: {type: string, enum: [partition, breakdown_in, breakdown_out, refunds_paid, weekly_in, weekly_out]}
        product: {type: integer, description: The catalog's code for the category or the folded set.}
        category: {type: [string, "null"], description: Null for a folded cell.}
        department: {type: [string, "null"], description: Null for the rest of the store.}
        sales_cents: {type: integer}
        units: {type: integer}
        refund_cents: {type: integer}
        refund_units: {type: integer}
        footfall: {type: integer, description: "Baskets credited to this cell; only sums over all products are meaningful."}
        baskets: {type: integer, description: Baskets that contain the category.}
        exclusive_sales_cents: {type: integer, description: "In the breakdown_in cell of a rest of department, sales_cents again: no category with a breakdown_in cell of its own is in it."}
        exclusion_change_cents: {type: integer, description: "In the weekly_out cell of a category, the change of the week's folded sales that are known not to be of it."}
        shoppers: {type: integer, description: A lower bound on distinct shoppers.}
