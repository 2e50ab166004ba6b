"""Input: Tharsis holds lab.earth. whole, and is backed up. The zone moves from Earth to Luna, by steps 1 to 3 of the guide; Earth
has not removed its copy yet. Luna takes an update, and Tharsis shows serial 2. Tharsis is then restored from the backup.
Fault: Earth's list still has the zone, and reaches Tharsis before the directory does. That confirms the backup's replica, so
Tharsis answers with serial 1 and the old address, as fresh, until it learns of the move again.
Right: The names miss until Luna's copy is there.
Promises: B12, A3, A4, R6 (a restored island answers from no replica until it is current).
Cause: An old origin lists a ceded zone like any other, and Heartbeats.confirmRestore releases every replica of the feed on its
first heartbeat, though the restored island's directory is still that of the backup.
Run from the root of a checkout. Exits 1 while the fault is there. With --control the backup is taken after the move."""
import sys
from lab import *

Z, NAME, control = "lab.earth.", "www.lab.earth.", "--control" in sys.argv
DELAY = 2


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


with scratch() as f:
    islands = {
        "earth": island(
            "earth.", [write_zone(f, "earth."), write_zone(f, Z, "www A 10.0.0.1")], nodes=1
        ),
        "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
        "tharsis": island("tharsis.", [write_zone(f, "tharsis.")], ["earth.", Z], nodes=1),
    }
    with lab_up(
        f, islands, [contact("earth", "luna", 0.1), contact("earth", "tharsis", DELAY)]
    ) as lab:
        earth, luna, tharsis = (lab.nodes(name)[0] for name in islands)
        order(
            "earth", "zone", "set", "earth.", "--stale-after", "20"
        )  # a heartbeat every 5 s, to save waiting for one
        order("tharsis", "backup", f / "backup")
        (f / "party.toml").write_text(
            order("earth", "party", "export", "luna").replace('["luna."]', f'["luna.", "{Z}"]')
        )
        order("earth", "party", "add", f / "party.toml")
        wait_for(
            lambda: "zone-moved" in str(http(earth["http"] + "/v1/status")[1]["alarms"]),
            30,
            "no verdict: zone-moved",
        )
        wait_for(
            lambda: Z in order("luna", "party", "export", "luna"),
            30,
            "no verdict: Luna hears of its suffix",
        )
        (f / "export.zone").write_text(order("earth", "zone", "export", Z))
        order("luna", "zone", "add", f / "export.zone")
        order(
            "luna",
            "update",
            "--zone",
            Z,
            "--delete",
            NAME + " 300 IN A 10.0.0.1",
            "--add",
            NAME + " 300 IN A 10.0.0.2",
        )
        wait_for(
            lambda: values(lab.ask(tharsis, NAME)) == ["10.0.0.2"],
            90,
            "no verdict: Tharsis shows Luna's update",
        )
        shown = stamps(lab.ask(tharsis, NAME))[Z]
        time.sleep(4 * DELAY)
        if control:
            order("tharsis", "backup", f / "backup")
        older = 0
        for _ in range(8):  # it is a race, lost in about one restore of two
            lab.kill(lab.nodes("tharsis")[0])
            run("restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace")
            time.sleep(8)
            lab.run("start", "tharsis-1")
            start, last = time.monotonic(), (None, [])
            while time.monotonic() - start < 30 and last[1] != ["10.0.0.2"]:
                with suppress(*NO_REPLY):
                    reply = lab.ask(tharsis, NAME)
                    seen = (reply.rcode().name, values(reply), stamps(reply), sorted(errors(reply)))
                    older += stamps(reply).get(Z, shown) < shown
                    if seen != last:
                        print(f"{time.monotonic() - start:5.2f} s", *(last := seen))
                time.sleep(0.005)
            if older:
                break
        print(f"Tharsis had shown serial {shown}; {older} later answers had an older one")
        sys.exit(1 if older else 0)
