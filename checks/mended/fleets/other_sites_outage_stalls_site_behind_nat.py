"""Input: A shore of three gateways has two sites. The ship has no listed address, as behind a NAT, and is idle. The depot's link then fails
in one direction for about 35 s: it hears none of the shore's gateways, and is still heard. No gateway has any fault. The shore saves an update.
Fault: The shore passes its lead on, to no avail. The new leader has no address for the ship, whose link is sound, so the update
waits for 35 to 77 s. A ship at 0.5.0 waited 94 to 276 s.
Right: The ship has the update within seconds. With a shore at 0.5.0 (`--released`) it takes under a second.
Promises: Y16, F11, B14.
Cause: The depot's probes try each gateway in turn, so `OwnFault.heardByFollower` passes the lead, though the leader hears the depot too.
`UdpConvergenceLayer.unlisted` stays at the old leader. It goes on hearing the ship, but its `Hearsay.Note` has no address and it sends nothing.
Run from the root of a git checkout. Exits 1 while the fault is there. `--control` cuts the depot's link in both directions."""
import os
import sys

from releases_rig import release

if "EARLIER" not in os.environ:
    os.environ["EARLIER"] = release("185f5fcb") + "/bin/interisland"
import link_rig
import rig
from link_rig import *

SHORE, SHIP, DEPOT = ["127.43.1.1", "127.43.1.2", "127.43.1.3"], "127.43.9.1", "127.43.8.1"
RELEASED, PATIENCE = "--released" in sys.argv, 150


def use(earlier):
    rig.II = link_rig.II = os.environ["EARLIER"] if earlier else II


shore = Party("shore", 1, SHORE, {"depot": [DEPOT]}, "--replicate depot.")
ship = Party("ship", 9, [SHIP], {"shore": SHORE}, "--replicate shore.")
depot = Party("depot", 8, [DEPOT], {"shore": SHORE})
ship.form = lambda: None
use(RELEASED)
federate(
    [shore, ship, depot],
    contact("shore", "ship", 0.3, 512_000) + contact("shore", "depot", 0.3, 512_000),
    start=False,
)
Party.form(ship)
for ip in SHORE:
    shore.start(ip)
depot.start(DEPOT)
assert wait(
    lambda: shore.is_up()
    and depot.is_up()
    and (RELEASED or all(shore.status(ip)["cluster"]["format"] == 8 for ip in SHORE)),
    180,
), "no start"
time.sleep(15)
# The ship lists the leader first, so that no search shows it to the others. A real NAT would forget them within a minute.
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
assert (
    ship.seconds_until("shore.", shore.add_host(), 90) is not None
), "no change flows even before the fault"
assert (
    shore.seconds_until("depot.", depot.add_host(), 90) is not None
), "nothing comes from the depot"
time.sleep(30)
assert shore.leader() == first, "the lead moved before the fault"

must(
    "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; }'\n"
    + "".join(
        f"nft add rule ip cut in ip {end} {DEPOT} udp dport 4556 drop\n"
        for end in (["daddr", "saddr"] if CONTROL else ["daddr"])
    )
)
depot.add_host()
say("the depot's link has failed")
say("the lead has moved:", wait(lambda: shore.leader() != first, 90))
must("nft delete table ip cut")
took = ship.seconds_until("shore.", shore.add_host(), PATIENCE)
say("alarms at the shore:", shore.alarms())
verdict(
    took is not None and took < 15,
    "over the ship's sound link an update "
    + (f"took {took} s" if took is not None else f"had not arrived after {PATIENCE} s"),
)
