"""Input: Earth and Tharsis talk through a relay. Each runs `keys rotate`, and both rotations reach `switched`, in which
both keys are accepted for 45 days. No key is retired. The relay then loses its data folder, and is started again.
Fault: The relay knows only the old keys, from its federation file. Each island speaks only with its new one, even to tell
the relay of it, so the relay drops all that they send, for good. No update and no reply crosses until an operator steps in.
Right: The relay learns the directory from its neighbours. docs/guide/administration.md says that it "needs an export only
if its key or theirs has been retired".
Promises: F7 (a relay may lose its store, which costs at most a round trip) and O7.
Cause: Keyring.outward always uses `speaking`, the newest key once FederationState.switchKey has run. Gossip.receive sees
the relay's new life, but sends the statement that announces the key under that very key.
Run from the root of a checkout. Exits 1 while the fault is there. --control leaves the rotations out."""
import shutil
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    with lab_up(
        f,
        islands,
        [contact("earth", "orbiter", 0.05), contact("orbiter", "tharsis", 0.05)],
        ["orbiter"],
    ) as lab:

        def order(at, *words):
            return subprocess.run(
                [PRODUCT, *words, "--dir", lab.folder, "--island", at],
                capture_output=True,
                text=True,
            ).stdout

        def update(n):
            lab.post_edits(
                "earth", b'{"zone": "earth.", "add": ["h%d.earth. 300 IN A 10.0.0.1"]}\n' % n
            )

        tharsis = lab.nodes("tharsis")[0]
        for name in [] if "--control" in sys.argv else islands:
            order(name, "keys", "rotate")
            wait_for(
                lambda: json.loads(order(name, "keys", "show", "--json"))["rotation"] == "switched",
                60,
                "the switch",
            )
        update(1)
        wait_for(
            lambda: lab.all_at("tharsis", "earth.", 2), 30, "an update before the relay is lost"
        )
        lab.run("kill", "orbiter")
        shutil.rmtree(lab.folder / "orbiter/data")
        lab.run("start", "orbiter")
        update(2)
        for hours in range(1, 7):
            end = time.monotonic() + 10
            while lab.serial(tharsis, "earth.") != 3 and time.monotonic() < end:
                time.sleep(0.2)
            if lab.serial(tharsis, "earth.") == 3:
                break
            lab.run("skip", "--to", hours * 4 * 3600)
        print(
            order("earth", "keys", "show"),
            order("earth", "status"),
            (lab.folder / "orbiter/node.log").read_text()[-600:],
            sep="\n",
        )
        got = lab.serial(tharsis, "earth.")
        print(
            f"Earth is at serial 3, and Tharsis at {got}, "
            + ("soon" if got == 3 else "24 hours of open link")
            + " after the relay lost its data"
        )
        sys.exit(0 if got == 3 else 1)
