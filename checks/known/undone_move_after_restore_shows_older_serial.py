"""Input: Earth is backed up. lab.earth. moves to Luna, whose file has a date as its serial, and Earth shows that as a replica. Earth is
restored, hears of the move, and withholds its dead copy under `moved-before-restore`. The authority then gives the suffix back.
Fault: Earth serves the dead copy below the serial that it showed, with no alarm, though it has heard Luna.
Right: No older serial: the zone stays held back, or leaps past Luna's.
Promises: A3, B12. Cause: LapsedZones.release shows the zone as it is, and ShortLeaps.tell names only zones whose origin is Earth.
With --control the suffix stays Luna's. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *

ZONE = "lab.earth."
SHOWN = 2027010701


def run(*words):
    done = subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def alarms():
    return [alarm["kind"] for alarm in http(earth["http"] + "/v1/status")[1]["alarms"]]


def state(entry):
    (f / "party.toml").write_text(entry)
    order("luna", "party", "add", f / "party.toml")


with scratch() as f:
    islands = {
        "luna": island("luna.", [write_zone(f, "luna.")], ["*.earth."], nodes=1),
        "earth": island(
            "earth.", [write_zone(f, "earth."), write_zone(f, ZONE)], ["*.earth."], nodes=1
        ),
    }
    with lab_up(f, islands, [contact("earth", "luna", 0.05)]) as lab:
        earth = lab.nodes("earth")[0]
        order("earth", "backup", f / "backup")
        entry = order("luna", "party", "export", "luna")
        state(entry.replace('["luna."]', f'["luna.", "{ZONE}"]'))
        wait_for(lambda: "zone-moved" in alarms(), 30, "no verdict: Earth hears of the move")
        order("luna", "zone", "add", write_zone(f, ZONE, serial=SHOWN))
        order("earth", "zone", "remove", ZONE)
        wait_for(
            lambda: lab.serial(earth, ZONE) == SHOWN, 30, "no verdict: Earth shows Luna's zone"
        )
        lab.kill(earth)
        run("restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace")
        lab.run("start", "earth-1")
        wait_for(lambda: "zone-moved" in alarms(), 60, "no verdict: Earth hears of the move again")
        if "--control" not in sys.argv:
            state(entry)
            wait_for(lambda: "zone-moved" not in alarms(), 30, "no verdict: the suffix is back")
        time.sleep(8)
        now = lab.serial(earth, ZONE)
        print(f"Earth showed {SHOWN}, and now shows {now}, with the alarms {alarms()}")
        sys.exit(1 if now is not None and now < SHOWN else 0)
