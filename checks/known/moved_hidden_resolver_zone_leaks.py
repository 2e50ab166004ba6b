"""Input: Earth hides vault.earth., which it takes from a resolver, and is cut off. The suffix goes to Luna, which gives `resolver add`, as the guide says.
Fault: Mars reads the zone's records from Luna at once. A zone from a file would be held back until Earth is heard.
Right: "A zone that is added under that suffix is held back" (docs/design/feeds.md).
Promises: G13, O4. Cause: Vetting.replaced and Subscriptions.isHeldBack hold back only whole zones.
With --control Luna adds the zone from a file. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import socket
from lab import *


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


with scratch() as f:
    islands = {"mars": island("mars.", [], nodes=1)} | {
        name: island(name + ".", [write_zone(f, name + ".")], nodes=1) for name in ("earth", "luna")
    }
    with lab_up(f, islands, [contact("mars", name, 0.05) for name in ("earth", "luna")]) as lab:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            at = probe.getsockname()[1]
        file = write_zone(f, "vault.earth.", "db A 10.66.66.66")
        # Its own empty root zone keeps BIND from asking any other server.
        (f / "root").write_text(
            "@ 300 SOA ns.vault.earth. admin. 1 3600 600 2419200 300\n@ NS ns.vault.earth.\nns.vault.earth. A 127.0.0.1\n"
        )
        (f / "named.conf").write_text(
            f'options {{ directory "{f}"; pid-file none; session-keyfile none; listen-on port {at} {{ 127.0.0.1; }}; listen-on-v6 {{ none; }};\n'
            f'  recursion yes; dnssec-validation no; notify no; }};\ncontrols {{ }};\nzone "vault.earth." {{ type primary; file "{file}"; }};\n'
            'zone "." { type primary; file "root"; };\n'
        )
        server = subprocess.Popen(
            ["named", "-g", "-n", "1", "-c", f / "named.conf"],
            stdout=(f / "named.log").open("w"),
            stderr=subprocess.STDOUT,
        )
        try:
            order("earth", "hide", "vault.earth.")
            order("earth", "resolver", "add", "vault.earth.", f"127.0.0.1:{at}")
            (f / "party.toml").write_text(
                order("mars", "party", "export", "luna").replace(
                    '["luna."]', '["luna.", "vault.earth."]'
                )
            )
            lab.run("link", "down", "earth", "mars")
            order("mars", "party", "add", f / "party.toml")
            wait_for(
                lambda: "vault.earth." in order("luna", "party", "export", "luna"),
                30,
                "no verdict: Luna hears of its suffix",
            )
            order(
                "luna",
                *(
                    ["zone", "add", file]
                    if "--control" in sys.argv
                    else ["resolver", "add", "vault.earth.", f"127.0.0.1:{at}"]
                ),
            )
            wait_for(
                lambda: values(lab.ask(lab.nodes("luna")[0], "db.vault.earth.")),
                30,
                "no verdict: Luna serves the zone",
            )
            seen = [
                time.sleep(0.5) or bool(values(lab.ask(lab.nodes("mars")[0], "db.vault.earth.")))
                for _ in range(20)
            ]
            print(f"{sum(seen)} of {len(seen)} lookups at Mars got the hidden record")
            sys.exit(1 if any(seen) else 0)
        finally:
            server.terminate()
            server.wait()
