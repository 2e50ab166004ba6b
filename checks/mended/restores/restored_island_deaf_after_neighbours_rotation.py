"""Input: Earth and Tharsis talk directly. Tharsis is backed up. Earth then runs `keys rotate`, which reaches `switched`, in
which both keys are accepted for 45 days. No key is retired, and Tharsis's own key never changes. Tharsis is then restored.
Fault: Tharsis knows only Earth's old key, and Earth speaks only with the new one, even to announce it. So Tharsis hears
nothing, for good: every Earth name is withheld, and its tickets stay pending. Earth raises no `bad-bundles`, by which
"Taking a party back" is to be recognised, and is never told of the new epoch.
Right: Tharsis learns the new key, and serves Earth's zone again.
Promises: O7 (a rotation survives any outage, and loses no message) and B17.
Cause: as in wiped_relay_deaf_after_rotation.py: Keyring.outward never uses the old key once FederationState.switchKey has run.
Run from the root of a checkout. Exits 1 while the fault is there. --control leaves the rotation out."""
import sys

from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:

        def order(at, *words):
            return subprocess.run(
                [PRODUCT, *words, "--dir", lab.folder, "--island", at],
                capture_output=True,
                text=True,
            ).stdout

        tharsis = lab.nodes("tharsis")[0]
        order("tharsis", "backup", f / "backup")
        if "--control" not in sys.argv:
            order("earth", "keys", "rotate")
            wait_for(
                lambda: json.loads(order("earth", "keys", "show", "--json"))["rotation"]
                == "switched",
                60,
                "the switch",
            )
        lab.run("kill", "tharsis-1")
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "tharsis-1")
        lab.resume("tharsis")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"], 30, "the restored island"
        )

        def code():
            return http(tharsis["http"] + "/v1/lookup?name=ns.earth")[0]

        for turn in range(1, 5):
            lab.run("skip", "--to", turn * 6 * 3600)
            end = time.monotonic() + 10
            while code() != 200 and time.monotonic() < end:
                time.sleep(0.2)
            if code() == 200:
                break
        print(order("earth", "status"), order("tharsis", "status"))
        got = code()
        print(
            f"{turn * 6} hours of open link after the restore, a lookup of an Earth name at Tharsis gives {got}"
        )
        sys.exit(0 if got == 200 else 1)
