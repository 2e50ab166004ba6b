"""Input: Earth, Luna and Mars each have a link to the others. Earth gives depot.earth. to Luna, by the steps of
docs/guide/moving.md. The link between those two fails after the export. Luna adds that file unchanged, and the zone then
moves on to Mars, again with its last export. The link comes back. Nothing is forced and nothing is restored.
Fault: Earth keeps its copy under `zone-moved` for good, and its hosts get tickets for the zone that are never answered.
Right: Earth drops its copy by itself, as Luna took that very version, and its hosts are answered from Mars.
Promises: M5, T8; docs/guide/moving.md says that the alarm stays only after --force or a restore.
Cause: Moves.received takes a receipt only from the island that holds the suffix now. The second deed overtakes Luna's
receipt by way of Mars. That receipt is sent once, and Mars sends its own to Luna alone.
With --control, no link fails.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
ZONE, NAME = "depot.earth.", "gate.depot.earth."
federation(
    {
        "luna": ({"luna.": ""}, ""),
        "earth": ({"earth.": "", ZONE: "gate A 192.0.2.7"}, ""),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("luna", "mars"), ("earth", "mars")],
)


def move(giver, taker, entries, meanwhile=lambda: None):
    give("luna", entries)
    assert wait(
        lambda: "zone-moved" in alarms(giver) and "zone-awaited" in alarms(taker)
    ), "the suffix did not move"
    open("moved.zone", "w").write(do(giver, f"zone export {ZONE}"))
    meanwhile()
    do(taker, "zone add moved.zone")


move("earth", "luna", {"luna": ["luna.", ZONE]}, lambda: CONTROL or cut("earth", "luna"))
time.sleep(3)
move("luna", "mars", {"luna": ["luna."], "mars": ["mars.", ZONE]})
assert settled("luna", NAME).values == ["192.0.2.7"]
if not CONTROL:
    mend("earth")
assert settled("earth", "luna.", "SOA", 60).kind == "NOERROR", "the link did not come back"
seen = settled("earth", NAME, seconds=60)
wait(lambda: not alarms("earth"), 3)
verdict(
    seen.values == ["192.0.2.7"],
    f"with every link up, {NAME} at Earth gets: {seen}; its alarms: {alarms('earth')}",
)
