"""Input: Three gateways A, B and C have been upgraded from 0.5.0 and have switched. C is started once on a disk from before the upgrade
("comes back with an old folder, only needs to be started"), and A and B consent to its refill. A crashes during the copy. B and the
refilled C acknowledge an update. B then goes down, C is restarted on its proper disk, and A is started. Later B is started too.
Fault: A takes C's proper disk, which the refill has replaced. The two deny the saved name at the older serial, and give its serial to
another update. When B is back, they still deny the name, and B gives it at the same serial.
Right: The island waits for B, and keeps the update, as it does if C's mistaken disk was empty.
Promises: N4, V6, B12, B13, and cluster.md ("Before it copies anything, it names its new folder").
--control starts C on an empty disk instead.
Run as root, with loop devices, from the root of a checkout. Exits 1 while the fault is there."""
from packages_rig import *

ALL = 1, 2, 3
C = 3
package(OLD)
earth = Island(3, {"earth.": "".join(f"h{i} A 10.0.0.1\n" for i in range(100_000))}, disk_mib=900)


def shown(i):
    try:
        return dns.rcode.to_text(ask(address(i), "saved.earth.", timeout=1).rcode()), serial(
            address(i), "earth."
        )
    except Exception:
        return "silent", None


def update(i, name):
    return earth.update(i, "earth.", [f"{name}.earth. 60 IN A 10.0.0.2"])


earth.start(*ALL)
assert earth.well(*ALL, seconds=120)
earth.kill(*ALL)
must("umount disk3; cp --sparse=always disk3.img before.img; mount -o loop disk3.img disk3")
package(NEW)
earth.start(*ALL)
assert wait(
    lambda: all(earth.status(i)["version"].startswith("0.8") for i in ALL), 120
) and earth.well(*ALL)
time.sleep(3)
earth.kill(C)
assert wait(earth.leader)

must(
    "umount disk3; mount -o loop before.img disk3; rm earth-3.log" + "; rm -r disk3/data" * CONTROL
)
earth.start(C)
end = time.monotonic() + 60
while "copying the checkpoint" not in (log := open("earth-3.log").read()):
    assert time.monotonic() < end, log
    time.sleep(0.002)
B = int(re.findall(r"fetching a checkpoint from earth-(\d)", log)[-1])
A = 3 - B
earth.kill(A)
assert earth.well(B, C) and wait(lambda: update(B, "saved")[0] == 200), sh("tail earth-?.log")
print("acknowledged:", shown(B))

earth.kill(B, C)
must("umount disk3; mount -o loop disk3.img disk3")
earth.start(A, C)
wait(lambda: shown(A)[0] == "NXDOMAIN", 25)
without_b = shown(A)
print("without B:", without_b, "; another update:", update(A, "other"))
earth.start(B)
wait(lambda: all(shown(i)[0] in ("NOERROR", "NXDOMAIN") for i in ALL), 60)
in_the_end = [shown(i) for i in ALL]
print(show(earth))
if "--logs" in sys.argv:
    print(sh("tail -n 22 earth-?.log | cut -c12-250"), earth.status(C))
verdict(
    without_b[0] != "NXDOMAIN" and all(rcode == "NOERROR" for rcode, _ in in_the_end),
    f"the name acknowledged at serial 2 gives {without_b} without B, and {in_the_end} once B is back",
)
