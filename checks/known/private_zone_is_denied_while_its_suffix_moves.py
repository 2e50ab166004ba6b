"""Input: Earth holds the suffix in-addr.arpa., and has the zone 10.in-addr.arpa. under it. Mars holds that zone whole, and
answers from it. Earth gives the suffix to Luna, which is 10 s away, by the steps of docs/guide/moving.md. No link fails.
Fault: From when Mars hears of the deed until Luna's zone list reaches it, Mars answers NXDOMAIN for the zone's names, from
the built-in empty zone at serial 1. That is a round trip to Luna, or a whole blackout of Luna's.
Right: the zone's names miss everywhere and are not denied, and no older serial is shown at its apex.
Promises: M3, A3, B12.
Cause: LocalZones.inPlaceOf puts the built-in zone in place wherever the nearest claim is a catch-all, also while that claim is
awaited. Moves.reassign has dropped the replica by then, and nothing stands for it.
With --control, the zone is 11.in-addr.arpa., which is not private.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *

ZONE = "11.in-addr.arpa." if "--control" in sys.argv else "10.in-addr.arpa."
NAME = "5.0.0." + ZONE


def order(at, *words):
    done = subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", at],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def alarms(at):
    return {each["kind"] for each in http(lab.nodes(at)[0]["http"] + "/v1/status")[1]["alarms"]}


def broken(kind, error, trace):
    print("no verdict:", kind.__name__, error, flush=True)
    os._exit(2)


sys.excepthook = broken
with scratch() as f:
    islands = {
        name: island(name + ".", [write_zone(f, name + ".")], [ZONE] * (name == "mars"), nodes=1)
        for name in ("earth", "luna", "mars")
    }
    islands["earth"]["suffixes"].append("in-addr.arpa.")
    islands["earth"]["zones"].append(
        write_zone(f, ZONE, "5.0.0 PTR printer.earth.", serial=2027010100)
    )
    with lab_up(f, islands, [contact("earth", "mars", 0.05), contact("earth", "luna", 10)]) as lab:
        mars = lab.nodes("mars")[0]
        assert values(lab.ask(mars, NAME, "PTR")) == [
            "printer.earth."
        ], "Mars does not hold the zone"
        text = order("earth", "party", "export", "luna", "earth")
        (f / "party.toml").write_text(
            text.replace(', "in-addr.arpa."', "").replace('["luna."]', '["luna.", "in-addr.arpa."]')
        )
        order("earth", "party", "add", f / "party.toml")
        began, added, denied, last = time.monotonic(), False, [], None
        while time.monotonic() - began < 120:
            reply = lab.ask(mars, NAME, "PTR")
            seen = (reply.rcode().name, values(reply), stamps(reply))
            if seen != last:
                print(f"{time.monotonic() - began:5.1f} s: Mars:", *seen)
                last = seen
            if seen[0] == "NXDOMAIN":
                denied.append(time.monotonic())
            if added and values(reply):
                break
            if not added and "zone-awaited" in alarms("luna"):
                (f / "moved.zone").write_text(order("earth", "zone", "export", ZONE))
                added = order("luna", "zone", "add", f / "moved.zone")
            time.sleep(0.1)
        assert denied or values(reply), "the move did not end"
print(
    f"Mars denied a name of the moving zone {len(denied)} times, for {denied[-1] - denied[0] if denied else 0:.0f} s"
)
sys.exit(1 if denied else 0)
