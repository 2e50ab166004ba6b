"""Input: earth -- hub -- ship. The ship holds earth. and hub. whole. During a cut of the ship's link, the hub's operator gives `refill earth.`
The link returns, and the ship goes round the hub for that feed, as it should. Later the link fails again. Every 5 s, hub. gets an update of
8 kB. The hub's operator gives `link export ship`.
Fault: The export does not end for as long as those updates go on, and writes no file. So the ship gets nothing by hand. If the updates
are smaller it ends, and wrongly says that it lacks a zone.
Right: The export ends within 75 s with a file, from which the ship gets the changes of hub.
Cause (by reading): `LinkRoutes.unsent` counts the zones of the session that the ship has left, to which nothing is ever sent. While any zone is unsent,
`LinkRoutes.gather` ends only after 20 s in which no poll saw three packets, of any zone. Its bound for a steady stream, `sinceComplete`,
stays 0. A zone that is truly held back would do the same.
With --control there is no refill.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import threading

federation(
    {
        "earth": ({"earth.": ""}, ""),
        "hub": ({"hub.": ""}, "--replicate earth."),
        "ship": ({"ship.": ""}, "--replicate earth.,hub."),
    },
    [("earth", "hub"), ("hub", "ship")],
)


def whole(name, zone):
    return any(
        z["zone"] == zone and z["whole"] and z["serial"] for z in get(name, "/v1/status")["zones"]
    )


assert wait(lambda: whole("ship", "earth.") and whole("ship", "hub."), 40), "the ship has no copies"


def change():
    last = update("earth", "earth.", f"t{time.time_ns()}.earth. 300 IN A 192.0.2.1")
    assert wait(
        lambda: serial(IPS["hub"], "earth.") == last and whole("hub", "earth."), 20
    ), "the hub is behind"
    return last


cut("ship")
assert wait(
    lambda: change() and "link-silent" in alarms("hub") or time.sleep(1), 30
), "no link-silent"
change()
if not CONTROL:
    do("hub", "refill earth.")
time.sleep(4)
last = change()
mend("ship")
assert wait(lambda: serial(IPS["ship"], "earth.") == last, 40), "the ship is behind"
print(
    "the ship takes its feeds from",
    {each["origin"]: each["upstream"] for each in get("ship", "/v1/status")["feeds"]["origins"]},
)
cut("ship")
change()


def updates():
    for n in range(20):
        update(
            "hub",
            "hub.",
            *(f'h{k}.n{n}.hub. 300 IN TXT "{os.urandom(100).hex()}"' for k in range(80)),
        )
        time.sleep(5)


update("hub", "hub.", "new.hub. 300 IN A 192.0.2.7")
threading.Thread(target=updates, daemon=True).start()
began = time.monotonic()
export = bg(
    f"{II} link export ship to-ship --server http://{IPS['hub']}:8053 --token-file hub/operator.token",
    "export.log",
)
ended = wait(lambda: export.poll() is not None, 75)
print(
    f"after {time.monotonic() - began:.0f} s the export has {'exited with %d' % export.returncode if ended else 'not ended'}:",
    open("export.log").read().strip(),
)
if not os.path.exists("to-ship"):
    verdict(False, "there is no file")
do("ship", "link import to-ship")
verdict(
    wait(lambda: look("ship", "new.hub.").values == ["192.0.2.7"], 20),
    f"the ship says {look('ship', 'new.hub.')}",
)
