"""Input: Five gateways, A to E. D and C are stopped, and C's disk is snapshotted. C runs on, and E hears it. E stops, and A, B and C
acknowledge an update. All three go down, and C's disk is put back to the snapshot. D is started, and beside it C is started and
killed eight times, as in a restart loop. Two of five can do nothing. Then E is started, and later A and B.
Expected: E has heard from C since the snapshot, so C counts in nothing until it is refilled, and the update survives. That is so
if C is started only once.
Got: E accepts C. The three deny the saved name at an older serial, and give its serial to another update. When A and B are back, the
update is gone for good.
Promises: N4, B12 and B13. It is not among the rollbacks that no evidence can detect (docs/design/cluster.md), as E is reachable.
With --control, C is started once. Run as root, with loop devices, from the root of a checkout. Exits 1 while the fault is there."""
import sys

from core_rig import *

a, b, c, d, e = everyone = 1, 2, 3, 4, 5
earth = Island(5, {"earth.": ""}, disk_mib=700)


def shown(i):
    try:
        return dns.rcode.to_text(ask(address(i), "saved.earth.", timeout=1).rcode()), serial(
            address(i), "earth."
        )
    except Exception:
        return "silent", None


def update(i, name):
    return earth.update(i, "earth.", [f"{name}.earth. 60 IN A 10.0.0.2"])


earth.start(*everyone)
assert earth.well(*everyone, seconds=90), sh("tail -n 3 earth-?.log")
time.sleep(3)
earth.kill(d, c)
must(
    f"umount disk{c}; cp --sparse=always disk{c}.img snapshot.img; mount -o loop disk{c}.img disk{c}"
)
earth.start(c)
assert earth.well(a, b, c, e)
time.sleep(3)
earth.kill(e)
assert wait(lambda: update(a, "saved")[0] == 200), "no update was acknowledged"
print("acknowledged:", shown(a))
time.sleep(5)
earth.kill(a, b, c)
must(f"umount disk{c}; mount -o loop snapshot.img disk{c}")

earth.start(d)
for last in [True] if "--control" in sys.argv else [False] * 8 + [True]:
    earth.start(c)
    assert wait(lambda: earth.status(c) and earth.status(d), 60)
    time.sleep(3)
    if not last:
        earth.kill(c)
earth.start(e)
wait(lambda: shown(e)[0] == "NXDOMAIN", 25)
without = shown(e)
print("C, D and E:", without, "; another update:", update(e, "other"))
earth.start(a, b)
wait(lambda: len({shown(i) for i in everyone}) == 1 and shown(a)[0] in ("NOERROR", "NXDOMAIN"), 60)
in_the_end = [shown(i) for i in everyone]
verdict(
    without[0] != "NXDOMAIN" and all(rcode == "NOERROR" for rcode, _ in in_the_end),
    f"the name acknowledged at serial 2 gives {without} without A and B, and {in_the_end} once they are back",
)
