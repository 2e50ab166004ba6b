# Events and holds have one owner

A review of the feeds found three ways in which a change could go wrong unseen. Hubs that answer misses depend on all three, so they were mended first. No behaviour was meant to change.

| fault | now | weighed and dropped |
|---|---|---|
| The feeds' listener had eleven methods, and the class that passed them on had once left one out. | `FeedEvent` is a sealed type, and `FeedEvents` passes every one. `Partials` switches over all of them, so a new event fails to compile there. The two questions among them are `FetchedNames`. | An interface without defaults, which came first. Its adapter brought the empty defaults back. |
| `ZoneInfo.behind` was one flag, written by nine classes. Any new `ZoneInfo` cleared it unless its maker copied it. | `Behind` has a bit for each of four owners. Only `withhold` changes one in an installed zone, and `setInfo` leaves them alone. | Deriving an old flag's reason from the kind of zone: the reader of a zone's file does not know its island, and a changed byte would fail the checkpoint's digest. An old flag stays `UNSTATED`, which any owner may end. |
| `Registry.own`, `find` and `all` marked feeds as changed, and the map of feeds was public. | They are `takeOwn`, `take` and `takeAll`. Readers use `peek` and a view. Three tests of the links that raised alarms or began timers are named `check`. | Making them pure, and marking feeds where they change. That is some hundred places, and a forgotten one would lose state at a checkpoint. |

One hold still passes between owners, on purpose: when a primary takes over a zone that awaited a serial, it awaits the primary instead.
The feeds' own causes (a floor, a restore, a zone set aside) share one bit, since `Replicas.refresh` already works it out from all of them.
