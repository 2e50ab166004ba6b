"""KC24. Input: Mars holds earth. whole by way of the hub Luna, and has a direct link to Earth for 15 minutes a day, which is open. The daily cap between Luna and Mars
is nearly used, so zone lists wait while requests and replies pass. Earth's clock jumps five minutes ahead. Earth adds farm.earth. Mars fetches one of its names with
confirm=true, and later lets it go with `names drop`. Earth's clock is set right, and it merges the farm into earth. The cap is then lifted, and Mars catches up.
Fault: At Mars the farm's names miss, with the link up and earth. current, and their tickets are not answered. By the code that lasts until Earth's clock has caught up with its error.
Right: Once Mars has earth.'s present serial, the name is answered within a few round trips.
Promises: B1, B17, S3.
Cause: Remnants.leaveUntilListed keeps the emptied replica until a list comes that is dated after the reply, both by the origin's clock.
With --control, Earth's clock is right throughout.
Run from the root of a checkout, with libfaketime installed. Exits 1 while the fault is there."""
from known_rig import *
import fleet_rig

ZONE, NAME = "farm.earth.", "www.farm.earth."


def stamp(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))


NEAR, FAR = (
    link(*ends).replace("2120-01-01", "2020-01-02") + "every_s=86400\n"
    for ends in (("earth", "luna"), ("luna", "mars"))
)
DIRECT = (
    link("earth", "mars", delay=0.01)
    .replace("2020-01-01T00:00:00Z", stamp(-60))
    .replace("2120-01-01T00:00:00Z", stamp(840))
    + "every_s=86400\n"
)
plan = {
    ("earth", "luna"): NEAR,
    ("luna", "mars"): FAR + "max_bytes_per_day=400000\n",
    ("earth", "mars"): DIRECT,
}
fleet_rig.link, fleet_rig.run = lambda *ends: plan[ends], lambda *_: None
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, "--replicate earth."),
    },
    list(plan),
)
run_with_clock("earth", 0)
run("luna", "mars")
assert wait(
    lambda: any(z["zone"] == "earth." and z["serial"] for z in get("mars", "/v1/status")["zones"]),
    60,
), "Mars has no copy"
update(
    "earth", "earth.", *(f"bulk{n}.earth. 300 IN TXT {os.urandom(120).hex()}" for n in range(4000))
)
assert wait(lambda: "link-capped" in alarms("luna"), 40), "the cap was not reached"

set_clock("earth", 0 if CONTROL else 300)
time.sleep(12)
do("earth", f"zone add {zone_file(ZONE, 'www A 192.0.2.1')}")
assert wait(
    lambda: get("mars", f"/v1/lookup?name={NAME}&confirm=true")["status"] == "ok", 60
), "the name was not fetched"
print(do("mars", f"names drop {ZONE}").strip())
assert wait(
    lambda: NAME not in do("mars", f"names list {ZONE}"), 40
), "the name was not dropped: " + do("mars", f"names list {ZONE}")
time.sleep(3)
set_clock("earth", 0)
time.sleep(12)
serial = update("earth", "earth.", f"{NAME} 300 IN A 192.0.2.1")
do("earth", f"zone remove {ZONE}")

open("plan.toml", "w").write(NEAR + FAR + DIRECT)
do("earth", "plan replace plan.toml")
assert wait(
    lambda: look("mars", "earth.", "SOA").serials == {"earth.": serial}, 90
), "Mars did not catch up"
ticket = get("mars", f"/v1/lookup?name={NAME}").get("ticket")
after = settled("mars", NAME, seconds=40)
verdict(
    after.values == ["192.0.2.1"],
    f"with earth. current at Mars, {NAME} gets {after}"
    + (
        f", and its ticket is {get('mars', '/v1/tickets/' + ticket).get('status')}"
        if ticket
        else ""
    )
    + f"; alarms: {alarms('mars')}",
)
