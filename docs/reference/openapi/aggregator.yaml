openapi: 3.0.3
info:
  title: storesum aggregator
  version: "1"
  description: Any aggregator answers any query. docs/reference/queries.md defines the semantics. Later releases may add fields.
servers:
  - url: http://127.0.0.1:7500
    description: Plain HTTP on a loopback address; TLS, under the chain's analyst-ca.pem, on any other.
security: [{analystToken: []}, {operatorToken: []}]

paths:
  /v1/query:
    post:
      operationId: query
      summary: Query or export the chain's totals
      parameters:
        - {name: format, in: query, schema: {type: string, enum: [json, csv, xlsx, parquet], default: json}}
        - name: Storesum-Directory
          in: header
          description: With the binary encoding, the decimal fingerprint of the store directory that the client holds.
          schema: {type: string}
      requestBody:
        required: true
        description: At most 8 MiB.
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Query"}
            example: {from: "2027-01-01", to: "2027-01-07", group_by: [region, category], filter: {region: [north]}}
      responses:
        "200":
          description: The result. With format json, Accept may select the binary encoding of docs/internals/formats/result.md.
          headers:
            Server-Timing: {$ref: "#/components/headers/ServerTiming"}
            Content-Disposition: {description: For an export. The file name has the range and the status., schema: {type: string}}
          content:
            application/json: {schema: {$ref: "#/components/schemas/Result"}}
            application/vnd.storesum.result.v4: {}
            application/vnd.storesum.result.v3: {}
            application/vnd.storesum.result.v2: {}
            text/csv: {}
            application/vnd.openxmlformats-officedocument.spreadsheetml.sheet: {}
            application/vnd.apache.parquet: {}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/estimates/stock-outs:
    post:
      operationId: listStockOuts
      summary: List the categories that have probably run out on one day
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/EstimateRequest"}}
      responses:
        "200":
          description: See docs/reference/estimates.md.
          content:
            application/json: {schema: {$ref: "#/components/schemas/StockOuts"}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/estimates/hourly-sales:
    post:
      operationId: estimateHourlySales
      summary: Estimate one category's hourly sales on up to 7 closed days
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/EstimateRequest"}}
      responses:
        "200":
          description: See docs/reference/estimates.md.
          content:
            application/json: {schema: {$ref: "#/components/schemas/HourlyEstimates"}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/explain:
    post:
      operationId: explainChange
      summary: Split a change of sales by its factors, regions, stores and categories
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ExplainRequest"}}
      responses:
        "200":
          description: See docs/reference/explain.md.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Explanation"}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/export:
    parameters:
      - {name: format, in: query, schema: {type: string, enum: [csv, xlsx, parquet], default: csv}}
      - name: control
        in: query
        description: A store group. The table is then the lift of the query's stores over it, and needs compare_days.
        schema: {type: string}
    get:
      operationId: getExport
      summary: Export the query in the URL as a readable table
      security: [{analystToken: []}, {operatorToken: []}, {basicToken: []}]
      parameters:
        - name: query
          in: query
          description: The query flags of storesum query. docs/analysts/exports.md has the rules.
          schema: {type: object, additionalProperties: {type: string}}
          example: {range: last_week, group_by: "region,store", order_by: -sales_cents}
      responses: &exportResponses
        "200":
          description: The table.
          headers:
            Storesum-Status: {required: true, schema: {type: string, enum: [complete, partial]}}
            Content-Disposition: {description: "The file name has the dimensions, range and status.", schema: {type: string}}
          content:
            text/csv: {}
            application/vnd.openxmlformats-officedocument.spreadsheetml.sheet: {}
            application/vnd.apache.parquet: {}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    post:
      operationId: postExport
      summary: Export the query in the body as a readable table
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses: *exportResponses
  /v1/batch:
    post:
      operationId: queryBatch
      summary: Run up to 16 queries on one snapshot
      parameters:
        - name: format
          in: query
          description: With packed, the reply has the members of docs/internals/formats/batch.md in place of those described here.
          schema: {type: string, enum: [json, packed], default: json}
        - {name: If-None-Match, in: header, description: The ETag of an earlier reply., schema: {type: string}}
        - {name: Storesum-Known-Versions, in: header, description: "With packed, the ids of earlier lists of versions, or none.", schema: {type: string}}
      requestBody:
        required: true
        description: At most 8 MiB.
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [queries]
              properties:
                queries: {type: array, minItems: 1, maxItems: 16, items: {$ref: "#/components/schemas/Query"}}
                known_revision: {type: integer, description: The chain revision whose store_ids the caller has.}
      responses:
        "200":
          description: The results.
          headers: {ETag: {schema: {type: string}}, Server-Timing: {$ref: "#/components/headers/ServerTiming"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
        "304": {description: "At confirmed cuts, the reply that had the ETag still holds."}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/catalog:
    get:
      operationId: getDimensions
      summary: List the ids and names that a query can use
      responses:
        "200": {description: The current chain revision., content: {application/json: {schema: {$ref: "#/components/schemas/Dimensions"}}}}
        "304": {description: The reply whose ETag is in If-None-Match still holds.}
        "503": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the state of this node, its peers and its shards
      responses:
        "200": {description: The node's own view., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: getChanges
      summary: Get the next page of store-days that differ from what a cursor describes. See docs/reference/changes.md.
      parameters:
        - {name: cursor, in: query, allowEmptyValue: true, schema: {type: string}, description: That of the last page. An empty one starts with all history.}
        - {name: page_bytes, in: query, schema: {type: integer, minimum: 1}, description: Lowers the page's target size from 2 MiB of the binary encoding.}
      responses:
        "200": {$ref: "#/components/responses/Changes"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    post:
      operationId: postChanges
      summary: The same, for a cursor that is too long for a URL
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {type: object, properties: {cursor: {type: string}, page_bytes: {type: integer, minimum: 1}}}
      responses:
        "200": {$ref: "#/components/responses/Changes"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/stores:
    get:
      operationId: listStores
      summary: Get each store's health, merged from every aggregator that responds
      responses:
        "200": {description: The stores., content: {application/json: {schema: {$ref: "#/components/schemas/StoreList"}}}}
        "304": {description: The list still has the entity tag in If-None-Match.}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/store-lists:
    get:
      operationId: listStoreLists
      summary: Get the caller's own store lists, the shared ones and those of each id
      parameters: [{name: id, in: query, schema: {type: array, items: {type: string}}}]
      responses:
        "200":
          description: The lists that have only the token's stores, by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedStoreLists"}}}
        "304": {description: The reply still has the entity tag in If-None-Match.}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    post:
      operationId: saveStoreList
      summary: Save an immutable store list
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewStoreList"}}}
      responses:
        "200":
          description: A majority has saved it. Repeating the request is harmless.
          content: {application/json: {schema: {type: object}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/store-lists/delete:
    post:
      operationId: deleteStoreList
      summary: Delete a store list, as its owner or the operator
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
      responses:
        "200":
          description: A majority has saved the deletion.
          content: {application/json: {schema: {type: object}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/alerts/rules:
    get:
      operationId: listRules
      summary: Get the caller's alerts and scheduled reports, or everybody's as the operator
      responses:
        "200":
          description: The rules by name, and the destinations that the chain file allows.
          content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    post:
      operationId: saveRule
      summary: Save an immutable alert or scheduled report
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Rule"}}}
      responses:
        "200":
          description: A majority has saved it. Repeating the request is harmless.
          content: {application/json: {schema: {type: object}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/alerts/rules/delete:
    post:
      operationId: deleteRule
      summary: Delete a rule and cancel its pending deliveries, as its owner or the operator
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
      responses:
        "200":
          description: A majority has saved the deletion.
          content: {application/json: {schema: {type: object}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/alerts/notifications:
    get:
      operationId: listNotifications
      summary: Get up to 50 of the caller's notifications, or of everybody's as the operator
      parameters:
        - {name: rule, in: query, description: Only those of the rule with this id, schema: {type: string}}
        - {name: cursor, in: query, description: The next_cursor of the previous page, schema: {type: string}}
      responses:
        "200":
          description: The newest first, without those of stores that the caller may no longer see.
          content: {application/json: {schema: {$ref: "#/components/schemas/NotificationList"}}}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/revocations:
    get:
      operationId: getRevocations
      summary: List the revoked certificates
      security: []
      responses:
        "200":
          description: The serial numbers, as of this node's chain revision.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocations"}}}
  /v1/sign-in:
    get:
      operationId: getSignInStatus
      summary: Tell whether the chain has single sign-on
      security: []
      responses:
        "200":
          description: The setting.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInStatus"}}}
  /v1/sign-in/start:
    post:
      operationId: startSignIn
      summary: Start an authorization code flow with PKCE
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignInRequest"}}}
      responses:
        "200":
          description: The client keeps state and verifier, and opens url.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInAttempt"}}}
        "400": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/sign-in/finish:
    post:
      operationId: finishSignIn
      summary: Exchange the provider's authorization code for a session
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignInCallback"}}}
      responses:
        "200":
          description: The session.
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/sign-out:
    post:
      operationId: signOut
      summary: End the session of the bearer token
      security: [{analystToken: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "204": {description: A majority has saved the sign-out.}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/gaps/clear:
    post:
      operationId: clearGaps
      summary: Have a connected gateway clear its gaps, and its rejected transactions, in a range of dates
      security: [{operatorToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [store, from, to]
              properties:
                store: {type: string}
                from: {$ref: "#/components/schemas/Date"}
                to: {$ref: "#/components/schemas/Date"}
      responses:
        "200": {description: The store has only cleared gaps in the range., content: {application/json: {schema: {$ref: "#/components/schemas/StoreHealth"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/replica/totals:
    get:
      operationId: getReplicaTotals
      summary: Sum this node's own copy of each store, without asking the other replicas
      responses:
        "200": {description: One entry per store that the node holds., content: {application/json: {schema: {$ref: "#/components/schemas/ReplicaTotals"}}}}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/catalog:
    get:
      operationId: getCatalog
      summary: Get the compiled catalog
      security: [{operatorToken: []}]
      responses:
        "200": {description: The node's newest revision., content: {application/json: {schema: {$ref: "#/components/schemas/Catalog"}}}}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
  /v1/admin/record:
    get:
      operationId: getRecord
      summary: Get the signed catalog, confirmed by a majority if one answers within 2 s
      security: [{operatorToken: []}]
      parameters:
        - {name: since, in: query, description: The hash of a header whose objects the caller has., schema: {type: string}}
      responses:
        "200": {description: The record., content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    put:
      operationId: commitRecord
      summary: Commit a signed edit on a majority. After a 503 it may still commit.
      security: [{operatorToken: []}]
      parameters:
        - {name: If-Match, in: header, required: true, description: The tag of the edited record., schema: {type: string}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CatalogUpdate"}}}}
      responses:
        "200": {description: The installed record., content: {application/json: {schema: {$ref: "#/components/schemas/RecordResult"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/record/offer:
    post:
      operationId: offerRecord
      summary: Hand back a whole signed catalog. A fork is recorded, and gets a 409.
      security: [{operatorToken: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CatalogUpdate"}}}}
      responses:
        "200": {description: The installed record., content: {application/json: {schema: {$ref: "#/components/schemas/RecordResult"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/record/recover:
    post:
      operationId: recoverRecord
      summary: Install a whole signed descendant of the node's catalog, without a quorum
      security: [{operatorToken: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CatalogUpdate"}}}}
      responses:
        "200": {description: The installed record., content: {application/json: {schema: {$ref: "#/components/schemas/RecordResult"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
        "507": {$ref: "#/components/responses/Error"}
  /v1/admin/users/subjects:
    post:
      operationId: listSubjects
      summary: List the identity provider's subjects whose tokens have had a name
      security: [{operatorToken: []}]
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [user], properties: {user: {type: string}}}}}}
      responses:
        "200": {description: The subjects., content: {application/json: {schema: {type: object, required: [subjects], properties: {subjects: {type: array, items: {type: string}}}}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/barrier:
    post:
      operationId: awaitBarrier
      summary: Confirm that this node has caught up with a quorum on every store that it holds, and has built the sums of its new shards
      security: [{operatorToken: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Barrier"}}}}
      responses:
        "200": {description: The node has caught up., content: {application/json: {schema: {$ref: "#/components/schemas/Barrier"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/backup:
    post:
      operationId: readForBackup
      summary: Read versions or cells for storesum backup
      description: The bodies are the request and response of docs/internals/formats/backup.md.
      security: [{operatorToken: []}]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: The BackupResponse., content: {application/octet-stream: {}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/admin/backup/completed:
    post:
      operationId: recordBackup
      summary: Record that storesum backup has just succeeded, for this node's metrics
      security: [{operatorToken: []}]
      responses:
        "204": {description: The time is saved.}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
  /v1/clock:
    post:
      operationId: setClock
      summary: Set the clock of an aggregator that was started with --manual-clock
      security: [{operatorToken: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Clock"}}}}
      responses:
        "200": {description: The new time., content: {application/json: {schema: {$ref: "#/components/schemas/Clock"}}}}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the process serves HTTP
      security: []
      responses:
        "200": {description: It does., content: {text/plain: {}}}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node has recovered every store that it holds, apart from shards that are moving to it
      security: []
      responses:
        "200": {description: It has., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      security: []
      responses:
        "200": {description: The text exposition format., content: {text/plain: {}}}

components:
  securitySchemes:
    analystToken:
      type: http
      scheme: bearer
      description: A named token, the content of analyst.token, a session's token or the provider's access token.
    basicToken: {type: http, scheme: basic, description: Any user name with a token as the password.}
    operatorToken: {type: http, scheme: bearer, description: The content of operator.token.}
  headers:
    ServerTiming: {description: "The durations queue, barrier, scan and encode, in milliseconds.", schema: {type: string}}
  responses:
    Changes:
      description: One page. Save all of it, with its cursor, in one transaction.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Changes"}}
        application/vnd.storesum.changes.v1: {schema: {type: string, format: binary}}
    Error:
      description: A refusal. docs/reference/api.md lists the codes.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {type: object, required: [code, message], properties: {code: {type: string}, message: {type: string}}}
  schemas:
    Date: {type: string, format: date}
    IDs: {type: array, items: {type: string}}
    Versions:
      type: object
      description: Store id to version. 0 means that nothing has been received.
      additionalProperties: {type: integer, format: int64, minimum: 0}
    Query:
      type: object
      additionalProperties: false
      description: Needs from and to, or range.
      properties:
        from: {$ref: "#/components/schemas/Date"}
        to: {$ref: "#/components/schemas/Date"}
        range:
          type: string
          pattern: "^(today|yesterday|(week|month|period|quarter|year)_to_date|last_(week|month|period|quarter|year|[1-9][0-9]{0,2}_(days|weeks)))$"
        group_by:
          type: array
          items:
            anyOf:
              - type: string
                enum: [region, store, store_group, department, category, day, week, month, day_of_week, fiscal_week,
                       fiscal_period, fiscal_quarter, fiscal_year, hour, hour_of_day, utc_hour]
              - {type: string, pattern: '^attribute\..+$'}
        filter: {$ref: "#/components/schemas/Filter"}
        measures:
          type: array
          description: The default is the first five.
          items:
            type: string
            enum: [sales_cents, units, refund_cents, refund_units, footfall, net_cents, average_basket_cents,
                   unit_price_cents, return_rate_bp, folded_sales_cents, own_cell_count, own_cell_rate_bp]
        columns:
          type: array
          description: Exactly the measure columns to return, in place of measures.
          items: {type: string, example: net_cents_change_bp}
        bounds: {type: boolean, default: false, description: "Add M_low, M_high and the rows with only folded cells."}
        order_by: {type: string, description: "Any measure column, with a - prefix for descending order."}
        limit: {type: integer, minimum: 0}
        offset: {type: integer, minimum: 0}
        min_versions: {$ref: "#/components/schemas/Versions"}
        allow_partial: {type: boolean, default: false}
        refund_basis: {type: string, enum: [sale_date, return_date], description: "Without it, refunds count by sale date, and their changes are null within the correction window."}
        compare_days: {type: integer, minimum: 0, description: Compare like for like with the range that many days earlier.}
        also_compare_days: {type: integer, minimum: 0, description: "A second comparison, in columns that end in _2."}
        stores_of:
          type: integer
          minimum: 0
          description: In a batch, keep only the stores in the rows of the earlier query with this index.
        coverage_details: {type: boolean, default: false, description: Add coverage.behind_since.}
    Filter:
      type: object
      additionalProperties: false
      properties:
        region: {$ref: "#/components/schemas/IDs"}
        store: {$ref: "#/components/schemas/IDs"}
        department: {$ref: "#/components/schemas/IDs"}
        category: {$ref: "#/components/schemas/IDs"}
        hour_of_day: {type: array, items: {type: integer, minimum: 0, maximum: 23}}
        store_group: {$ref: "#/components/schemas/IDs"}
        attribute: {type: object, additionalProperties: {$ref: "#/components/schemas/IDs"}}
    EstimateRequest:
      type: object
      additionalProperties: false
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        range: {type: string, description: As in a query.}
        filter: {$ref: "#/components/schemas/Filter"}
    EstimateCoverage:
      type: object
      description: The stores that the coverage of a query would name, for any day that the estimate has read.
      required: [unavailable, behind, withholding, with_gaps, posted_late, unverified]
      additionalProperties: {type: array, items: {type: string}}
    StockOuts:
      type: object
      required: [status, coverage, chain_revision, versions, day, checked_store_count, store_count, stock_outs]
      properties:
        status: {type: string, enum: [complete, partial]}
        coverage: {$ref: "#/components/schemas/EstimateCoverage"}
        chain_revision: {type: integer}
        versions: {type: object, additionalProperties: {type: integer}}
        day: {type: string, format: date}
        checked_store_count: {type: integer}
        store_count: {type: integer, description: The selected stores with sales on the day.}
        stock_outs:
          type: array
          items:
            type: object
            required: [store, category, since, usual_sales_cents]
            properties:
              store: {type: string}
              category: {type: string}
              since: {type: string, description: "Store-local, such as 2027-01-07T14."}
              usual_sales_cents: {type: integer, description: The mean of the same hours on the 7 days before.}
    HourlyEstimates:
      type: object
      required: [status, coverage, chain_revision, versions, hours]
      properties:
        status: {type: string, enum: [complete, partial]}
        coverage: {$ref: "#/components/schemas/EstimateCoverage"}
        chain_revision: {type: integer}
        versions: {type: object, additionalProperties: {type: integer}}
        hours:
          type: array
          items:
            type: object
            required: [hour, sales_cents, estimated_sales_cents]
            properties:
              hour: {type: string, description: "Store-local, such as 2027-01-07T14."}
              sales_cents: {type: integer, description: The figure of a query.}
              estimated_sales_cents: {type: integer}
    ExplainRequest:
      type: object
      additionalProperties: false
      required: [compare_days]
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        range: {type: string, description: As in a query.}
        filter: {$ref: "#/components/schemas/Filter"}
        compare_days: {type: integer}
        limit: {type: integer, default: 10, description: "The rows of each ranking, at most 1,000."}
    Explanation:
      type: object
      required: [status, coverage, chain_revision, versions, from, to, is_exact, uncompared, sales_cents, current_cents,
                 previous_cents, change, parts, regions, stores, categories]
      properties:
        status: {type: string, enum: [complete, partial]}
        coverage: {$ref: "#/components/schemas/EstimateCoverage"}
        chain_revision: {type: integer}
        versions: {type: object, additionalProperties: {type: integer}}
        from: {type: string, format: date}
        to: {type: string, format: date}
        is_exact: {type: boolean}
        uncompared: {type: array, items: {type: string}}
        sales_cents: {type: integer}
        current_cents: {type: integer, nullable: true}
        previous_cents: {type: integer, nullable: true}
        change: {nullable: true, allOf: [{$ref: "#/components/schemas/SalesChange"}]}
        parts: {$ref: "#/components/schemas/ChangeParts"}
        regions: {$ref: "#/components/schemas/Ranking"}
        stores: {$ref: "#/components/schemas/Ranking"}
        categories: {$ref: "#/components/schemas/Ranking"}
    SalesChange:
      type: object
      required: [cents, low_cents, high_cents]
      properties:
        cents: {type: integer}
        low_cents: {type: integer, nullable: true}
        high_cents: {type: integer, nullable: true}
    ChangeParts:
      type: object
      required: [baskets_cents, penetration_cents, units_cents, price_cents, unsplit_cents]
      additionalProperties: {type: integer}
    Ranking:
      type: object
      required: [rows, other_count, other_cents, unattributed_cents]
      properties:
        rows:
          type: array
          items:
            type: object
            required: [id, current_cents, previous_cents, change, is_bound]
            properties:
              id: {type: string}
              current_cents: {type: integer, nullable: true}
              previous_cents: {type: integer, nullable: true}
              change: {$ref: "#/components/schemas/SalesChange"}
              is_bound: {type: boolean}
              parts: {$ref: "#/components/schemas/ChangeParts"}
        other_count: {type: integer}
        other_cents: {type: integer}
        unattributed_cents: {type: integer}
    Measures:
      type: object
      description: >-
        The selected measures. compare_days adds M_current, M_previous, M_change, M_change_low and M_change_high for each
        measure M, and compared_count. A product or hour filter adds M_low and M_high. A value is null where it is
        undefined, folded or missing.
      additionalProperties: {type: integer, format: int64, nullable: true}
    Row:
      type: object
      description: The group_by dimensions, null where the row's cells are coarser, followed by the members of Measures.
      properties:
        region: {type: string}
        store: {type: string}
        department: {type: string, nullable: true}
        category: {type: string, nullable: true}
        store_group: {type: string}
        day: {type: string, format: date}
        week: {type: string, format: date}
        month: {type: string, example: 2027-01}
        day_of_week: {type: string, example: monday}
        fiscal_week: {type: string, example: FY2026-W49}
        fiscal_period: {type: string, example: FY2026-P12}
        fiscal_quarter: {type: string, example: FY2026-Q4}
        fiscal_year: {type: string, example: FY2026}
        hour: {type: string, pattern: '^\d{4}-\d\d-\d\dT\d\d$', nullable: true}
        hour_of_day: {type: integer, minimum: 0, maximum: 23, nullable: true}
        utc_hour: {type: string, format: date-time, nullable: true}
      additionalProperties:
        description: A measure column, or the string value of an attribute.NAME dimension.
        nullable: true
        oneOf: [{type: integer, format: int64}, {type: string}]
    Result:
      type: object
      required: [status, is_exact, from, to, rows, total, unallocated, versions, chain_revision, coverage]
      properties:
        status: {type: string, enum: [complete, partial]}
        is_exact: {type: boolean}
        from: {$ref: "#/components/schemas/Date"}
        to: {$ref: "#/components/schemas/Date"}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        total: {$ref: "#/components/schemas/Measures"}
        unallocated: {$ref: "#/components/schemas/Measures"}
        versions: {$ref: "#/components/schemas/Versions"}
        chain_revision: {type: integer}
        coverage:
          type: object
          required: [through, has_ended, behind, withholding, posted_late, gaps, unavailable, pending_return_store_count]
          properties:
            through: {type: string, format: date-time}
            has_ended: {type: boolean}
            no_data_before: {type: string, format: date, nullable: true}
            posted_late: {$ref: "#/components/schemas/IDs"}
            behind: {$ref: "#/components/schemas/IDs"}
            behind_since:
              type: object
              description: Store id to the time up to which it has released; null if that is unknown.
              additionalProperties: {type: string, format: date-time, nullable: true}
            withholding: {$ref: "#/components/schemas/IDs"}
            gaps:
              type: array
              items:
                type: object
                required: [store, from, to, reason]
                properties:
                  store: {type: string}
                  from: {$ref: "#/components/schemas/Date"}
                  to: {$ref: "#/components/schemas/Date"}
                  reason: {type: string, example: gateway_replaced}
            unavailable: {$ref: "#/components/schemas/IDs"}
            pending_return_store_count: {type: integer}
            unverified: {$ref: "#/components/schemas/IDs"}
            unallocated_replay: {$ref: "#/components/schemas/IDs"}
            overdue: {$ref: "#/components/schemas/IDs"}
            uncompared: {$ref: "#/components/schemas/IDs"}
            not_like_for_like: {$ref: "#/components/schemas/IDs"}
            uncompared_2: {$ref: "#/components/schemas/IDs"}
            not_like_for_like_2: {$ref: "#/components/schemas/IDs"}
            unverified_days: {$ref: "#/components/schemas/UnverifiedDays"}
            unverified_remedy: {type: string}
    UnverifiedDays:
      type: array
      description: >-
        The days of the stores in unverified, within the range and the compared ranges. No store is added after 256
        entries, or 32,768 with coverage_details.
      items:
        type: object
        required: [store, from, to]
        properties:
          store: {type: string}
          from: {$ref: "#/components/schemas/Date"}
          to: {$ref: "#/components/schemas/Date"}
    StoreSet:
      type: array
      description: Ascending, inclusive ranges of store codes. A store's code is its index in store_ids.
      items: {type: array, minItems: 2, maxItems: 2, items: {type: integer, minimum: 0}}
    Batch:
      type: object
      required: [chain_revision, stores, versions, coverage, results]
      properties:
        chain_revision: {type: integer}
        store_ids: {$ref: "#/components/schemas/IDs"}
        stores: {$ref: "#/components/schemas/StoreSet"}
        versions: {type: array, description: Aligned with stores., items: {type: integer, format: int64}}
        coverage:
          type: object
          description: The union over the queries.
          required: [behind, behind_since, withholding, posted_late, unavailable, gaps]
          properties:
            behind: {$ref: "#/components/schemas/StoreSet"}
            behind_since:
              type: array
              description: Aligned with behind.
              items: {type: string, format: date-time, nullable: true}
            withholding: {$ref: "#/components/schemas/StoreSet"}
            posted_late: {$ref: "#/components/schemas/StoreSet"}
            unavailable: {$ref: "#/components/schemas/StoreSet"}
            gaps:
              type: array
              items:
                type: object
                required: [stores, from, to, reason]
                properties:
                  stores: {$ref: "#/components/schemas/StoreSet"}
                  from: {$ref: "#/components/schemas/Date"}
                  to: {$ref: "#/components/schemas/Date"}
                  reason: {type: string}
            unverified: {$ref: "#/components/schemas/StoreSet"}
            unallocated_replay: {$ref: "#/components/schemas/StoreSet"}
            overdue: {$ref: "#/components/schemas/StoreSet"}
            uncompared: {$ref: "#/components/schemas/StoreSet"}
            not_like_for_like: {$ref: "#/components/schemas/StoreSet"}
            uncompared_2: {$ref: "#/components/schemas/StoreSet"}
            not_like_for_like_2: {$ref: "#/components/schemas/StoreSet"}
            unverified_days: {$ref: "#/components/schemas/UnverifiedDays"}
            unverified_remedy: {type: string}
        results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
    BatchResult:
      type: object
      description: >-
        Either error, or every other property but has_unbounded_rows, unverified_rows and incomplete_rows.
        Each column has row_count values.
      properties:
        error: {type: object, required: [code, message], properties: {code: {type: string}, message: {type: string}}}
        status: {type: string, enum: [complete, partial]}
        is_exact: {type: boolean}
        from: {$ref: "#/components/schemas/Date"}
        to: {$ref: "#/components/schemas/Date"}
        through: {type: string, format: date-time}
        has_ended: {type: boolean}
        no_data_before: {type: string, format: date, nullable: true}
        pending_return_store_count: {type: integer}
        has_unbounded_rows:
          type: boolean
          description: Present, and true, if a store's caveat means that a product or an hour without a row may not be 0.
        unverified_rows:
          type: array
          items: {type: integer}
          description: >-
            Present if the range has an unverified store-day. It lists the rows that have one; index row_count is the total.
        incomplete_rows:
          type: array
          items: {type: integer}
          description: Like unverified_rows, for a store-day that is open, withheld, unreceived, unavailable or in a gap.
        row_count: {type: integer}
        dimensions: {type: object, additionalProperties: {type: array, items: {nullable: true}}}
        measures:
          type: object
          additionalProperties: {type: array, items: {type: integer, format: int64, nullable: true}}
        total: {$ref: "#/components/schemas/Measures"}
        unallocated: {$ref: "#/components/schemas/Measures"}
    Members:
      type: array
      items:
        type: object
        required: [id]
        properties:
          id: {type: string}
          name: {type: string}
          region: {type: string, description: Of a store.}
          time_zone: {type: string, description: "Of a store, today."}
          start_hour: {type: integer, description: "The local hour at which a store's business day starts today, unless 0."}
          calendar:
            type: array
            description: Present if a store's time_zone or start_hour ever changes. Each rule applies until the next one's date.
            items:
              type: object
              required: [from, time_zone]
              properties:
                from: {$ref: "#/components/schemas/Date"}
                time_zone: {type: string}
                start_hour: {type: integer}
          opened: {$ref: "#/components/schemas/Date"}
          closed: {$ref: "#/components/schemas/Date"}
          closures:
            type: array
            description: The days on which a store does not trade.
            items: {$ref: "#/components/schemas/DayRange"}
          weekly_closures:
            type: array
            description: A store does not trade on this weekday, with 0 for Sunday, between these dates.
            items:
              type: object
              required: [from, to, weekday]
              properties: {from: {$ref: "#/components/schemas/Date"}, to: {$ref: "#/components/schemas/Date"}, weekday: {type: integer}}
          attributes: {type: object, additionalProperties: {type: string}, description: Of a store.}
          groups: {type: array, items: {type: string}, description: The store groups that contain a store.}
          department: {type: string, description: Of a category.}
    DayRange:
      type: object
      required: [from, to]
      properties: {from: {$ref: "#/components/schemas/Date"}, to: {$ref: "#/components/schemas/Date"}}
    Dimensions:
      type: object
      required: [chain_revision, min_shoppers, latest_day, regions, stores, departments, categories]
      properties:
        chain_revision: {type: integer}
        min_shoppers: {type: integer}
        correction_window_days: {type: integer}
        token_regions:
          type: array
          items: {type: string}
          description: The ids of the regions that the token is limited to. It is absent for the whole chain.
        token_stores:
          type: array
          items: {type: string}
          description: The ids of the stores that a limited token may see besides those of token_regions.
        token_is_operator: {type: boolean, description: Present only with the operator token.}
        currency: {type: string, description: "The ISO 4217 code, if the chain file states one."}
        currency_decimals: {type: integer, description: The digits of the minor unit.}
        latest_day:
          type: string
          format: date
          nullable: true
          description: The last business date, up to today, for which a store of this node has released an hour.
        ranges:
          type: object
          description: Today's dates of each named range, such as yesterday or period_to_date.
          additionalProperties: {$ref: "#/components/schemas/DayRange"}
        fiscal_periods:
          type: array
          description: The periods of whole fiscal years, from about 25 years ago to at least the next one, in ascending order.
          items:
            type: object
            required: [from, to, year, quarter, period, first_week]
            properties:
              from: {$ref: "#/components/schemas/Date"}
              to: {$ref: "#/components/schemas/Date"}
              year: {type: integer}
              quarter: {type: integer}
              period: {type: integer}
              first_week: {type: integer}
        aggregators:
          type: array
          description: The nodes to which a client can fail over.
          items: {type: object, required: [id, url], properties: {id: {type: string}, url: {type: string}}}
        store_groups: {$ref: "#/components/schemas/Members"}
        regions: {$ref: "#/components/schemas/Members"}
        stores: {$ref: "#/components/schemas/Members"}
        departments: {$ref: "#/components/schemas/Members"}
        categories: {$ref: "#/components/schemas/Members"}
    Status:
      type: object
      required: [node, ready, chain_revision, placement_number, gateway_session_count, peers, shards]
      properties:
        node: {type: string}
        software: {type: string}
        protocol_version: {type: integer, description: The version of the protocol between nodes.}
        catalog_format: {type: integer, description: The newest catalog format that the node reads.}
        certificate_expiry: {type: string, format: date-time}
        writes_wait_for: {$ref: "#/components/schemas/IDs"}
        disk_failing: {type: boolean, description: "The last write failed, or none has ended for 10 s."}
        replaced: {$ref: "#/components/schemas/IDs"}
        repair_blocked_shard_count: {type: integer, description: Shards with a failed replica that no aggregator can replace.}
        forked_stores:
          type: array
          items: {type: string}
          description: The stores whose restored state has days that the other replicas lack.
        catalog:
          type: object
          required: [signed, quorum]
          properties:
            signed: {type: boolean}
            header: {type: string, description: The hash of the newest header.}
            generation: {type: integer, description: It rises with each restore and each cluster recover.}
            quorum: {type: boolean, description: An edit can commit through this node.}
            waits_for: {$ref: "#/components/schemas/IDs"}
            central_missing: {type: boolean, description: The tokens and store groups are lost.}
            missing_store_count: {type: integer, description: The stores whose entries are lost.}
            unmerged: {type: array, items: {type: string}, description: The hash of each fork's newest header.}
        restored_store_count: {type: integer, description: The node's stores that have not synced since a restore.}
        newer_gateway_revision: {type: integer, description: "The highest chain revision of a gateway, if it is above the node's."}
        ready: {type: boolean}
        chain_revision: {type: integer}
        placement_number: {type: integer}
        gateway_session_count: {type: integer}
        slow: {type: boolean, description: The node sends queries and gateways to the other replicas.}
        peers:
          type: array
          items:
            type: object
            required: [id, responsive]
            properties:
              id: {type: string}
              responsive: {type: boolean}
              transfer_stalled: {type: boolean, description: "The peer responds, but has received none of this node's waiting bulk data for 10 s."}
              other_release: {type: boolean, description: "The node refuses the peer, whose release cannot run beside its own."}
        shards:
          type: array
          items:
            type: object
            required: [shard, replicas, ready, quorum, store_count, unready_store_count, behind_store_count]
            properties:
              shard: {type: integer}
              replicas: {$ref: "#/components/schemas/IDs"}
              next: {$ref: "#/components/schemas/IDs"}
              ready: {type: boolean}
              quorum: {type: boolean}
              store_count: {type: integer}
              unready_store_count: {type: integer}
              behind_store_count: {type: integer}
              excluded: {type: array, items: {type: string}, description: Silent replicas that a restarted peer does not wait for.}
    StoreList:
      type: object
      required: [stores, unreachable_aggregators]
      properties:
        stores: {type: array, items: {$ref: "#/components/schemas/StoreHealth"}}
        unreachable_aggregators: {$ref: "#/components/schemas/IDs"}
    StoreHealth:
      type: object
      required: [store, region, problems, connected, version, chain_revision, gaps]
      additionalProperties: false
      properties:
        store: {type: string}
        name: {type: string}
        region: {type: string}
        problems:
          type: array
          items: {type: string, enum: [unavailable, restored, never_connected, disconnected, behind, revoked, gaps, unfinished, certificate, one_copy]}
        connected: {type: boolean}
        last_contact: {type: string, format: date-time, description: The minute of the last heartbeat.}
        version: {type: integer, description: The newest on a responding replica. No majority has confirmed it.}
        released_through: {type: string, format: date-time}
        chain_revision: {type: integer}
        software: {type: string}
        gaps:
          type: array
          items:
            type: object
            required: [store, from, to, reason]
            properties:
              store: {type: string}
              from: {$ref: "#/components/schemas/Date"}
              to: {$ref: "#/components/schemas/Date"}
              reason: {type: string}
        unverified:
          type: array
          description: The latest 3 ranges of unverified days, ascending. They are not a problem.
          items:
            type: object
            required: [from, to]
            properties: {from: {$ref: "#/components/schemas/Date"}, to: {$ref: "#/components/schemas/Date"}}
        has_earlier_unverified: {type: boolean, description: A query of the store names the earlier ranges.}
        catalog_format: {type: integer, description: The newest catalog format that the gateway has reported to read.}
        withheld_since: {type: string, format: date, description: The first date that may have sales which the gateway has not released.}
        restored_epoch: {type: integer, description: Identifies the restore while the store has the problem restored.}
        unfinished:
          type: object
          description: Encloses the days that a store whose closed date has passed still withholds or has not released.
          required: [from, to]
          properties: {from: {$ref: "#/components/schemas/Date"}, to: {$ref: "#/components/schemas/Date"}}
        certificate:
          type: object
          required: [expiry, self_renewing]
          properties:
            expiry: {type: string, format: date-time}
            serial: {type: string, description: The serial number that revokes it. A renewal keeps it.}
            issuer: {type: string, description: The aggregator that issued it. Absent if the operator did.}
            self_renewing: {type: boolean}
            renewal_error: {type: string}
    ReplicaTotals:
      type: object
      required: [node, stores]
      properties:
        node: {type: string}
        stores:
          type: array
          items:
            type: object
            required: [store, version, digest, totals]
            properties:
              store: {type: string}
              version: {type: integer, format: int64}
              digest: {type: string, pattern: "^[0-9a-f]{16}$"}
              totals: {$ref: "#/components/schemas/Measures"}
    Catalog:
      type: object
      description: The output of storesum init. Only storesum's own commands should write it.
      required: [format, chain_id, revision]
      properties: {format: {type: integer}, chain_id: {type: string}, revision: {type: integer}}
      additionalProperties: true
    CatalogUpdate:
      type: object
      description: Signed objects, as in docs/internals/formats/catalog.md.
    Record:
      type: object
      required: [tag, revision, committed, placement]
      properties:
        tag: {type: string, description: The value for If-Match.}
        revision: {type: integer}
        origin: {type: string, description: It changes when every data directory has been lost.}
        committed: {type: boolean, description: A majority has confirmed that this is the newest record.}
        waits_for: {$ref: "#/components/schemas/IDs"}
        update: {$ref: "#/components/schemas/CatalogUpdate"}
        is_whole: {type: boolean, description: The update ignores since.}
        placement: {type: object}
        unmerged: {type: array, items: {$ref: "#/components/schemas/CatalogUpdate"}, description: The forks.}
        unsigned: {$ref: "#/components/schemas/Catalog"}
    RecordResult:
      type: object
      required: [tag, revision, installed]
      properties:
        tag: {type: string}
        revision: {type: integer}
        installed: {$ref: "#/components/schemas/IDs"}
    Barrier:
      type: object
      required: [placement_number]
      properties: {placement_number: {type: integer, minimum: 0}}
    Clock: {type: object, required: [time], properties: {time: {type: string, format: date-time}}}
    Changes:
      type: object
      required: [cursor, has_more]
      properties:
        cursor: {type: string}
        has_more: {type: boolean}
        dimensions: {$ref: "#/components/schemas/ChangeDimensions"}
        deleted_stores: {$ref: "#/components/schemas/IDs"}
        unavailable: {$ref: "#/components/schemas/IDs"}
        store_days: {type: array, items: {$ref: "#/components/schemas/StoreDay"}}
    StoreDay:
      type: object
      description: It replaces everything for its store and day.
      required: [store, day, version, is_complete, is_exact, are_hours_exact, are_categories_exact, sales_cents, units, refund_cents, refund_units, footfall, refund_paid_cents, refund_paid_units]
      properties:
        store: {type: string}
        day: {$ref: "#/components/schemas/Date"}
        version: {type: integer, format: int64}
        is_deleted: {type: boolean}
        is_complete: {type: boolean}
        is_exact: {type: boolean}
        are_hours_exact: {type: boolean}
        are_categories_exact: {type: boolean}
        signals: {type: array, items: {type: string}}
        sales_cents: {type: integer, format: int64}
        units: {type: integer, format: int64}
        refund_cents: {type: integer, format: int64}
        refund_units: {type: integer, format: int64}
        footfall: {type: integer, format: int64}
        refund_paid_cents: {type: integer, format: int64}
        refund_paid_units: {type: integer, format: int64}
        hours: {type: array, items: {$ref: "#/components/schemas/StoreHour"}}
        categories: {type: array, items: {$ref: "#/components/schemas/CategoryRow"}}
        week_adjustments: {type: array, items: {$ref: "#/components/schemas/CategoryRow"}}
    StoreHour:
      type: object
      description: The amounts without an hour have neither hour nor utc_hour.
      required: [sales_cents, units, refund_cents, refund_units, footfall]
      properties:
        hour: {type: string}
        utc_hour: {type: string}
        sales_cents: {type: integer, format: int64}
        units: {type: integer, format: int64}
        refund_cents: {type: integer, format: int64}
        refund_units: {type: integer, format: int64}
        footfall: {type: integer, format: int64}
        categories: {type: array, items: {$ref: "#/components/schemas/CategoryRow"}}
    CategoryRow:
      type: object
      required: [category_key, sales_cents, units, refund_cents, refund_units]
      properties:
        category_key: {type: integer}
        may_lack_folded: {type: boolean}
        sales_cents: {type: integer, format: int64}
        units: {type: integer, format: int64}
        refund_cents: {type: integer, format: int64}
        refund_units: {type: integer, format: int64}
    ChangeDimensions:
      type: object
      required: [currency_decimals, categories, calendar]
      properties:
        currency: {type: string}
        currency_decimals: {type: integer}
        stores: {type: array, items: {$ref: "#/components/schemas/StoreDimension"}}
        categories: {type: array, items: {$ref: "#/components/schemas/CategoryDimension"}}
        calendar: {type: array, items: {$ref: "#/components/schemas/CalendarDay"}}
    StoreDimension:
      type: object
      required: [store, store_name, region, region_name]
      properties:
        store: {type: string}
        store_name: {type: string}
        region: {type: string}
        region_name: {type: string}
        opened: {type: string}
        closed: {type: string}
        attributes: {type: object, additionalProperties: {type: string}}
        store_groups: {type: object, additionalProperties: {type: string}, description: Names by id.}
    CategoryDimension:
      type: object
      description: A folded set has no category.
      required: [category_key]
      properties:
        category_key: {type: integer}
        category: {type: string}
        category_name: {type: string}
        department: {type: string}
        department_name: {type: string}
    CalendarDay:
      type: object
      required: [day, week, month, day_of_week, fiscal_week, fiscal_period, fiscal_quarter, fiscal_year]
      properties:
        day: {type: string}
        week: {type: string}
        month: {type: string}
        day_of_week: {type: string}
        fiscal_week: {type: string}
        fiscal_period: {type: string}
        fiscal_quarter: {type: string}
        fiscal_year: {type: string}
    NewStoreList:
      type: object
      required: [id, name, stores]
      properties:
        id: {type: string, pattern: "^list:[A-Za-z0-9-]{16,64}$", description: Chosen at random by the client.}
        name: {type: string, description: 1 to 200 bytes.}
        stores: {type: array, minItems: 1, items: {type: string}}
        is_shared: {type: boolean, description: Offer it to every analyst who may see all of its stores.}
    SavedStoreLists:
      type: object
      required: [lists, unknown_ids, owner_key]
      properties:
        lists:
          type: array
          items:
            type: object
            required: [id, name, stores, is_shared, owner, is_own]
            properties:
              id: {type: string, description: A value for filter.store_group and control.}
              name: {type: string}
              stores: {type: array, items: {type: string}}
              is_shared: {type: boolean}
              owner: {type: string}
              is_own: {type: boolean}
        unknown_ids: {type: array, items: {type: string}, description: Requested ids that are neither saved nor deleted.}
        owner_key: {type: string, description: Identifies the caller as an owner.}
    Rule:
      type: object
      required: [id, name, kind]
      properties:
        id: {type: string, pattern: "^[A-Za-z0-9-]{16,64}$", description: Chosen at random by the caller.}
        name: {type: string}
        kind: {type: string, enum: [threshold, dark, deviation, report]}
        query: {$ref: "#/components/schemas/Query"}
        column: {type: string, description: The column that a threshold tests.}
        above: {type: integer, format: int64}
        below: {type: integer, format: int64}
        dark_hours: {type: integer, maximum: 168, description: The default is 2.}
        deadline_hours: {type: integer, maximum: 168, description: The default is 12.}
        emails: {type: array, items: {type: string}}
        webhooks: {type: array, items: {type: string}, description: Ids from the chain file.}
        owner: {type: string, readOnly: true}
        state: {type: string, enum: [active, paused, ended], readOnly: true}
        condition: {type: string, readOnly: true, description: "That of a threshold, for people."}
        problem: {type: string, readOnly: true, description: "Why it is not active, or cannot be evaluated."}
    RuleList:
      type: object
      required: [rules, allowed_emails, allowed_webhooks]
      properties:
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        allowed_emails: {type: array, items: {type: string}, description: "Addresses, and domains as @example.com."}
        allowed_webhooks: {type: array, items: {type: string}}
    NotificationList:
      type: object
      required: [notifications]
      properties:
        notifications: {type: array, items: {$ref: "#/components/schemas/Notification"}}
        next_cursor: {type: string}
    Notification:
      type: object
      description: Also the body of a webhook, which has no deliveries.
      required: [id, rule_id, rule_name, kind, time, from, to, summary]
      properties:
        id: {type: string, description: The same in each repeat.}
        rule_id: {type: string}
        rule_name: {type: string}
        kind: {type: string, enum: [threshold, dark, deviation, report]}
        time: {type: string, format: date-time}
        from: {$ref: "#/components/schemas/Date"}
        to: {$ref: "#/components/schemas/Date"}
        summary: {type: string}
        finding_count: {type: integer}
        findings:
          type: array
          description: The first 50 of finding_count.
          items:
            type: object
            required: [text]
            properties:
              labels: {type: object, additionalProperties: {type: string}, description: An id for each dimension.}
              value:
                type: integer
                format: int64
                description: A threshold's column, a region's dark stores, or a deviation's baskets.
              expected: {type: integer, format: int64, description: The estimate of those baskets.}
              text: {type: string}
        caveats: {type: array, items: {type: string}}
        deliveries:
          type: array
          items:
            type: object
            required: [state]
            properties:
              email: {type: string}
              webhook: {type: string}
              state: {type: string, enum: [pending, sent, failed, cancelled]}
              attempt_count: {type: integer}
              attempt_time: {type: string, format: date-time}
              error: {type: string}
        workbook:
          type: object
          description: Only in the webhook of a report.
          required: [name, content]
          properties:
            name: {type: string}
            content: {type: string, format: byte}
    Revocations:
      type: object
      required: [chain_revision, revoked_serials]
      properties:
        chain_revision: {type: integer, format: int64}
        revoked_serials: {type: array, items: {type: string}}
    SignInStatus: {type: object, required: [is_enabled], properties: {is_enabled: {type: boolean}}}
    SignInRequest: {type: object, required: [redirect_uri], properties: {redirect_uri: {type: string}}}
    SignInAttempt:
      type: object
      required: [url, state, verifier]
      properties: {url: {type: string}, state: {type: string}, verifier: {type: string}}
    SignInCallback:
      type: object
      required: [redirect_uri, code, verifier]
      properties: {redirect_uri: {type: string}, code: {type: string}, verifier: {type: string}}
    Session:
      type: object
      required: [token, expires_in]
      properties:
        token: {type: string, description: A bearer token.}
        expires_in: {type: integer, description: In seconds.}
        sign_out_url: {type: string, description: "Ends the provider's own session, if it offers that."}
