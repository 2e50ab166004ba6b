"""Input: Tharsis fetches earth. name by name, and overrides time.earth. It has dropped its one
fetched name when it is backed up.
Earth then goes on to serial 6, which a host at Tharsis sees. Tharsis is restored and resumed in
a blackout, and a host asks for time.earth. AAAA.
Fault: The denial carries the SOA of earth. at serial 1, with no `serve-stale` ordered.
Right: No reply gives a serial of earth. below 6.
Promise: A3, B12, R6 (a restored island answers from no replica until it is current).
Cause: Recovery.restored withholds a partial replica only if it has names, and Overrides.denial
gives the SOA of any zone that is not withheld.
--control keeps the fetched name, so the replica is not empty. Run from the root of a checkout.
Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "www A 10.0.0.1")], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def order(*words):
            print(
                subprocess.run(
                    [PRODUCT, *words, "--dir", lab.folder, "--island", "tharsis"],
                    capture_output=True,
                    text=True,
                ).stdout.strip()
            )

        def seen(name, rtype):
            return stamps(lab.ask(tharsis, name, rtype)).get("earth.")

        wait_for(lambda: seen("www.earth.", "A") == 1, 30, "the fetched name")
        order("override", "set", "time.earth.", "A 10.4.0.123")
        if "--control" not in sys.argv:
            order("names", "drop", "www.earth.")
            time.sleep(5)
        order("names", "list")
        order("backup", f / "backup")
        for i in range(5):
            lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [f"www.earth. 300 IN A 10.0.1.{i}"]}).encode()
                + b"\n",
            )
        wait_for(lambda: seen("www.earth.", "A") == 6, 30, "serial 6")
        before = seen("time.earth.", "AAAA")
        lab.run("link", "down", "earth", "tharsis")
        lab.run("kill", "tharsis-1")
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "tharsis-1")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"], 30, "the restored gateway"
        )
        order("resume", "--all")
        wait_for(
            lambda: values(lab.ask(tharsis, "time.earth.")) == ["10.4.0.123"],
            30,
            "the restored island",
        )
        after = seen("time.earth.", "AAAA")
        print(lab.ask(tharsis, "time.earth.", "AAAA"))
        print(
            f"the same query gave serial {before} of earth. before the restore, and {after} after it"
        )
        sys.exit(0 if after is None or after >= 6 else 1)
