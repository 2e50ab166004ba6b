"""Input: A site with `max_bytes_per_day` on a link that loses nothing. Changes from headquarters use up their share of the cap.
Fault: The site raises `stream-gap` ("a fragment that has not come ... Check that island's alarms, and the relays between"), and nothing
in its status speaks of the cap. Headquarters may add `unacknowledged` ("Check that island, the relays between, and their addresses").
Nothing is wrong with the link or the addresses: the cap holds back the rest of a message that had begun to leave.
Right: Neither end raises an alarm that blames the link without naming the cap.
Promises: docs/guide/monitoring.md, "Each alarm gives its cause and what to do"; docs/reference/alarms.md.
Cause (a guess): `StreamAlarms` counts planned round trips, and does not ask whether the contact has a cap.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the cap."""
import sys

from operator_rig import *

headquarters({"hq.": ""})
add_site("ship1", "--replicate hq.")
start_site("ship1")
assert wait(lambda: serial(at("ship1"), "hq.") == 1)
control = "--control" in sys.argv
if not control:
    cap("ship1", 200000)
use_up_share(reached=not control)


def misleading():
    lines = [line for name in ("hq", "ship1") for line in cli(name, "status").splitlines()]
    return [
        line
        for line in lines
        if re.match(r"ALARM on \S+ (stream-gap|unacknowledged|feed-stalled)", line)
        and not re.search(r"\bcap|max_bytes_per_day", line)
    ]


wait(lambda: time.sleep(5) or misleading(), 135)
found = misleading()
print(*found, sep="\n")
verdict(not found, f"{len(found)} alarms blame a link that works")
