"""Input: Earth hides vault.lab.earth., and lab.earth. moves to Luna, which publishes and adds it.
With Titan cut off, the suffix goes to Titan and on to Io. Io hears every move by itself. Titan's
link returns, and Io adds Luna's export of the zone.
Fault: Io hides the zone on the order that Luna had withdrawn. `zone add` says so; no alarm does.
Right: the zone stays public, as its last island had published it.
Promise: O4.
With --control Titan is not cut off. Run from the root of a checkout. Exits 1 while the fault is
there."""
import subprocess
import sys
import time

from lab import PRODUCT, contact, http, island, lab_up, need, scratch, values, wait_for, write_zone

ZONE = "vault.lab.earth."


def order(at, *words):
    done = subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", at],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def give(heir):
    (f / "party.toml").write_text(entries.replace(f'["{heir}."]', f'["{heir}.", "lab.earth."]'))
    order("mars", "party", "add", f / "party.toml")
    time.sleep(3)


def skip(hour):
    lab.run("skip", "--to", hour * 3600)
    time.sleep(4)


def at_mars():
    return values(lab.ask(lab.nodes("mars")[0], "db." + ZONE))


with scratch() as f:
    names = ("earth", "luna", "titan", "io")
    islands = {"mars": island("mars.", [], ["*.earth."], nodes=1)}
    for name in names:
        islands[name] = island(name + ".", [write_zone(f, name + ".")], nodes=1)
    with lab_up(f, islands, [contact("mars", name, 0.05) for name in names]) as lab:
        entries = order("mars", "party", "export", "luna", "titan", "io")
        order("earth", "hide", ZONE)
        give("luna")
        order("luna", "publish", ZONE)
        order("luna", "zone", "add", write_zone(f, ZONE, "db A 10.0.0.2"))
        wait_for(at_mars, 30, "no verdict: Luna's zone reaches Mars")
        if "--control" not in sys.argv:
            lab.run("link", "down", "titan", "mars")
        give("titan")
        give("io")
        skip(1)
        skip(2)
        lab.run("link", "up", "titan", "mars")
        skip(3)
        (f / "export.zone").write_text(order("luna", "zone", "export", ZONE))
        print(order("io", "zone", "add", f / "export.zone").strip())
        skip(5)
        skip(7)
        alarms = http(lab.nodes("io")[0]["http"] + "/v1/status")[1]["alarms"]
        hidden = order("io", "zone", "export", ZONE).startswith("; interisland: hidden")
        print(f"hidden at Io: {hidden}; Mars gives {at_mars()}; Io's alarms: {alarms}")
        sys.exit(1 if hidden else 0)
