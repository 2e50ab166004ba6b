openapi: 3.1.0
info:
  title: Interisland gateway
  version: "1"
  description: >-
    Every gateway of an island serves the same calls. Times are mission time, in UTC. Each GET but the
    backup also takes HEAD. Calls under /v1/admin/ refuse an unknown parameter. x-access says who may call:
    anyone; networks (the lookup networks); networks-or-token; token (any); update (that right for each zone);
    zone-admin (the admin right for the zone named); island-admin (the admin right for every zone).
servers:
  - url: http://127.0.0.1:8053
security: []
paths:
  /v1/lookup:
    get:
      summary: Look a name up, or get a ticket
      x-access: networks
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}, description: "The name."}
        - {name: type, in: query, schema: {type: string}, description: "The record type; A by default."}
        - {name: confirm, in: query, schema: {type: boolean}, description: "Treat a name absent from another island's zone as a miss."}
        - {name: Requester, in: header, schema: {type: string, maxLength: 256}, description: "A secret that names an inbox, in place of the client's address."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}
        "202": {description: "A miss.", content: {application/json: {schema: {$ref: "#/components/schemas/Pending"}}}}
        "404": {description: "The name is in no island's zone.", content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tickets/{id}:
    get:
      summary: Fetch a ticket
      x-access: networks
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}
        "202": {description: "Still pending.", content: {application/json: {schema: {$ref: "#/components/schemas/Pending"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    get:
      summary: Say why a name does or does not resolve. It issues no ticket
      x-access: networks
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: type, in: query, schema: {type: string}, description: "A by default."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  status: {type: string, description: "That of a lookup, or miss."}
                  reason: {type: string}
                  remedy: {type: [string, "null"]}
                  steps:
                    type: array
                    description: The name, and each name that an alias leads to.
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        suffix: {type: [string, "null"]}
                        island: {type: [string, "null"]}
                        zone: {type: [string, "null"]}
                        held: {type: string}
                  zones:
                    type: array
                    items: {type: object, properties: {zone: {type: string}, serial: {type: integer}, stale: {type: boolean}, age_s: {type: integer}}}
                  alarms:
                    type: array
                    description: Those about these suffixes, islands and zones.
                    items: {type: object, properties: {kind: {type: string}, subject: {type: string}, cause: {type: string}, node: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/inbox:
    get:
      summary: List the requester's answered tickets
      x-access: networks
      parameters:
        - {name: after, in: query, schema: {type: integer}, description: "The last seq already read; 0 by default."}
        - {name: epoch, in: query, schema: {type: integer}, description: "That of the reader's last reply. It lets the island notice answers that a restore or a rollback has lost."}
        - {name: wait_s, in: query, schema: {type: number}, description: "How long to wait for an answer, up to 300."}
        - {name: Requester, in: header, schema: {type: string, maxLength: 256}, description: "A secret that names an inbox, in place of the client's address."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  answers: {type: array, items: {$ref: "#/components/schemas/Answer"}}
                  epoch: {type: integer}
                  expired_through: {type: integer, description: "The last seq that was dropped for room, if it is above after."}
        "409":
          description: "The island was restored, or went back in time. Read on with this after and epoch."
          content:
            application/json:
              schema:
                type: object
                properties:
                  error: {type: string}
                  after: {type: integer}
                  epoch: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/updates:
    post:
      summary: Save transactions, in order
      x-access: update
      security: [{token: []}]
      requestBody:
        description: "One transaction a line. An error also has the fields of the reply, and line."
        content:
          application/jsonl:
            schema:
              type: object
              properties:
                zone: {type: string}
                delete: {type: array, items: {type: string}}
                add: {type: array, items: {type: string}}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Applied"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/stamp:
    get:
      summary: Get a stamp for the header Interisland-Stamp, which keeps a delayed update or order from undoing a later one
      x-access: token
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {type: object, properties: {stamp: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Describe the node and its zones
      x-access: networks-or-token
      security: [{}, {token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/contacts:
    get:
      summary: List the windows of this island's links and routes
      x-access: networks-or-token
      security: [{}, {token: []}]
      parameters:
        - {name: before_s, in: query, schema: {type: integer}, description: "How far back, up to 400 days."}
        - {name: after_s, in: query, schema: {type: integer}, description: "How far ahead, up to 400 days."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  now_ms: {type: integer}
                  links: {type: array, items: {$ref: "#/components/schemas/Link"}}
                  ways:
                    type: array
                    description: For the first few other islands, when a bundle that leaves now arrives, and how long it waits for contacts.
                    items: {type: object, properties: {island: {type: string}, arrival_ms: {type: integer}, wait_ms: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/plan:
    get:
      summary: Show the coming contacts, arrivals and backlogs
      x-access: networks-or-token
      security: [{}, {token: []}]
      parameters:
        - {name: to, in: query, schema: {type: string}, description: "Only this destination."}
        - {name: bytes, in: query, schema: {type: integer}, description: "Suppose this backlog."}
        - {name: days, in: query, schema: {type: integer}, description: "How far ahead; 30 by default."}
        - {name: limit, in: query, schema: {type: integer}, description: "How many contacts; 20 by default."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  party: {type: string}
                  time: {type: string}
                  contacts: {type: array, items: {$ref: "#/components/schemas/ComingContact"}}
                  destinations: {type: array, items: {$ref: "#/components/schemas/Destination"}}
        default: {$ref: "#/components/responses/Error"}
  /dns-query:
    get:
      summary: Answer a DNS query (RFC 8484)
      x-access: networks
      parameters:
        - {name: dns, in: query, required: true, schema: {type: string}, description: "The message in base64url."}
      responses:
        "200": {description: "Done.", content: {application/dns-message: {}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Answer a DNS query (RFC 8484)
      x-access: networks
      requestBody:
        description: "The message."
        content:
          application/dns-message:
            schema: {type: string}
      responses:
        "200": {description: "Done.", content: {application/dns-message: {}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      summary: Tell whether hosts should ask this node
      x-access: anyone
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  status: {type: string}
        "503": {description: "It may not answer, is stopping, or is slower than its peers.", content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Give Prometheus metrics
      x-access: networks-or-token
      security: [{}, {token: []}]
      responses:
        "200": {description: "Done.", content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      summary: Show the dashboard, whose files are under /dashboard/
      x-access: networks
      responses:
        "200": {description: "Done.", content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/zones/add:
    post:
      summary: Add a zone
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: stale_after_s, in: query, schema: {type: integer}, description: "The staleness bound; 172800 by default."}
        - {name: keep_serial, in: query, schema: {type: boolean}, description: "Take the file's serial, even if clients may have seen a later one."}
        - {name: hide, in: query, schema: {type: boolean}, description: "Hide the zone first, as for text that has the comment `; interisland: hidden`."}
        - {name: local, in: query, schema: {type: boolean}, description: "Serve it at this island alone, under any name."}
        - {name: force, in: query, schema: {type: boolean}, description: "Add a zone that has moved here, though this is not the version that its deed names, or one with an unsigned or very large set."}
        - {name: base, in: query, schema: {type: string}, description: "The last change that the file has seen, in place of its comment `; interisland: base`."}
        - {name: format, in: query, schema: {type: string}, description: "text (the default), or records, which the commands send."}
      requestBody:
        description: "Zone-file text, without $INCLUDE."
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  raised: {type: boolean, description: "Whether the serial is above the file's."}
                  hidden: {type: boolean, description: Whether other islands cannot see it.}
                  zone: {type: string}
                  serial: {type: integer}
                  names: {type: integer}
                  base: {type: string, description: "The base for the file's next load."}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/zones/load:
    post:
      summary: Make a zone equal to a file
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: dry_run, in: query, schema: {type: boolean}, description: "Only show the difference."}
        - {name: force, in: query, schema: {type: boolean}, description: "Take a file that has an older serial, or whose base lacks an update or another load."}
        - {name: hidden, in: query, schema: {type: boolean}, description: "Refuse unless the zone is hidden, as for text that has the comment `; interisland: hidden`."}
        - {name: base, in: query, schema: {type: string}, description: "The last change that the file has seen, in place of its comment `; interisland: base`."}
        - {name: format, in: query, schema: {type: string}, description: "text (the default), or records, which the commands send."}
      requestBody:
        description: "Zone-file text, without $INCLUDE."
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  zone: {type: string}
                  changed: {type: boolean}
                  change: {$ref: "#/components/schemas/Change"}
                  base: {type: string, description: "The base for the file's next load. Absent after a dry run, or if another load has followed."}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/zones/set:
    post:
      summary: Change a zone's settings
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: stale_after_s, in: query, schema: {type: integer}, description: "The staleness bound."}
        - {name: updates, in: query, schema: {type: boolean}, description: "If false, the zone refuses updates, and a load that undoes no earlier one needs no base."}
        - {name: incremental, in: query, schema: {type: boolean}, description: "Send secondaries steps again, after a restore."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  zone: {type: string}
                  stale_after_s: {type: integer}
                  updates: {type: boolean}
                  incremental: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/zones/export:
    get:
      summary: Get a whole zone, at one serial, as a zone file
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
      responses:
        "200": {description: "Done.", content: {text/dns: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/zones/remove:
    post:
      summary: Remove a zone from every island
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: force, in: query, schema: {type: boolean}, description: "Remove a zone that has moved away now, before its new island lists it."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  zone: {type: string}
                  serial: {type: integer}
                  kept: {type: boolean, description: "The zone has moved away, and stays until its new island lists it."}
                  gone: {type: boolean, description: "The zone has moved away, and had gone from here already."}
                  given_up: {type: boolean, description: "The zone was only awaited here, so it has no serial."}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/inbox:
    get:
      summary: List every requester's answered tickets, without records
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: after, in: query, schema: {type: integer}, description: "The last seq already read; 0 by default."}
        - {name: epoch, in: query, schema: {type: integer}, description: "That of the reply which gave it. After a restore or a rollback, the list then begins at the first answer that the reader may lack."}
        - {name: wait_s, in: query, schema: {type: number}, description: "How long to wait for an answer, up to 300."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {type: object, properties: {epoch: {type: integer}, answers: {type: array, items: {type: object, properties: {seq: {type: integer}, name: {type: string}, type: {type: string}}}}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/link/export:
    get:
      summary: Write all that awaits another island to a file
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: party, in: query, required: true, schema: {type: string}, description: "The island that will import it."}
      responses:
        "200": {description: "The header `Interisland-Lacking` counts the zones whose changes are held back.", content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/link/import:
    post:
      summary: Take in such a file
      x-access: island-admin
      security: [{token: []}]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: "All of its packets are saved.", content: {application/json: {schema: {type: object, properties: {from: {type: string}, packets: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/history:
    get:
      summary: Show a zone's transactions
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: after, in: query, schema: {type: integer}, description: "The serial to start after; by default, the last few are shown."}
        - {name: limit, in: query, schema: {type: integer}, description: "10 by default, and at most 1000."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  zone: {type: string}
                  serial: {type: integer}
                  kept: {type: integer}
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/trace:
    get:
      summary: Show which islands hold a serial
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: serial, in: query, required: true, schema: {type: integer}, description: "The serial."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  zone: {type: string}
                  sequence: {type: integer}
                  confirmed: {type: array, items: {type: string}}
                  waiting: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/subscribe:
    post:
      summary: Have remote zones pushed here whole
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: patterns, in: query, required: true, schema: {type: string}, description: "Zones or *.patterns, with commas between."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changed: {type: boolean}
                  patterns: {type: array, items: {type: string}}
                  resolvers:
                    description: The named zones that a resolver fills. Their names are pushed only if they are shared.
                    type: array
                    items:
                      type: object
                      properties:
                        zone: {type: string}
                        origin: {type: string}
                        shared: {type: boolean, description: Absent until a reply has shown it.}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/unsubscribe:
    post:
      summary: Go back to fetching zones name by name
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: patterns, in: query, required: true, schema: {type: string}, description: "Zones or *.patterns, with commas between."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changed: {type: boolean}
                  patterns: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/hide:
    post:
      summary: Keep own zones from other islands
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: patterns, in: query, required: true, schema: {type: string}, description: "Zones or *.patterns, with commas between."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changed: {type: boolean}
                  hidden: {type: array, items: {type: string}}
                  exposed: {$ref: "#/components/schemas/Exposed"}
                  closed: {type: array, items: {type: string}, description: "The suffixes under which nothing leaves."}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/publish:
    post:
      summary: Withdraw patterns that were hidden, or open closed suffixes
      description: To open a suffix, the token must also cover every zone below it.
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: patterns, in: query, required: true, schema: {type: string}, description: "Zones or *.patterns, with commas between."}
        - {name: suffix, in: query, schema: {type: boolean}, description: "Only open these suffixes, and withdraw no pattern of the same name."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changed: {type: boolean}
                  hidden: {type: array, items: {type: string}}
                  exposed: {$ref: "#/components/schemas/Exposed"}
                  closed: {type: array, items: {type: string}, description: "The suffixes under which nothing leaves."}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/resume:
    get:
      summary: What a restored island would serve, publish and follow again
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200":
          description: All that waits for the order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  due: {type: boolean, description: "Whether anything waits."}
                  suffixes: {type: array, items: {type: string}}
                  zones: {type: array, items: {type: object, properties: {zone: {type: string}, published: {type: boolean}, local: {type: boolean}, no_updates: {type: boolean}}}}
                  awaits_first_site: {type: boolean, description: "Whether absent names miss until the neighbours are heard, or until no_wait."}
                  left_out: {type: array, items: {type: string}, description: "Those of the suffixes that only their own name resumes."}
                  answering: {type: array, items: {type: string}, description: "Those of the suffixes that answer here, and wait only to be published."}
                  unheard: {type: array, items: {type: string}, description: "The parties that publishing waits to hear from."}
                  untold: {type: array, items: {type: string}, description: "The gateways that have yet to tell what their replaced data folders knew."}
                  hidden: {type: array, items: {type: string}}
                  exposed: {$ref: "#/components/schemas/Exposed"}
                  primaries: {type: array, items: {type: object, properties: {zone: {type: string}, primary: {type: string}, catalog: {type: boolean}}}}
                  resolvers: {type: array, items: {type: object, properties: {zone: {type: string}, address: {type: string}, share: {type: boolean}, trust_ad: {type: boolean}}}}
                  secondaries: {type: array, items: {type: object, properties: {address: {type: string}, patterns: {type: array, items: {type: string}}, no_key: {type: boolean}}}}
                  subscriptions: {type: array, items: {type: string}}
                  parties: {type: array, items: {type: string}}
                  overrides: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Serve and publish a restored island's own zones again
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: all, in: query, schema: {type: boolean}, description: "Every suffix that waits, but for those that an earlier order left out. Give either this or `suffixes`."}
        - {name: suffixes, in: query, schema: {type: string}, description: "Those that are still this island's, with commas between."}
        - {name: except, in: query, schema: {type: string}, description: "Zones or suffixes among them that have moved away, with commas between."}
        - {name: no_wait, in: query, schema: {type: boolean}, description: "Publish without waiting for the neighbours. `except` may then name the suffixes of forgotten sites."}
        - {name: without, in: query, schema: {type: string}, description: "Gateways that cannot run, with commas between. The order is refused while any other has yet to start."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  resumed: {type: array, items: {type: string}}
                  awaits_first_site: {type: boolean, description: "Whether absent names miss until the neighbours are heard, or until no_wait."}
                  deferred: {type: boolean, description: "Whether the zones are published only once the parties in `unheard` are heard. `resumed` is then empty."}
                  answering: {type: array, items: {type: string}, description: "The suffixes that answer here, and wait only to be published."}
                  unheard: {type: array, items: {type: string}}
                  waiting: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/refill:
    post:
      summary: Have a fresh full copy of a replica sent
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: retry, in: query, schema: {type: boolean}, description: "For a stopped zone: send no copy, but the transaction that failed once more."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/rewind:
    post:
      summary: Show zones that are held back for their serials
      description: For a catalog, the token must cover all zones.
      x-access: zone-admin
      security: [{token: []}]
      parameters:
        - {name: patterns, in: query, required: true, schema: {type: string}, description: "Zone patterns, with commas between."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {type: object, required: [zones], properties: {zones: {type: array, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/adopt:
    get:
      summary: Say what adopting an island's history would lose here
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: island, in: query, required: true, schema: {type: string}, description: "The origin."}
      responses:
        "200":
          description: "How many zones would be removed, may lose changes, or lose nothing, and up to 200 of the first two kinds."
          content:
            application/json:
              schema:
                type: object
                required: [origin, removed, replaced, intact, zones, listed]
                properties:
                  listed: {type: string, description: "A hash of the offer and of its whole loss, to give with the order."}
                  origin: {type: string}
                  removed: {type: integer}
                  replaced: {type: integer}
                  intact: {type: integer}
                  zones:
                    type: array
                    items:
                      type: object
                      properties:
                        zone: {type: string}
                        serial: {type: integer}
                        names: {type: integer}
                        whole: {type: boolean}
                        removed: {type: boolean}
                        lost_transactions: {type: [integer, "null"], description: "Null if the origin cannot say."}
                        kept_serial: {type: [integer, "null"], description: "The serial before the lost transactions."}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Take the history of a restored or rebuilt island
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: island, in: query, required: true, schema: {type: string}, description: "The origin."}
        - {name: listed, in: query, schema: {type: string}, description: "The `listed` of the loss that you accept. If the offer or the loss has changed since, the reply is 409. Without it, any loss is accepted."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/discarded:
    get:
      summary: List the replicas that adoptions have replaced
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200":
          description: "The replicas, oldest first."
          content:
            application/json:
              schema:
                type: object
                required: [discarded]
                properties:
                  discarded:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        origin: {type: string}
                        zone: {type: string}
                        serial: {type: integer}
                        names: {type: integer}
                        whole: {type: boolean}
                        kept_at: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/discarded/export:
    get:
      summary: Get a discarded replica as a zone file. A partial one has no SOA
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}, description: "From the list."}
      responses:
        "200": {description: "Done.", content: {text/dns: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/discarded/remove:
    post:
      summary: Delete a discarded replica for good
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}, description: "From the list."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/serve-stale:
    post:
      summary: After a restore, serve an origin's zones as held, at the risk of older serials
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: island, in: query, required: true, schema: {type: string}, description: "The origin."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/dismiss:
    post:
      summary: Stop keeping history for a subscriber
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: island, in: query, required: true, schema: {type: string}, description: "The subscriber."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/ticket-limit:
    get:
      summary: Show the limits on tickets and on names held on demand
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  per_address: {type: integer}
                  names: {type: integer}
                  names_used: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Set either limit, or both
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: per_address, in: query, schema: {type: integer}, description: "Tickets that one address may have pending."}
        - {name: names, in: query, schema: {type: integer}, description: "Names that may be held or awaited on demand."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  per_address: {type: integer}
                  names: {type: integer}
                  names_used: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/federation:
    get:
      summary: Give the parties and the plan
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Federation"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/directory:
    get:
      summary: Show this island's keys and their rotation
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/plan:
    post:
      summary: Replace the contact plan
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: local, in: query, schema: {type: boolean}, description: "Change only what this island knows."}
      requestBody:
        description: "parties is not read."
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Federation"}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/parties/add:
    post:
      summary: Add or change parties
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: replace_keys, in: query, schema: {type: boolean}, description: "Replace known parties' keys, and nothing else. With `local`, also take the entries, and the plan and removals of a body with contacts, that have later versions in the body."}
        - {name: local, in: query, schema: {type: boolean}, description: "Change only what this island knows."}
      requestBody:
        description: "contacts is not read."
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Federation"}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/parties/remove:
    post:
      summary: Remove a party
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: party, in: query, required: true, schema: {type: string}, description: "Its name."}
        - {name: accept_loss, in: query, schema: {type: boolean}, description: "Even if subscribers may then skip serials of a zone that it gave away."}
        - {name: local, in: query, schema: {type: boolean}, description: "Change only what this island knows."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites:
    get:
      summary: The sites around this island, those that have been behind longest first
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "The sites.", content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Site"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites/add:
    post:
      summary: Add a site with its link
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: address, in: query, required: true, schema: {type: string}, description: "The IP address and port at which it takes bundles."}
      requestBody:
        description: "One party, and its contacts with this island."
        content: {application/json: {schema: {$ref: "#/components/schemas/Federation"}}}
      responses:
        "200": {description: "The federation that the site starts from.", content: {application/json: {schema: {$ref: "#/components/schemas/Federation"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites/remove:
    post:
      summary: Remove a site, and open those of its suffixes that come back to this island
      description: A suffix stays closed if a resolver, primary or catalog of this island could fetch its names.
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: site, in: query, required: true, schema: {type: string}}
        - {name: accept_loss, in: query, schema: {type: boolean}, description: "Even if subscribers may then skip serials of a zone that it gave away."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/keys/rotate:
    post:
      summary: Announce a new key
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/keys/retire:
    post:
      summary: Retire the old key now
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: force, in: query, schema: {type: boolean}, description: "Even if some party has not confirmed the new one."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/clocks/accept:
    post:
      summary: Take the clocks of most gateways as right
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "The island's time.", content: {application/json: {schema: {type: object, properties: {time: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/primaries:
    get:
      summary: List the zones that follow a primary
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, schema: {type: string}, description: "Only this zone."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  zones: {type: array, items: {$ref: "#/components/schemas/Followed"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/primaries/add:
    post:
      summary: Follow a primary
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: address, in: query, required: true, schema: {type: string}, description: "An IP address and port."}
        - {name: key, in: query, schema: {type: string}, description: "The name of a TSIG key of the secrets file."}
        - {name: catalog, in: query, schema: {type: boolean}, description: "The zone is a catalog."}
        - {name: stale_after_s, in: query, schema: {type: integer}, description: "The staleness bound; 172800 by default."}
      requestBody:
        description: "Optional: a new TSIG key, as algorithm:name:base64."
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200": {description: "Done. With awaits_resume, the primary is not asked until resume.", content: {application/json: {schema: {type: object, properties: {changed: {type: boolean}, awaits_resume: {type: boolean}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/primaries/remove:
    post:
      summary: Stop following a primary
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: drop, in: query, schema: {type: boolean}, description: "Remove the zone too."}
      responses:
        "200": {description: "Done. `raised_to` is the zone's new serial, if it had to pass a restore's ceiling.", content: {application/json: {schema: {type: object, properties: {changed: {type: boolean}, raised_to: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/secondaries:
    get:
      summary: List the secondaries that get NOTIFY
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Secondaries"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/secondaries/add:
    post:
      summary: Send NOTIFY to a secondary
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: address, in: query, required: true, schema: {type: string}, description: "An IP address and port."}
        - {name: key, in: query, schema: {type: string}, description: "The name of a TSIG key of the secrets file."}
        - {name: patterns, in: query, schema: {type: string}, description: "Its zones, with commas between; all by default."}
        - {name: no_key, in: query, schema: {type: boolean}, description: "Let this address transfer these zones without TSIG."}
      requestBody:
        description: "Optional: a new TSIG key, as algorithm:name:base64."
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Secondaries"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/secondaries/remove:
    post:
      summary: Stop sending NOTIFY to a secondary
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: address, in: query, required: true, schema: {type: string}, description: "An IP address and port."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Secondaries"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/resolvers:
    get:
      summary: List the resolvers
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Resolvers"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/resolvers/add:
    post:
      summary: Fill a zone from a recursive resolver
      description: "If the zone has a resolver already, the settings that are left out stay as they are."
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
        - {name: address, in: query, required: true, schema: {type: string}, description: "An IP address and port."}
        - {name: stale_after_s, in: query, schema: {type: integer}, description: "The staleness bound; 172800 by default."}
        - {name: min_ttl_s, in: query, schema: {type: integer}, description: "The floor under TTLs; 300 by default."}
        - {name: max_names, in: query, schema: {type: integer}, description: "By default it suits the gateway's memory."}
        - {name: trust_ad, in: query, schema: {type: boolean}, description: "Pass on its AD flag."}
        - {name: queries_at_once, in: query, schema: {type: integer}, description: "32 by default."}
        - {name: share, in: query, schema: {type: boolean}, description: "Whether subscribers are sent every name; false by default."}
        - {name: types, in: query, schema: {type: string}, description: "The types to fetch, with commas between."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Resolvers"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/resolvers/remove:
    post:
      summary: Remove a resolver and its zone
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}, description: "The zone's apex."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Resolvers"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/names:
    get:
      summary: List names held on demand, a page at a time
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: under, in: query, required: true, schema: {type: string}, description: "The names at and below this one."}
        - {name: absent, in: query, schema: {type: boolean}, description: "Only those that do not exist."}
        - {name: from, in: query, schema: {type: string}, description: "The last page's next. A page may be empty."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: {type: [string, "null"]}
                  names:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        zone: {type: string}
                        verdict: {type: string}
                        weeks: {type: integer, description: "In how many weeks after its first the name was used."}
                        used: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/names/pinned:
    get:
      summary: List the names that were preloaded for good, a page at a time
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: under, in: query, required: true, schema: {type: string}, description: "The names at and below this one."}
        - {name: from, in: query, schema: {type: string}, description: "The last page's next. A page may be empty."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: {type: [string, "null"]}
                  names:
                    type: array
                    items: {type: object, properties: {name: {type: string}, state: {enum: [held, awaited, missing]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/names/missed:
    get:
      summary: List the names of tickets, a page at a time
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: under, in: query, required: true, schema: {type: string}, description: "The names at and below this one."}
        - {name: since_s, in: query, schema: {type: integer}, description: "Leave out tickets that were answered longer ago."}
        - {name: from, in: query, schema: {type: string}, description: "The last page's next. A page may be empty."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: {type: [string, "null"]}
                  names:
                    type: array
                    items: {type: object, properties: {name: {type: string}, requester: {type: string}, pending: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/names/pending:
    get:
      summary: List the names that the island awaits
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: under, in: query, schema: {type: string}, description: "The names at and below this one; all by default."}
        - {name: limit, in: query, schema: {type: integer}, description: "1,000 by default, and at most 10,000."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  more: {type: boolean}
                  withheld_zones: {type: array, items: {type: string}, description: "Every name in these waits too."}
                  names:
                    type: array
                    items: {type: object, properties: {name: {type: string}, origin: {type: string}, state: {type: string}, expected: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/orders:
    get:
      summary: List the latest orders, oldest first
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer}, description: "100 by default."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  orders:
                    type: array
                    items:
                      type: object
                      properties:
                        number: {type: integer}
                        time: {type: string}
                        token: {type: string, description: "The token's name."}
                        from: {type: string}
                        node: {type: string}
                        order: {type: string}
                        outcome: {type: string, description: "Begins with done, refused or unknown."}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/names/drop:
    post:
      summary: Stop holding names
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: under, in: query, required: true, schema: {type: string}, description: "The names at and below this one."}
        - {name: absent, in: query, schema: {type: boolean}, description: "Only those that do not exist."}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  dropped: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/overrides:
    get:
      summary: List overrides
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  overrides: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/overrides/set:
    post:
      summary: Override a name on this island
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      requestBody:
        description: "Its records as text, or none to end the override."
        content:
          application/json:
            schema: {type: array, items: {type: string}}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  overrides: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/preload:
    post:
      summary: Fetch names without tickets, and hold them until they are dropped
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: for_now, in: query, schema: {type: boolean}, description: "Let them go when unused."}
      requestBody:
        description: "Up to 10,000 names."
        content:
          application/json:
            schema: {type: array, items: {type: string}}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  held: {type: integer}
                  pending: {type: array, items: {type: string}}
                  refused: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/members:
    get:
      summary: Show the island's gateways
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  node: {type: string}
                  serving: {type: boolean}
                  cluster: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Add, remove or replace a gateway
      x-access: island-admin
      security: [{token: []}]
      requestBody:
        description: "Either field, or both to replace one."
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {$ref: "#/components/schemas/Member"}
                remove: {type: [string, "null"]}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/supersede:
    post:
      summary: Give every gateway new ceilings, before a backup that voids all earlier ones
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: serials, in: query, schema: {type: string}, description: "ZONE=N for each zone that is about to jump, with commas between."}
      responses:
        "200": {description: "Every member has them.", content: {application/json: {schema: {type: object, properties: {round: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/alive:
    post:
      summary: Show that the backup with the new ceilings is under way
      description: Optional. From the first call on, other backups wait, and take the ceilings back after 10 s without one.
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: round, in: query, required: true, schema: {type: integer}, description: "From the first call."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/saving:
    post:
      summary: Keep the new ceilings, just before that backup is put in place
      description: Needed after `alive`, or if the download named a round. After a 409, do not keep the file.
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: round, in: query, required: true, schema: {type: integer}, description: "From the first call."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/superseded:
    post:
      summary: Let serials use the new ceilings, once that backup is saved
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: round, in: query, required: true, schema: {type: integer}, description: "From the first call."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/abandon:
    post:
      summary: Take the new ceilings back, if that backup has failed
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: round, in: query, required: true, schema: {type: integer}, description: "From the first call."}
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/saved:
    post:
      summary: Note that a backup was saved and read back, for the metric of its age
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "Done.", content: {application/json: {schema: {$ref: "#/components/schemas/Changed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup/rounds:
    get:
      summary: Learn whether a backup was made void while it was taken
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200": {description: "A backup is void once `settled` has passed the `last` from before it began.", content: {application/json: {schema: {type: object, properties: {last: {type: integer}, settled: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup:
    get:
      summary: Save the island, with its private keys
      x-access: island-admin
      security: [{token: []}]
      parameters:
        - {name: Interisland-Round, in: header, schema: {type: string}, description: "The round of your own `supersede`, or `any`. Without it, the call gets 409 while a `supersede` is unfinished."}
      responses:
        "200": {description: "If the header `Interisland-Round` is there, this backup has that round's new ceilings. Call `saving`, put the file in place, and call `superseded`.", content: {application/zip: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade:
    post:
      summary: Switch an island from version 0.4 to this one
      description: A gateway that still runs 0.4 first has every member convert its state on trial, and answers 409 if one cannot.
      x-access: island-admin
      security: [{token: []}]
      responses:
        "200":
          description: "`switched` is false once the order is in the log, and true once this version runs."
          content:
            application/json:
              schema:
                type: object
                properties:
                  switched: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Taken only over TLS, or from the node's own machine.
  responses:
    Error:
      description: >-
        400 wrong in itself; 401 no known token; 403 not allowed; 404 not found; 405 wrong method; 409 does not fit
        the state; 413 too large; 415 wrong media type; 429 too many; 503 try another node; 507 disk nearly full.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Error:
      type: object
      properties:
        error: {type: string}
    Changed:
      type: object
      properties:
        changed: {type: boolean}
    Answer:
      description: "status is ok, nodata, nxdomain, referral, unknown_type, too_long, incomplete or refused. A ticket adds ticket, name and type, and an inbox seq."
      type: object
      properties:
        status: {type: string}
        zone: {type: string}
        serial: {type: integer}
        stale: {type: boolean}
        age_s: {type: integer}
        records: {type: array, items: {type: string}}
        authority: {type: array, items: {type: string}}
        zones: {type: array, items: {$ref: "#/components/schemas/ZoneRead"}}
        ticket: {type: string}
        name: {type: string}
        type: {type: string}
        seq: {type: integer}
        awaiting: {type: string, description: "With the status incomplete: the name that an answered ticket needs, and that is on its way."}
        expected_at: {type: [string, "null"]}
        link_silent: {type: boolean}
    ZoneRead:
      type: object
      properties:
        zone: {type: string}
        serial: {type: integer}
        stale: {type: boolean}
    Pending:
      description: "expected_at is null if the plan has no route, or with link_silent if the link is known not to work."
      type: object
      properties:
        status: {type: string}
        ticket: {type: string}
        expected_at: {type: [string, "null"]}
        link_silent: {type: boolean}
        name: {type: string}
        type: {type: string}
    Applied:
      description: "serials maps each zone to its last serial."
      type: object
      properties:
        applied: {type: integer}
        serials: {type: object}
    Status:
      description: "role is leader, follower or catching-up."
      type: object
      properties:
        island: {type: string}
        node: {type: string}
        version: {type: string}
        health: {type: string, description: "The whole island's: ok, trouble or refusing."}
        summary: {type: string}
        busiest: {type: object, description: "requesters and missed_names; only with a token, or on the node's machine."}
        role: {type: string}
        answering: {type: boolean}
        time: {type: string}
        zones: {type: array, items: {$ref: "#/components/schemas/ZoneStatus"}}
        tickets_open: {type: integer}
        requests_sent: {type: integer}
        pinned_names: {type: integer}
        lookups: {type: object, additionalProperties: {type: integer}, description: "This gateway's, since it started: own, whole, fetched and missed."}
        misses: {type: object, description: "sources: for each origin, the island that is asked, and why_no_hub."}
        alarms: {type: array, items: {$ref: "#/components/schemas/Alarm"}}
        cluster: {$ref: "#/components/schemas/Cluster"}
        feeds: {type: object}
        post: {type: object}
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
    ZoneStatus:
      type: object
      properties:
        zone: {type: string}
        serial: {type: [integer, "null"]}
        stale: {type: boolean}
        age_s: {type: [integer, "null"]}
        stale_after_s: {type: integer}
        origin: {type: string}
        whole: {type: boolean}
        names: {type: integer}
    Alarm:
      type: object
      properties:
        kind: {type: string}
        subject: {type: string}
        cause: {type: string}
        node: {type: string}
    Cluster:
      type: object
      properties:
        cluster: {type: string}
        format: {type: integer}
        condition: {type: string}
        term: {type: integer}
        leader: {type: [string, "null"]}
        committed: {type: integer}
        applied: {type: integer}
        checkpoint: {type: integer}
        disk_nearly_full: {type: boolean}
        voters: {type: array, items: {$ref: "#/components/schemas/Member"}}
        peers: {type: array, items: {type: object}}
    Member:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
    Link:
      description: "One direction. It also has next: the window now open or next to open, or null."
      type: object
      properties:
        from: {type: string}
        to: {type: string}
        windows: {type: array, items: {$ref: "#/components/schemas/Window"}}
    Window:
      type: object
      properties:
        start_ms: {type: integer}
        end_ms: {type: integer}
        bits_per_s: {type: integer}
        delay_ms: {type: integer}
    ComingContact:
      type: object
      properties:
        from: {type: string}
        to: {type: string}
        via: {type: string}
        backup: {type: boolean}
        start: {type: string}
        end: {type: string}
        bits_per_s: {type: integer}
        delay_s: {type: number}
        open: {type: boolean}
    Destination:
      description: "A time is null if the plan has no way."
      type: object
      properties:
        party: {type: string}
        via: {type: array, items: {type: string}}
        leaves_at: {type: [string, "null"]}
        arrives_at: {type: [string, "null"]}
        answer_at: {type: [string, "null"]}
        backlog_bytes: {type: integer}
        drained_at: {type: [string, "null"]}
    Change:
      description: "Each list shows at most 100 records."
      type: object
      properties:
        serial: {type: integer}
        time: {type: [string, "null"], description: "When a client of this island made it. Null for any other change."}
        by: {type: [string, "null"], description: "That client's key or token."}
        from: {type: [string, "null"], description: "That client's address."}
        deleted: {type: integer}
        added: {type: integer}
        delete: {type: array, items: {type: string}}
        add: {type: array, items: {type: string}}
    Federation:
      type: object
      properties:
        parties: {type: array, items: {$ref: "#/components/schemas/Party"}}
        contacts: {type: array, items: {$ref: "#/components/schemas/Contact"}}
        versions: {type: object}
        titles: {type: array, items: {type: object}, description: "The deed and the open offers of each suffix that was ever offered. Left out if there are none."}
        excerpt: {type: object, description: "At a site that knows only a part of the federation: its `site` name, and the `areas` below which unknown sites may have suffixes."}
    Party:
      description: "kind is ISLAND, RELAY or AGENT."
      type: object
      properties:
        name: {type: string}
        number: {type: integer}
        kind: {type: string}
        suffixes: {type: array, items: {type: string}}
        keys: {type: array, items: {type: string}}
        authority: {type: boolean}
    Contact:
      description: "Times are Unix milliseconds. every_ms is 0 for one window, and until_ms is 2^63-1 for no end."
      type: object
      properties:
        from: {type: string}
        to: {type: string}
        start_ms: {type: integer}
        end_ms: {type: integer}
        every_ms: {type: integer}
        bits_per_second: {type: integer}
        delay_ms: {type: integer}
        end_delay_ms: {type: integer}
        until_ms: {type: integer}
    Directory:
      description: "rotation is none, announced or switched."
      type: object
      properties:
        keys: {type: array, items: {type: string}}
        rotation: {type: string}
        waiting_for: {type: array, items: {type: string}}
        retires_at: {type: [string, "null"]}
        plan_version: {type: integer}
        parties: {type: integer}
        neighbours_behind: {type: array, items: {type: string}}
        free_number: {type: integer, description: "The next node number that no party has had. It is a high one after a restore."}
        first_serials: {type: object, additionalProperties: {type: integer}, description: "Only from GET: by each suffix that was taken from a removed party, the serial at which a new site's zone should begin."}
        party: {type: string, description: "Whose directory it is."}
        closed: {type: array, items: {type: string}, description: "Only when a site is removed: its suffixes that stay closed."}
    Exposed:
      description: Each hidden pattern under which a zone that is not hidden has names, with that zone.
      type: array
      items: {type: object, properties: {pattern: {type: string}, zone: {type: string}}}
    Site:
      type: object
      properties:
        site: {type: string}
        silent: {type: boolean}
        heard_at: {type: integer, description: "Mission milliseconds, or 0."}
        behind_since: {type: [integer, "null"], description: "Since when it has lacked changes without confirming any, or has been out of reach for longer than a staleness bound."}
        backlog_bytes: {type: integer}
        month_bytes: {type: integer}
    Followed:
      type: object
      properties:
        zone: {type: string}
        address: {type: string}
        key: {type: [string, "null"]}
        catalog: {type: boolean}
        member_of: {type: [string, "null"]}
        serial: {type: [integer, "null"]}
        age_s: {type: [integer, "null"]}
        trouble: {type: [string, "null"]}
    Secondaries:
      type: object
      properties:
        secondaries: {type: array, items: {$ref: "#/components/schemas/Secondary"}}
    Secondary:
      type: object
      properties:
        address: {type: string}
        key: {type: [string, "null"]}
        no_key: {type: boolean}
        patterns: {type: array, items: {type: string}}
    Resolvers:
      type: object
      properties:
        resolvers: {type: array, items: {$ref: "#/components/schemas/Resolver"}}
    Resolver:
      type: object
      properties:
        zone: {type: string}
        address: {type: string}
        serial: {type: integer}
        names: {type: integer}
        failing: {type: integer}
        max_names: {type: integer}
        trust_ad: {type: boolean}
        queries_at_once: {type: integer}
        share: {type: boolean}
        min_ttl_s: {type: integer}
        stale_after_s: {type: integer}
        trouble: {type: [string, "null"]}
        types: {type: array, items: {type: string}}
