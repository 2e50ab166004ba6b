"""Input: Mars has three gateways behind a station. The leader alone then loses its way to the station, as when one cable or firewall rule fails.
It still hears its peers, and the other two still reach the station. Mars saves an update.
Fault: No update, request or reply leaves Mars for as long as that lasts, though two gateways and the link are sound.
The alarms say that Earth is silent, while the followers hear it all the time.
Right: A gateway that has the link takes over the sending, as it would if the leader were dead.
Promises: B14, F1 ("if some planned route works each way"), N11.
Cause: Only the log's leader sends (`StreamTransport.lead`), and nothing passes the lead on when its `Link` hears no neighbour that a follower hears.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` cuts a follower off from the station in place of the leader."""

from link_rig import *

HOME, STATION, GATEWAYS, PATIENCE = (
    "127.43.1.1",
    "127.43.4.9",
    ["127.43.4.1", "127.43.4.2", "127.43.4.3"],
    120,
)
tools("nft")
bg(
    f"{II} station --listen {STATION}:4556 --neighbour {HOME}:4556 --gateways "
    + ",".join(ip + ":4556" for ip in GATEWAYS),
    "station.log",
)
earth = Party("earth", 1, [HOME], {"mars": [STATION]}, "--replicate mars.")
mars = Party("mars", 4, GATEWAYS, {"earth": [STATION]})
federate([earth, mars], contact("earth", "mars", 0.3))
assert (
    earth.seconds_until("mars.", mars.add_host(), 90) is not None
), "no change flows even before the fault"

leader = mars.leader()
cut = next(ip for ip in GATEWAYS if (ip == leader) != CONTROL)
must(
    "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; }'\n"
    + "".join(
        f"nft add rule ip cut in ip saddr {a} ip daddr {b} drop\n"
        for a, b in [(cut, STATION), (STATION, cut)]
    )
)
took = earth.seconds_until("mars.", mars.add_host(), PATIENCE)
say("alarms at Mars:", mars.alarms())
verdict(
    took is not None,
    "with one gateway cut off from the station, an update "
    + (f"took {took} s" if took is not None else f"had not reached Earth after {PATIENCE} s"),
)
