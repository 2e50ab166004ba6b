"""Input: A shore and a ship on a short link that fails, unplanned. Once the shore has raised `link-silent`, its operator gives `plan replace` and
`keys rotate`, and saves a change. Files are then carried to the ship and back, twice, with `link export` and `link import`.
Fault: Every command exits with 0 and the change arrives, but the ship gets neither the new plan nor the new key, so the rotation never ends.
No file has any news of the directory for as long as the link is silent, which is when files are used.
Right: After the trips the ship has the shore's plan, and has confirmed the new key.
Cause (by reading): `Gossip.due` and `Gossip.toRemind` pass over a neighbour for which `Notices.isOutOfReach` holds. `StreamTransport.notices()` lets
a file that is being filled count in `canReach`, but not in `isOutOfReach`, which holds while a short link leaves invitations unanswered.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` gives the two orders just before the link is found silent."""
from link_rig import *

A, B = "127.45.1.1", "127.45.9.1"
link = Link(A, B, 0.3)
shore = Party("shore", 1, [A], {"ship": [link.address(B)]})
ship = Party("ship", 9, [B], {"shore": [link.address(A)]}, "--replicate shore.")
federate([shore, ship], contact("shore", "ship", 0.3, 512_000))
assert ship.seconds_until("shore.", shore.add_host(), 60) is not None, "no change flows by the link"
time.sleep(3)
open("plan.toml", "w").write(contact("shore", "ship", 0.3, 256_000))


def directory(party):
    headers = {"Authorization": "Bearer " + open(f"{party.name}/operator.token").read().strip()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(
        opener.open(
            urllib.request.Request(
                f"http://{party.ips[0]}:8053/v1/admin/directory", headers=headers
            ),
            timeout=10,
        )
    )


def orders():
    for words in ("plan replace plan.toml", "keys rotate"):
        say(words + ":", shore.order(words).splitlines()[0])
    assert (
        directory(shore)["plan_version"] != directory(ship)["plan_version"]
    ), "the plan was not replaced"


def carry(writer, reader):
    for party, words in (
        (writer, f"link export {reader.name} drive"),
        (reader, "link import drive"),
    ):
        out = sh(
            f"{II} {words} --server http://{party.ips[0]}:8053 --token-file {party.name}/operator.token; echo exit $?"
        )
        say(f"at {party.name}:", " | ".join(out.splitlines()[-2:]))


link.fate = lambda datagram, source: []
if CONTROL:
    orders()
shore.add_host()
assert wait(lambda: "link-silent" in shore.alarms(), 70), "the shore does not notice the outage"
time.sleep(3)
if not CONTROL:
    orders()
saved = shore.add_host()
for trip in (1, 2):
    carry(shore, ship)
    carry(ship, shore)
assert (
    ship.seconds_until("shore.", saved, 10) is not None
), "the files did not even bring the change"
time.sleep(3)
here, there = directory(shore), directory(ship)
say("the shore:", here)
has_plan, has_key = here["plan_version"] == there["plan_version"], "announced" not in here.values()
verdict(
    has_plan and has_key,
    f"after two trips the ship has the change. It has the new plan: {has_plan}. It has confirmed the new key: {has_key}",
)
