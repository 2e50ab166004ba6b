"""Input: Mars, behind a relay on a link of 64 kbit/s, holds earth. whole and farm.earth. name by name. It has fetched
www.shop.earth. and the apex barn.farm.earth., from a zone below each. While its link is down for some seconds, and earth. takes
ordinary updates, Earth removes those two zones and later adds them again, with new addresses. Mars's link then comes back.
Fault: Mars answers both names from the new zones, and afterwards gives NXDOMAIN for them from the zones above, with no stale mark,
until the next zone list has crossed. Under a delegation it gives the referral instead.
Right: once Mars has shown the new zone, which nobody removes, its names are answered or miss, and are never denied.
Promises: A7, A8, B1.
Cause: replies overtake zone lists. Heartbeats.remove takes the list that was made while the zone was gone, and removes whatever
replica is at that apex, though a later reply has filled it from the new zone. Only the other order is guarded (isUnlistedAfter).
Remnants.leave keeps nothing, as a whole zone above has caught up with that list, and a partial one counts as never behind.
With --control, the link goes down only after Mars has had the list that drops the zones.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import random

tools("nft")
NAMES = {"www.shop.earth.": "shop.earth.", "barn.farm.earth.": "barn.farm.earth."}
for name in ("earth", "mars", "orbiter"):
    address(name)
ZONES = {
    "earth.": "",
    "farm.earth.": "",
    **{zone: f"{name} A 192.0.2.7" for name, zone in NAMES.items()},
}
together(
    [
        init_command("earth", 1, ZONES, ["orbiter"]),
        init_command("mars", 2, {"mars.": ""}, ["orbiter"], "--replicate earth."),
        f"{II} init orbiter --relay --dir orbiter --number 3 --host {IPS['orbiter']}"
        f" --neighbour earth={IPS['earth']}:4556 --neighbour mars={IPS['mars']}:4556",
    ]
)
plan = (
    "".join(open(f"{name}/party.toml").read() + "\n" for name in IPS)
    + link("earth", "orbiter")
    + link("orbiter", "mars", 64000)
)
for name in IPS:
    open(f"{name}/federation.toml", "w").write(plan)
bg(f"{II} node orbiter/orbiter.toml", "orbiter.log")
run("earth", "mars")
chance = random.Random(1)


def changes(count):
    serial = update(
        "earth",
        "earth.",
        *(
            f'h{chance.randrange(10**9)}.earth. 300 IN TXT "{chance.randbytes(60).hex()}"'
            for _ in range(count)
        ),
    )
    time.sleep(2)  # until the relay has them
    return serial


def has(serial):
    return any(
        z["zone"] == "earth." and z["whole"] and z["serial"] == serial
        for z in get("mars", "/v1/status")["zones"]
    )


assert wait(lambda: has(1), 60), "Mars has no copy"
assert all(settled("mars", name).values == ["192.0.2.7"] for name in NAMES)
time.sleep(2)
if not CONTROL:
    cut("mars")
changes(800)
for zone in NAMES.values():
    do("earth", f"zone remove {zone}")
time.sleep(2)
if CONTROL:
    serial = changes(1)
    assert wait(
        lambda: has(serial) and all(look("mars", name).kind == "NXDOMAIN" for name in NAMES), 60
    ), "no list came"
    cut("mars")
changes(800)
for name, zone in NAMES.items():
    do("earth", "zone add " + zone_file(zone, f"{name} A 192.0.2.8", 2))
serial = changes(1)
mend("mars")

began, last, shown, denied = time.monotonic(), {}, set(), {}
while not has(serial):
    at = time.monotonic() - began
    assert at < 120, "Mars did not catch up"
    for name in NAMES:
        seen = look("mars", name)
        if repr(seen) != last.get(name):
            last[name] = repr(seen)
            print(f"{at:5.1f} s: {name} {seen}")
        if seen.values == ["192.0.2.8"]:
            shown.add(name)
        elif name in shown and seen.kind == "NXDOMAIN":
            denied.setdefault(name, []).append(at)
    time.sleep(0.1)
assert all(
    wait(lambda: look("mars", name).values == ["192.0.2.8"], 30) for name in NAMES
), "Mars never got the new zones"
verdict(
    not denied,
    "denied after the new zone was shown: "
    + (", ".join(f"{name} for {at[-1] - at[0]:.0f} s" for name, at in denied.items()) or "nothing"),
)
