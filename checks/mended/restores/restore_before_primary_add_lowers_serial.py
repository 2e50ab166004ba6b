"""Input: Earth numbers two zones itself, and is backed up. They then follow a primary, which has one
at serial 2027010500 and the other at 9. Earth is restored, and the operator repeats `primary add`
before `resume`, as the runbook says. The primary is down at first.
Fault: `primary add` never returns. After `resume` the first zone is served at about 100 million.
Right: the order returns, and both zones miss until their primary's copy is in. The second needs
`rewind` for that.
Run from the root of a checkout. Exits 1 while the fault is there."""
import time

import rig
from rig import EARTH

PRIMARY = "127.0.2.1"
SERIALS = {"high.earth.": 2027010500, "low.earth.": 9}


def follow():
    return [rig.order(f"primary add {zone} {PRIMARY}") for zone in SERIALS]


def shown():
    return {zone: rig.serial(EARTH, zone) for zone in SERIALS}


rig.tools("named")
node = rig.one({"earth.": ""} | dict.fromkeys(SERIALS, ""))
assert "sound backup" in rig.order("backup earth.backup")
config = ""
for zone, serial in SERIALS.items():
    with open(f"{zone}zone", "w") as file:
        file.write(rig.HEAD.format(zone, serial))
    config += f'zone "{zone}" {{ type primary; file "{zone}zone"; allow-transfer {{ any; }}; }};'
primary = rig.named(PRIMARY, config)
assert rig.wait(lambda: rig.serial(PRIMARY, "low.earth.") == 9)
follow()
# The alarm asks for this step, as the first zone's serial is above its ceiling.
assert rig.wait(lambda: "--supersede --serial high.earth.=2027010500" in rig.order("status"))
rig.order("backup later.backup --supersede --serial high.earth.=2027010500")
follow()
assert rig.wait(lambda: shown() == SERIALS), shown()

for process in (node, primary):
    process.kill()
    process.wait()
rig.must(f"{rig.II} restore earth.backup earth/earth-1.toml --replace")
rig.bg(f"{rig.II} node earth/earth-1.toml", "earth.log")
assert rig.wait(lambda: "These suffixes wait" in rig.order("resume"))
replies = follow()
assert "Resumed" in rig.order("resume --all")
time.sleep(2)
early = shown()

rig.bg("named -g -n 1 -c named.conf", "named.log")
rig.wait(lambda: "primary-behind" in rig.order("status"), 60)
rig.order("rewind low.earth.")
rig.wait(lambda: shown() == SERIALS, 60)
rig.verdict(
    all("after `interisland resume`" in reply for reply in replies)
    and set(early.values()) == {"SERVFAIL"}
    and shown() == SERIALS,
    f"`primary add` gave {replies}. Without the primary: {early}. With it: {shown()}",
)
