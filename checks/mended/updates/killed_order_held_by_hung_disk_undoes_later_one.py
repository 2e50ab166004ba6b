"""Input: An island of three takes a bulk upload. One follower's disk hangs for some 8 s. A program that follows http.md gives that gateway a stamped
  order, `publish`, and is killed while it waits. Half a second later the operator gives `hide` for that zone at another gateway,
  which is acknowledged. (The hang must catch the gateway applying an entry, so the script begins again, up to eight times.)
Fault: When the disk returns, long after the stamp ran out, the dead program's order is carried out, and the hidden zone is published.
Promises: ST2, B13, and the changelog ("A killed command's delayed change no longer undoes a later one"). The known remainder is a stall of under 2 s.
Cause (by reading): OrderCommand.First uses the two-argument LastChanges.requireInTime, which keeps a stamp's 2 s of grace even once the lease has ended.
4e555b16f has it too, with RENEWALS=1. With --control the operator waits 3 s. Needs root. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from core_rig import *

tools("fsfreeze")
island = Island(3, {"earth.": "", "bulk.earth.": ""}, disk_mib=900)
island.start(1, 2, 3)
assert island.well(1, 2, 3) and wait(island.leader), sh("tail earth-?.log")
sound = island.leader()
hung = next(i for i in island.members if i != sound)
AUTH = {"Authorization": "Bearer " + island.token}


def upload():
    lines = [
        json.dumps(
            {
                "zone": "bulk.earth.",
                "add": [
                    f"h{os.urandom(6).hex()}.bulk.earth. 300 IN A 10.0.0.1" for _ in range(2000)
                ],
            }
        )
        for _ in range(40)
    ]
    island.call(sound, "/v1/updates", "\n".join(lines).encode())


def opened():
    connection = island.connect(hung, 10)
    connection.sock.connect(("127.0.0.1", 8053))
    return connection


def stamp(connection, last=None):
    connection.request(
        "GET", "/v1/stamp", None, AUTH | ({"Interisland-Stamp": last} if last else {})
    )
    return json.loads(connection.getresponse().read())["stamp"] + ", 1"


def hide(name):
    return island.call(sound, f"/v1/admin/hide?patterns={name}", "")


def is_hidden(name):
    return name in hide("probe.earth.")[1]["hidden"]  # asked only after the disk is back


for turn in range(1, 9):
    name, before = f"secret{turn}.earth.", serial(address(sound), "bulk.earth.")
    assert hide(name)[0] == 200
    threading.Thread(target=upload, daemon=True).start()
    assert wait(lambda: serial(address(sound), "bulk.earth.") > before), "the upload does not begin"
    must(f"fsfreeze -f disk{hung}")
    try:
        time.sleep(0.5)
        renewals, order = opened(), opened()
        last = stamp(renewals)
        order.request(
            "POST", f"/v1/admin/publish?patterns={name}", "", AUTH | {"Interisland-Stamp": last}
        )
        for _ in range(int(os.environ.get("RENEWALS", 3))):
            time.sleep(0.5)
            last = stamp(renewals, last)
        time.sleep(0.2)
        order.close(), renewals.close()
        killed = time.monotonic()
        time.sleep(3 if "--control" in sys.argv else 0.3)
        code, said = hide(name)
        assert code == 200 and name in said["hidden"], said
        held = not said["changed"]
        print(
            f"try {turn}: held {held}; the operator's order was acknowledged {time.monotonic() - killed:.1f} s after the kill"
        )
        time.sleep(5 if held else 0)
    finally:
        sh(f"fsfreeze -u disk{hung}")
    time.sleep(3)
    assert island.well(hung), sh(f"tail earth-{hung}.log")
    if held and (turn >= 3 or not is_hidden(name)):
        break
assert held, "the order was never held"
verdict(
    is_hidden(name),
    f"the operator's `hide` was acknowledged, and {name} is {'hidden' if is_hidden(name) else 'published'}",
)
