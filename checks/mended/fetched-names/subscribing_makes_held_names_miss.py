"""Input: Luna subscribed to earth. at serial 1. The zone has since had 300 ordinary updates. Mars, on a link of 64 kbit/s, has
fetched www.earth., which never changes. Mars's operator runs `subscribe earth.`, and ten seconds later the link goes down.
Fault: 0.2 s after the order, www.earth. and every other name of the zone miss at Mars. They do so until all 300 updates have
crossed, and so for the whole outage. Subscribing before a blackout takes away the names that were held for it.
Right: the held names are answered until the whole replica has caught up.
Promises: F12 ("served name by name until it has filled"), B1, B19, T6. KO5 knows a gap of 0.3 to 1 s; it has no bound, and the
README's known issues do not list it.
Cause: Earth still keeps the copy that it made for Luna, with up to 20 times its size, or 1 MiB, of history (Serving.settle).
Serving.offer gives any new subscriber that copy, as leastCopy is 0. Replicas.install replaces the fetched names with it at once,
and withholds it since it is below the serial that was shown.
With --control, Luna never subscribed, so Earth makes a fresh copy.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import random

tools("nft")
NAME, chance = "www.earth.", random.Random(1)
federation(
    {
        "earth": ({"earth.": "www A 192.0.2.7"}, ""),
        "luna": ({"luna.": ""}, "" if CONTROL else "--replicate earth."),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("earth", "mars", 64000)],
)


def whole(name):
    return "changes" in get(name, "/v1/admin/history?zone=earth.")


assert CONTROL or wait(lambda: whole("luna"), 60), "Luna did not fill"
old = []
for each in range(300):
    new = [f'key{n}.earth. 300 IN TXT "{chance.randbytes(100).hex()}"' for n in range(5)]
    last, old = update("earth", "earth.", *new, delete=old), new
assert settled("mars", NAME, seconds=40).serials == {"earth.": last}
time.sleep(3)
get("mars", "/v1/admin/subscribe?patterns=earth.", b"")
began, missed, was, down = time.monotonic(), [], None, False
while time.monotonic() - began < 40:
    if not down and time.monotonic() - began > 10:
        down = cut("mars") or True
        print(" 10.0 s: the link goes down")
    seen = look("mars", NAME)
    if repr(seen) != was:
        was = repr(seen)
        print(f"{time.monotonic() - began:5.1f} s: {seen}")
    if seen.kind == "pending":
        missed.append(time.monotonic())
    time.sleep(0.1)
print(do("mars", f"lookup {NAME} --explain"))
mend("mars")
assert wait(lambda: whole("mars") and look("mars", NAME).values, 120), "Mars did not fill"
lasted = missed[-1] - missed[0] if missed else 0
verdict(lasted < 2, f"a name that Mars held, and that never changed, missed for {lasted:.0f} s")
