# A stopped zone retries unasked

## The problem

A zone whose next transaction has failed three times stops, so that no serial is skipped. It then waited for `refill --retry`, even after the cause was mended at another island.
That order skips nothing and loses nothing, so it never needed a person.

## Options

| option | verdict |
|---|---|
| Give the same order on a timer | Not built. It opens a new session, and each failure opens another. Behind a hub it goes to the origin too. Every other zone of that origin would stand still for two or three round trips at each try, which is up to two hours at Mars. |
| Retry only after a restart or an upgrade | Not built. The cause may be at the origin, and a command may not depend on a restart. |
| Retry within the session | Chosen. One new message, `Steer`, has the upstream send the zone in segments of its own. Nothing else builds on those, so a failure only pauses that zone again. |

The pause begins at ten minutes and doubles up to a day. A retry that fails wastes what the upstream sends of that zone in one round trip, which is why the pause grows.
In `StoppedZoneTest`, four hours of failing retries open no session, at a hub and behind one.

## Traps

- Segments that were already on their way fail too. Counting them would double the pause many times for one retry, so only the first counts.
- Such a late failure can end the next retry just before its first segment succeeds. The zone would then be running here and paused there, so that case opens a new session.
- The old test spoiled a segment on the way, which also broke the session's checksum. It could never have shown that a session survives, so the new one takes the checksums out.

`refill --retry` still opens a new session, and turns to the origin if the hub's segment fails. So it remains the cure when a hub is at fault.
