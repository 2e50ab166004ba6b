"""Input: lab.earth. moves to Luna by steps 1 to 3 of the guide. Earth is backed up. Luna loads a newer file, which adds a name. Earth is restored.
The operator gives step 4, `zone remove`, and does what a refusal says.
Fault: the refusal says that the zone "has taken updates since it was last exported", which it has not, and to load a new export at Luna.
That export has the restore's leap in its serial, so Luna takes it, and loses the name that it had added.
Right: the removal goes through, as the backup knows that its version was exported. Or the refusal does not order that load.
Promise: docs/guide/administration.md, "Moving a zone". Cause: FiledVersions.row forgets an export at a restore, and FileGuard.checkRemoval takes that for an update.
With --control there is no restore. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *

ZONE = "lab.earth."


def run(*words):
    command = [PRODUCT, *map(str, words)]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90
    )


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def step(done):
    need(done.returncode == 0, f"no verdict: {done.args[1:3]} failed: {done.stderr.strip()}")
    return done.stdout


def earth_answers():
    return lab.serial(earth, "earth.")


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, ZONE)], nodes=1),
        "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "luna", 0.05)]) as lab:
        earth = lab.nodes("earth")[0]
        luna = lab.nodes("luna")[0]
        entry = step(order("earth", "party", "export", "luna"))
        (f / "party.toml").write_text(entry.replace('["luna."]', f'["luna.", "{ZONE}"]'))
        step(order("earth", "party", "add", f / "party.toml"))
        wait_for(
            lambda: ZONE in order("luna", "party", "export", "luna").stdout,
            30,
            "no verdict: the move",
        )
        (f / "moved").write_text(step(order("earth", "zone", "export", ZONE)))
        step(order("luna", "zone", "add", f / "moved"))
        step(order("earth", "backup", f / "backup"))
        edited = step(order("luna", "zone", "export", ZONE)) + f"new.{ZONE} 300 IN A 10.0.0.7\n"
        (f / "edited").write_text(edited)
        step(order("luna", "zone", "load", f / "edited"))
        wait_for(lambda: values(lab.ask(luna, f"new.{ZONE}")), 20, "no verdict: the load")
        if "--control" not in sys.argv:
            lab.kill(earth)
            step(run("restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace"))
            lab.run("start", "earth-1")
            wait_for(earth_answers, 60, "no verdict: Earth is back")
        removal = order("earth", "zone", "remove", ZONE)
        print("removal:", removal.stdout + removal.stderr)
        if "First `zone export` it and load that file there" in removal.stderr:
            (f / "again").write_text(step(order("earth", "zone", "export", ZONE)))
            load = order("luna", "zone", "load", f / "again")
            print("load at Luna:", load.stdout + load.stderr)
        kept = values(lab.ask(luna, f"new.{ZONE}"))
        print("Luna's new name:", kept)
        sys.exit(0 if kept else 1)
