"""Input: A hub holds depot.earth. for Ceres. Three more islands lie behind it, and never subscribed: Mars, Vesta, which runs 0.6.0, and
Pallas, which is switched off. The zone moves to Luna, and is updated there. Four hours pass, on a lab's clock.
Fault: Earth still keeps the tail, and Luna the first copy and all later history, for Vesta and Pallas. `dismiss` is the probe: it is refused where nothing is kept.
Right: Nothing is kept for good for an island that is in reach and never held the zone (docs/design/feeds.md, "An origin asks each of these islands once an hour").
Promises: M5; bounded history.
Cause: 13cf17c0 counts every island behind the hub, and 0.5.0, which Vesta first ran here, ignored the question Keeping.
With --control, Vesta runs this version. With --hide, the zone is hidden and published again in place of the move.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *
import struct

ZONE, BEGAN = "depot.earth.", int(time.time() * 1e6)


def clock(hours):
    with open("clock", "r+b" if hours else "wb") as file:
        file.write(
            struct.pack(
                "<5qd24x",
                0x4949434C4F434B01,
                BEGAN // 1000,
                0,
                BEGAN,
                BEGAN + int(hours * 3600e6),
                1,
            )
        )


def run_all(*names):
    for name in names:
        must(f"sed -i '1i lab_clock = \"{D}/clock\"' {name}/{name}-1.toml")
    use(False)
    run(*(name for name in names if name != "vesta"))
    fleet_rig.II = II if CONTROL else BETWEEN
    run("vesta")
    use(False)


clock(0)
fleet_rig.run = run_all
use(True)
behind = ("ceres", "mars", "vesta", "pallas")
federation(
    {"earth": ({"earth.": "", ZONE: ""}, "")}
    | {
        name: ({name + ".": ""}, f"--replicate {ZONE}" * (name == "ceres"))
        for name in ("luna", "hub", *behind)
    },
    [("earth", "luna"), ("earth", "hub"), *(("hub", name) for name in behind)],
)
assert wait(
    lambda: "changes" in get("ceres", f"/v1/admin/history?zone={ZONE}"), 90
), "Ceres did not fill"
time.sleep(10)
stop("pallas")
cut("hub", "earth")
for each in range(5):
    update("earth", ZONE, f"h{each}.{ZONE} 300 IN A 192.0.2.{each}")
if "--hide" in sys.argv:
    holder = "earth"
    do("earth", f"hide {ZONE}")
    time.sleep(3)
    do("earth", f"publish {ZONE}")
else:
    holder = "luna"
    move("earth", "luna", ZONE)
last = update(holder, ZONE, f"new.{ZONE} 300 IN A 192.0.2.1")
mend("hub")
assert wait(
    lambda: serial(IPS["ceres"], ZONE) == last and history("ceres", ZONE), 120
), "Ceres did not catch up"
print("Ceres has", [each["serial"] for each in history("ceres", ZONE)])
for hours in range(1, 5):
    clock(hours)
    time.sleep(10)
print("alarms:", {name: alarms(name) for name in NODES if name != "pallas"})
kept = {}
for at in ("earth", "luna"):
    for name in behind:
        code, out, err = attempt(at, f"dismiss {name}")
        kept[at, name] = code == 0
        print(at, name, code, (out + err).strip())
verdict(
    not kept[holder, "vesta"] and not kept[holder, "mars"],
    f"still kept after four hours: {[each for each in kept if kept[each]]}",
)
