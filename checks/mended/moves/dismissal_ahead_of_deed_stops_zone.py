"""Input: Mars subscribes to depot.earth., and is out of reach while the zone moves from Earth to Luna. Luna's operator gives `dismiss mars`,
  and the zone then changes by more than the 16 MiB that are kept for IXFR. Mars's link to Luna
  returns first, and that to Earth 15 s later. All run this checkout.
Fault: Mars refuses Luna's copy under `zone-stopped` ("with no order"), and stays behind until somebody there gives `refill`.
Right: the copy is taken, as `dismiss` says: "If it is heard from again, it subscribes afresh".
Promises: B14, F2, P4 of promises.md.
Cause (by reading): Control.Dismissed waives only zones whose LastApplied.holders name Luna when it comes. It can overtake the deed, and is then forgotten.
With --control Mars hears of the move before it is cut off.
Run from the root of a checkout. Exits 1 while the fault is there. It is a race."""
from hubs_rig import *
import base64

ZONE = "depot.earth."
islands(
    {
        "earth": ({"earth.": "", ZONE: ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
        "luna": ({"luna.": ""}, ""),
    },
    [("earth", "luna", 0.05), ("earth", "mars", 0.05), ("luna", "mars", 0.05)],
)


def change(at):
    return update(at, ZONE, f"h{time.monotonic_ns()}.{ZONE} 300 IN A 192.0.2.1")


def current(last):
    return serial(IPS["mars"], ZONE) == last and "changes" in get(
        "mars", f"/v1/admin/history?zone={ZONE}&limit=1"
    )


def cut_mars():
    link_down("earth", "mars")
    link_down("luna", "mars")


last = change("earth")
assert wait(lambda: current(last), 90), "Mars has no copy"
time.sleep(4)
CONTROL or cut_mars()
change("earth")
give("earth", {"luna": ["luna.", ZONE]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"), 60
), "the suffix did not move"
time.sleep(3 * CONTROL)
cut_mars()
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
do("luna", "zone add moved.zone")
change("luna")
time.sleep(3)
print(do("luna", "dismiss mars").strip())
for _ in range(22):
    records = [
        f"big.{ZONE} 300 IN TXT "
        + " ".join(base64.b64encode(os.urandom(189)).decode() for _ in range(200))
        for _ in range(10)
    ]
    body = "".join(
        json.dumps({"zone": ZONE, how: [each]}) + "\n"
        for each in records
        for how in ("add", "delete")
    )
    assert get("luna", "/v1/updates", body.encode()).get("applied") == 20
time.sleep(6)
link_up("luna", "mars")
time.sleep(15)
link_up("earth", "mars")
last = change("luna")
assert wait(lambda: current(last) or "zone-stopped" in alarms("mars"), 120), alarms("mars")
right = wait(lambda: current(last), 15)
verdict(
    right,
    f"Luna has {last}, and Mars {serial(IPS['mars'], ZONE)}; {[each['cause'] for each in status('mars')['alarms'] if each['kind'] == 'zone-stopped']}",
)
