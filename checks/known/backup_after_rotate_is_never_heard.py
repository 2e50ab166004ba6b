"""Input: Tharsis runs `keys rotate` between two contacts, and then backs up, as docs/guide/administration.md says. Earth confirms the
new key, and the old one is retired (here by `keys retire`; unaided after 45 days). Tharsis is restored from that backup.
Fault: The backup holds the new private key, but Tharsis speaks only with the old one, which nobody accepts any more. It is never
heard, so every Earth name is withheld and its tickets stay pending, until an authority takes it back.
Right: Tharsis is heard, since it holds the one key that Earth lists for it.
Promise: O7 (a rotation survives any outage). The manual says that only an island "restored from before a rotation" is not heard.
Cause: Keyring speaks with the oldest listed key until FederationState.switchKey, which waits for confirmations that only the
old key can ask for. Nothing tries the new key, though every bundle that arrives is sealed to it.
Run from the root of a checkout. Exits 1 while the fault is there. --control backs up once the rotation is `switched`."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:

        def run(*words):
            return subprocess.run(
                [PRODUCT, *words], capture_output=True, text=True, check=True
            ).stdout

        def order(*words):
            return run(*words, "--dir", lab.folder, "--island", "tharsis")

        tharsis = lab.nodes("tharsis")[0]
        lab.run("link", "down", "earth", "tharsis")
        order("keys", "rotate")
        order("backup", f / "backup")
        lab.run("link", "up", "earth", "tharsis")
        lab.run("skip", "--to", 3600)
        wait_for(
            lambda: json.loads(order("keys", "show", "--json"))["rotation"] == "switched",
            60,
            "the switch",
        )
        if "--control" in sys.argv:
            order("backup", f / "backup")
        order("keys", "retire")
        wait_for(
            lambda: not json.loads(order("keys", "show", "--json"))["neighbours_behind"],
            60,
            "Earth hears of the retirement",
        )
        lab.run("kill", "tharsis-1")
        run("restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace")
        lab.run("start", "tharsis-1")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"], 30, "the restored island"
        )

        def code():
            return http(tharsis["http"] + "/v1/lookup?name=ns.earth")[0]

        for turn in range(1, 5):
            lab.run("skip", "--to", turn * 6 * 3600)
            end = time.monotonic() + 8
            while code() != 200 and time.monotonic() < end:
                time.sleep(0.2)
            if code() == 200:
                break
        print(
            "alarms at Earth:",
            [
                each["kind"]
                for each in http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]["alarms"]
            ],
        )
        got = code()
        print(
            f"{turn * 6} hours of open link after the restore, a lookup of an Earth name at Tharsis gives {got}"
        )
        sys.exit(0 if got == 200 else 1)
