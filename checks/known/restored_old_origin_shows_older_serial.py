"""Input: Luna was once restored with a leap of 160 million, as from a backup that is a week old. Later lab.earth. moves from Earth
to Luna by the guide, so `zone add` raises its serial by that leap unasked, and Earth shows it as a replica. Earth is then
restored from a backup taken just before the move.
Fault: Earth serves its dead copy at 100 million, below the serial that it showed, and goes on after it has heard Luna and raised
`zone-moved`, until an operator removes the zone.
Right: No older serial, at least once Earth has heard Luna.
Promises: B12, A3, A4. The known issue covers an outrun leap only "until it hears a neighbour".
Cause: ShortLeaps.tell names only zones whose origin is the restored island, and a ceded zone is served whatever its heir's serial.
Run from the root of a checkout. Exits 1 while the fault is there. With --control Luna was never restored."""
import sys

from lab import *

Z, control = "lab.earth.", "--control" in sys.argv


def run(*words):
    done = subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def alarms(node):
    return str(http(node["http"] + "/v1/status")[1]["alarms"])


def restore(name, *more):
    lab.kill(lab.nodes(name)[0])
    said = run(
        "restore", f / f"{name}.backup", lab.folder / f"{name}-1/node.toml", "--replace", *more
    )
    lab.run("start", f"{name}-1")
    wait_for(
        lambda: lab.serial(lab.nodes(name)[0], name + "."),
        60,
        "no verdict: the restored island answers",
    )
    return said


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, Z)], ["luna."], nodes=1),
        "luna": island("luna.", [write_zone(f, "luna.")], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "luna", 0.2)]) as lab:
        earth, luna = (lab.nodes(name)[0] for name in islands)
        if not control:
            order("luna", "backup", f / "luna.backup")
            restore("luna", "--leap", 160_000_000)
            wait_for(
                lambda: "new-epoch" in alarms(earth), 60, "no verdict: Earth hears the new epoch"
            )
            order("earth", "adopt", "luna", "--accept-loss")
            wait_for(
                lambda: (lab.serial(earth, "luna.") or 0) > 1, 60, "no verdict: Earth adopts it"
            )
        order("earth", "backup", f / "earth.backup")
        (f / "party.toml").write_text(
            order("earth", "party", "export", "luna").replace('["luna."]', f'["luna.", "{Z}"]')
        )
        order("earth", "party", "add", f / "party.toml")
        wait_for(
            lambda: Z in order("luna", "party", "export", "luna"),
            30,
            "no verdict: Luna hears of its suffix",
        )
        (f / "export.zone").write_text(order("earth", "zone", "export", Z))
        order("luna", "zone", "add", f / "export.zone")
        order("earth", "zone", "remove", Z)
        shown = lab.serial(luna, Z)
        wait_for(lambda: lab.serial(earth, Z) == shown, 60, "no verdict: Earth shows Luna's zone")
        restore("earth")
        wait_for(
            lambda: "zone-moved" in alarms(earth) and "new-epoch" in alarms(luna),
            60,
            "no verdict: they hear each other",
        )
        time.sleep(20)
        now = lab.serial(earth, Z)
        print(f"Earth showed {shown}; 20 s after it has heard Luna it shows {now}")
        sys.exit(1 if now is not None and now < shown else 0)
