# The leads on memory and limits

The independent check of limits at 0.5.0 left these. Each run was made once, on busy cores.

| lead | what came of it |
|---|---|
| Each `overrides/set` lists all overrides. | [Mended.](bugs/list_of_overrides_exhausts_heap.md) 10,000 of 100 records were not run, as the replies add up to 180 GB. |
| `PacketBuffer` and `PeerInbox` have fixed bounds. | [They have shares.](bugs/backlog_on_long_links_exhausts_heap.md) |
| `TcpListener` has a fixed bound. | [Strangers have one budget in common.](heap-budget.md) |
| JSON bodies are unbounded. | [Mended.](bugs/zone_text_upload_exhausts_heap.md) |
| A crash loop at a large name, and `skip` | [The loop is mended](large-names.md), but for a gateway whose heap has shrunk. `skip` was not tried. |
| `Reassembler` over TCP | [It is charged to the budget.](bugs/unfinished_fragments_exhaust_heap.md) |
| A site of 256 MiB passes that in resident memory. | It still does when its tables are large. A `zone add` of a million names peaked at 291 MiB (KO18). |
| `KeyedExchange` allows 32 MiB, and `Packing` 64, in any heap. | True by reading. Not run, and open. |
| `StatusRoutes.zones` builds its rows before the call is charged. | True by reading. Not run, and open. |
| An alarm quotes a `dtn:` text of any length. | `BundleFraming` and `FadingAlarms` do not shorten it. Not run. |
| `Contact.fault` lacks two checks of the TOML reader. | True by reading. It also judges signed plans from other islands, so the checks belong at the route. Not run, and open. |
| The launcher reads only cgroup v2. | True by reading. Not run, and open. |
| Ticket limits ignore the machine; `Outbox.control` with 256 sessions; the growth of the log's folder | Not tried. |

## Stated limits

| limit | tried |
|---|---|
| a name of 16 MiB, and the room for its edits | Just below the first, and on both sides of the second, by `names_at_the_room_of_a_small_heap`. |
| a lookup of that name over HTTP | It ended a gateway of 256 MiB, and now gets 413. |
| 100,000 contacts | Not run again. Earlier runs had a gateway of 256 MiB hold 99,000, and take 60,000 from an operator. The manual now says so. |

The other limits were not tried at these sizes.
