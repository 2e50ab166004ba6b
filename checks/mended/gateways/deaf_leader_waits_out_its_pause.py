"""Input: Mars has three gateways behind a station, and both islands save updates. Earth hears nothing for about two minutes, which moves Mars's lead
round its gateways. That ends, and changes flow. Then the leader alone loses its way to the station, in both directions.
Fault: Nothing leaves Mars, by the code for an hour, though the leader hears nobody and both followers hear Earth all the time.
Right: A follower takes the lead within a minute. docs/design/links.md has no pause for a leader that hears nobody.
Promises: B14, F1, N11; docs/design/links.md, "Which gateway hears".
Cause: `OwnFault.heardByFollower` compares `anyHeardAt` and `heardAt` with `since - PATIENCE_MS`, and not with the present. On a busy short hop
the suspicion begins under 20 s after the cut, so the leader counts as hearing for good, and its whole pause applies.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the earlier outage."""

from link_rig import *

HOME, STATION, GATEWAYS, PATIENCE = (
    "127.43.1.1",
    "127.43.4.9",
    ["127.43.4.1", "127.43.4.2", "127.43.4.3"],
    240,
)


def cut(*pairs):
    must(
        "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; }'\n"
        + "".join(f"nft add rule ip cut in ip saddr {a} ip daddr {b} drop\n" for a, b in pairs)
    )


def flows():
    return None not in (
        earth.seconds_until("mars.", mars.add_host(), 90),
        mars.seconds_until("earth.", earth.add_host(), 90),
    )


tools("nft")
bg(
    f"{II} station --listen {STATION}:4556 --neighbour {HOME}:4556 --gateways "
    + ",".join(ip + ":4556" for ip in GATEWAYS),
    "station.log",
)
earth = Party("earth", 1, [HOME], {"mars": [STATION]}, "--replicate mars.")
mars = Party("mars", 4, GATEWAYS, {"earth": [STATION]}, "--replicate earth.")
federate([earth, mars], contact("earth", "mars", 0.3))
assert flows(), "no change flows even before the fault"

if not CONTROL:
    leaders = [mars.leader()]

    def has_come_round():
        now = mars.leader()
        leaders.extend([now] if now != leaders[-1] else [])
        return now in leaders[:-1]

    cut((STATION, HOME))
    mars.add_host(), earth.add_host()
    wait(has_come_round, 150)
    must("nft delete table ip cut")
    say("leaders during Earth's outage:", leaders)
assert flows() and flows(), "no change flows after the outage"

leader = mars.leader()
cut((leader, STATION), (STATION, leader))
earth.add_host()
took = earth.seconds_until("mars.", mars.add_host(), PATIENCE)
say("alarms at Mars:", mars.alarms(), "the lead has moved:", mars.leader() != leader)
verdict(
    took is not None and took < 90,
    "with the leader cut off from the station, an update "
    + (f"took {took} s" if took is not None else f"had not reached Earth after {PATIENCE} s"),
)
