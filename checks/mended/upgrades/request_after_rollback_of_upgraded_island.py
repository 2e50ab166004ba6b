"""Input: Earth and Mars, 12 s of light apart, are formed at 0.5.0, where Mars fetches a name. Both are upgraded. Mars's folder is copied before
its next miss. A host misses old.earth.; before the reply is back, Mars goes back to the copy (vouched for), and a host misses new.earth.
Fault: As in request_after_rollback_is_never_answered: that ticket is never answered, though later ones are, and no alarm is raised.
Right: The ticket is answered.
Promises: B6, B17, F6; docs/design/links.md, "If they differ, the sender has gone back in time".
Cause: On a stream that began at 0.5, Tally.meet takes the first difference that it sees for the `lead`, though both ends began to hash at
the same fragment. A reading does not say where its hash began.
Run from the root of a git checkout. Exits 1 while the fault is there. With --control Mars fetches one more name between the upgrade and the copy."""
import os

from releases_rig import release

if "EARLIER" not in os.environ:
    os.environ["EARLIER"] = release("185f5fcb") + "/bin/interisland"
import fleet_rig
from fleet_rig import *
import socket
import threading

LIGHT_S = 12


def delay_line():
    """Each island's neighbour is a socket here, which passes datagrams on after the light time."""
    ends = {name: socket.socket(type=socket.SOCK_DGRAM) for name in ("earth", "mars")}

    def carry(to, source):
        while True:
            timer = threading.Timer(
                LIGHT_S, ends[source].sendto, (ends[to].recv(2000), (IPS[to], 4556))
            )
            timer.start()

    for to, source in (("earth", "mars"), ("mars", "earth")):
        ends[to].bind((address(to), 4600))
        threading.Thread(target=carry, args=(to, source), daemon=True).start()


def restart(name, meanwhile="true"):
    stop(name)
    must(meanwhile)
    NODES[name] = bg(f"{II} node {name}/{name}-1.toml", f"{name}.log")
    assert wait(
        lambda: get(name, "/v1/status")["cluster"]["format"] == 8
        and look(name, name + ".", "SOA").kind == "NOERROR",
        90,
    ), sh(f"tail {name}.log")


delay_line()
fleet_rig.II = os.environ["EARLIER"]
fleet_rig.init_command = lambda *words: init_command(*words).replace(":4556", ":4600")
federation(
    {"earth": ({"earth.": "* A 10.0.0.1"}, ""), "mars": ({"mars.": ""}, "")},
    [("earth", "mars", 2000000, LIGHT_S)],
)
assert settled("mars", "www.earth.", seconds=100).values
for name in ("earth", "mars"):
    restart(name)
if CONTROL:
    assert settled("mars", "more.earth.", seconds=60).values
time.sleep(2 * LIGHT_S + 5)
data = os.path.join("mars", re.search(r'(?m)^data\w* = "(.*)"', open("mars/mars-1.toml").read())[1])
restart("mars", f"cp -a {data} copy")
began = time.monotonic()
assert look("mars", "old.earth.").kind == "pending"
time.sleep(2)
restart("mars", f"rm -r {data}; mv copy {data}; {II} vouch mars/mars-1.toml")
assert look("mars", "new.earth.").kind == "pending"
assert time.monotonic() - began < 2 * LIGHT_S - 2, "the machine is too slow for this light time"
time.sleep(2 * LIGHT_S + 5)
for name in ("a.earth.", "b.earth."):
    assert settled("mars", name, seconds=100).values, "the link does not work"
seen = look("mars", "new.earth.")
verdict(
    seen.values,
    f"after two later misses were answered, new.earth. gets: {seen}; alarms: {alarms('mars')} {alarms('earth')}",
)
