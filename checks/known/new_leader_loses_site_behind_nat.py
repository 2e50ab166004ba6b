"""Input: A shore of three gateways, and a ship behind a NAT that holds the shore's zone whole. The ship lists all three gateways, and the shore
lists no address for the ship, as docs/design/links.md allows. Changes flow. Then the shore's leader is killed, and the next one saves an update.
Fault: The update does not reach the ship for ten minutes, though the link is up and the ship calls every 15 s.
Only the gateway that heard the ship has learnt its address, and all of the ship's keepalives and hails go on to that dead gateway.
The stall ends when the ship has a message of its own to send, which is its empty report after ten minutes of silence, or a miss.
Right: The ship finds a gateway that lives, and has the update within two minutes. The page says 70 s of quiet, and then a probe every 15 s.
Promises: Y16, F11, R20. docs/design/links.md, "Addresses" ("Probes try each in turn") and "Behind a NAT".
Cause: `Link.sendOne` uses `UdpConvergenceLayer.search` only if `Neighbour.isSoughtBy`, that is, once packets have gone unanswered. A hail of `Keepalive` is no packet,
so it always goes to the address last heard. `UdpConvergenceLayer.unlisted` is in one gateway's memory.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` kills a follower in place of the leader."""

from link_rig import *

SHORE, SHIP, PATIENCE = ["127.43.1.1", "127.43.1.2", "127.43.1.3"], "127.43.9.1", 125
shore = Party("shore", 1, SHORE, {})
ship = Party("ship", 9, [SHIP], {"shore": SHORE}, "--replicate shore.")
federate([shore, ship], contact("shore", "ship", 0.3, 512_000), start=False)
for ip in SHORE:
    shore.start(ip)
assert wait(shore.is_up, 90), "the shore does not start"
# The ship lists the leader first. Otherwise its first search shows it to other gateways too, which helps them for as long as they run and its address stays.
first, config = shore.leader(), pathlib.Path(ship.config(SHIP))
config.write_text(
    re.sub(
        r"(?m)^shore = .*",
        "shore = " + json.dumps([ip + ":4556" for ip in sorted(SHORE, key=first.__ne__)]),
        config.read_text(),
    )
)
ship.start(SHIP)
assert wait(ship.is_up, 60), "the ship does not start"
before = ship.seconds_until("shore.", shore.add_host(), 90)
assert before is not None, "no change flows even before the fault"


def settled():
    return shore.status(shore.leader())["feeds"]["subscribers"][0]["backlog_bytes"] == 0


assert wait(settled, 40), "the ship never confirms the first change"
time.sleep(3)

leader = shore.leader()
shore.kill(next(ip for ip in SHORE if (ip == leader) != CONTROL))
shore.leader()
time.sleep(1)
after = ship.seconds_until("shore.", shore.add_host(), PATIENCE)
say("alarms at the shore:", shore.alarms(), "on the ship:", ship.alarms())
verdict(
    after is not None,
    "after the kill an update "
    + (f"took {after} s" if after is not None else f"had not reached the ship after {PATIENCE} s"),
)
