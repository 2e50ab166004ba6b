"""Input: The layout of docs/guide/deployment.md: Earth, the only authority, a relay, and Tharsis. Earth is backed up, rotates
its key, retires the old one, and is later restored from that backup. The operators follow "Taking a party back" in
docs/guide/administration.md to the letter, and the relay is given the export as its federation file.
Fault: The relay logs that it "took on the changed files", but goes on listing only the lost key, also after a restart. Earth
stays cut off from everybody.
Right: The relay takes Earth's key from the export, and Tharsis raises `new-epoch`.
Promise: O7 (an island that has lost its keys can be taken back).
Cause: RelayDirectory.take applies only entries that differ from the file that it last took. The restored key is the one in
that file, so it is passed over, though the export gives it a newer version than the directory has.
Run from the root of a checkout. Exits 1 while the fault is there. With --control the relay's file was also renewed after
the rotation, so that the entry differs."""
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
            done = subprocess.run(
                [PRODUCT, *words, "--dir", lab.folder, "--island", at],
                capture_output=True,
                text=True,
            )
            need(done.returncode in (0, 5), f"no verdict: {words[:2]}: {done.stderr}")
            return done.stdout

        def status(name):
            return http(lab.nodes(name)[0]["http"] + "/v1/status")[1]

        config, relays_file = (
            lab.folder / "orbiter/node.toml",
            lab.folder / "orbiter/federation.toml",
        )
        relays_file.write_text((lab.folder / "lab.shared/federation.toml").read_text())
        config.write_text(
            config.read_text().replace("../lab.shared/federation.toml", "federation.toml")
        )

        order("earth", "backup", f / "backup")
        order("earth", "keys", "rotate")
        wait_for(
            lambda: json.loads(order("earth", "keys", "show", "--json"))["rotation"] == "switched",
            60,
            "the switch",
        )
        order("earth", "keys", "retire")
        if "--control" in sys.argv:
            relays_file.write_text(order("earth", "party", "export"))
        time.sleep(4)
        lab.run("kill", "earth-1")
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "earth-1")
        wait_for(lambda: status("earth")["answering"], 30, "the restored island")
        lab.resume("earth")

        (f / "party.toml").write_text(order("earth", "party", "export", "earth"))  # step 1
        relays_file.write_text(
            order("earth", "party", "export")
        )  # step 2, for a neighbour that is a relay
        time.sleep(3)
        order("earth", "party", "add", f / "party.toml", "--replace-keys")
        (f / "federation.toml").write_text(order("earth", "party", "export"))
        for name in islands:  # steps 3 and 4
            order(name, "party", "add", f / "federation.toml", "--replace-keys", "--local")
        relays_file.write_text((f / "federation.toml").read_text())

        def heard():
            return any(alarm["kind"] == "new-epoch" for alarm in status("tharsis")["alarms"])

        for turn in range(1, 5):
            end = time.monotonic() + 10
            while not heard() and time.monotonic() < end:
                time.sleep(0.2)
            if heard():
                break
            if turn == 2:
                lab.run("kill", "orbiter")
                lab.run("start", "orbiter")
            lab.run("skip", "--to", turn * 6 * 3600)
        print((lab.folder / "orbiter/node.log").read_text()[-1200:])
        right = heard()
        print(
            "Tharsis has heard the restored Earth"
            if right
            else "Earth is still cut off 24 hours, and a restart of the relay, after every step was done"
        )
        sys.exit(0 if right else 1)
