"""Input: Earth's clock is an hour ahead. Earth follows shop.earth. from BIND with a staleness bound of 20 s, and Tharsis holds it name by
name. BIND dies, and both islands mark the zone stale. Earth's clock is set right. A host at Tharsis then misses another name of the zone.
Fault: with that reply the whole zone at Tharsis is fresh again, at an age of 0, while Earth itself calls it stale. Each further miss
does the same until the hour is over.
Right: Tharsis goes on marking it stale. A confirmation that is later than the reply which carries it cannot be true.
Promise: S2, S4, B19.
Cause: the confirmation still has its time by the fast clock. ReplyReader.seal now sees no lead in the reply, and caps that time at the arrival.
--control leaves Earth's clock ahead. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
from rig import *
import struct

tools("named")
BIND, ZONE = "127.0.2.1", "shop.earth."
open("shop.zone", "w").write(HEAD.format(ZONE, 1) + "www A 192.0.2.80\n")
primary = named(
    BIND,
    f'zone "{ZONE}" {{ type primary; file "shop.zone"; allow-transfer {{ any; }}; notify no; }};',
)
islands = {
    "earth": island("earth.", [write_zone(D, "earth.")], nodes=1),
    "tharsis": island("tharsis.", [], nodes=1),
}
with lab_up(D, islands, [contact("earth", "tharsis", 0.2)]) as lab:
    clock = bytearray((lab.folder / "lab.shared/clock").read_bytes())
    for slot in (32, 56):  # the mission time in each of the file's two slots, in microseconds
        struct.pack_into(
            "<q", clock, slot, struct.unpack_from("<q", clock, slot)[0] + 3600 * 10**6
        )
    (D / "ahead").write_bytes(clock)
    config = lab.folder / "earth-1/node.toml"
    right = config.read_text()
    ahead = right.replace("../lab.shared/clock", str(D / "ahead"))

    def restart(text):
        pid = lab.nodes("earth")[0]["pid"]
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        config.write_text(text)
        lab.run("start", "earth-1")
        assert wait(
            lambda: http(lab.nodes("earth")[0]["http"] + "/healthz")[0] == 200
        ), "Earth does not start"

    def look(place, name):
        return http(f"{lab.nodes(place)[0]['http']}/v1/lookup?name={name}.{ZONE}")[1]

    def show():
        return {
            place: (answer.get("age_s"), answer.get("stale"))
            for place in islands
            for answer in [look(place, "www")]
        }

    restart(ahead)
    sh(f"{II} primary add {ZONE} {BIND} --stale-after 20 --dir lab --island earth")
    assert wait(lambda: look("tharsis", "www")["status"] == "ok", 60), "the first miss"
    primary.kill()
    assert wait(lambda: all(stale for _, stale in show().values()), 60), f"never stale: {show()}"
    restart(ahead if "--control" in sys.argv else right)
    time.sleep(7)
    print("before the miss, (age, stale):", show())
    assert wait(lambda: look("tharsis", "ns")["status"] == "ok", 30), "the second miss"
    after = show()
    verdict(after["tharsis"][1], f"after the miss: {after}")
