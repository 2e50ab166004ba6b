"""Input: Tharsis is backed up. The zone lib.earth. then moves from Earth to Luna. Earth, the authority, rotates its key, retires
the old one, and later replaces the plan. Tharsis is restored, is not heard, and is taken back exactly as "Taking a party
back" in docs/guide/administration.md says.
Fault: Tharsis never learns of the move. It answers NXDOMAIN, fresh, from earth. for every name of the moved zone, for good.
The statement of the later plan clears `directory-rejected`, so `status` says "healthy" and exits with 0.
Right: Tharsis answers from Luna's zone.
Promises: O7 ("Nothing is lost with a retired key, since what it sealed or signed is sent again"), O5, A8 and H2.
Cause: Step 3 (`party add federation.toml --replace-keys --local`) takes only the keys of known parties
(Directory.introductions). The statement of the move is then sent again as it was signed, by a key that is no longer listed,
so FederationState.accept drops it, Gossip.read moves past it, and nobody ever signs it afresh. Any later statement that is
accepted clears the alarm.
Run from the root of a checkout. Exits 1 while the fault is there. With --control the rotation comes before the move."""
import sys

from lab import *

with scratch() as f:
    islands = {
        "earth": island(
            "earth.",
            [write_zone(f, "earth."), write_zone(f, "lib.earth.", "www A 10.0.0.7")],
            nodes=1,
        ),
        "luna": island("luna.", [], nodes=1),
        "tharsis": island("tharsis.", [], ["earth.", "*.earth."], nodes=1),
    }
    with lab_up(
        f, islands, [contact("earth", "tharsis", 0.05), contact("earth", "luna", 0.05)]
    ) as lab:

        def order(at, *words):
            done = subprocess.run(
                [PRODUCT, *words, "--dir", lab.folder, "--island", at],
                capture_output=True,
                text=True,
            )
            need(done.returncode in (0, 5), f"no verdict: {words[:2]}: {done.stderr}")
            return done.stdout

        def saved(name, text):
            (f / name).write_text(text)
            return f / name

        tharsis = lab.nodes("tharsis")[0]

        def look():
            return http(tharsis["http"] + "/v1/lookup?name=www.lib.earth")[1]

        def found():
            return "10.0.0.7" in str(look())

        def move():
            order(
                "earth",
                "party",
                "add",
                saved(
                    "luna.toml",
                    order("earth", "party", "export", "luna").replace(
                        '["luna."]', '["luna.", "lib.earth."]'
                    ),
                ),
            )
            wait_for(
                lambda: "lib.earth." in order("luna", "party", "list"),
                30,
                "Luna hears of the suffix",
            )
            order(
                "luna",
                "zone",
                "add",
                saved("lib.zone", order("earth", "zone", "export", "lib.earth.")),
            )
            order("earth", "zone", "remove", "lib.earth.")

        def rotate():
            order("earth", "keys", "rotate")
            wait_for(
                lambda: json.loads(order("earth", "keys", "show", "--json"))["rotation"]
                == "switched",
                60,
                "the switch",
            )
            order("earth", "keys", "retire")

        order("tharsis", "backup", f / "backup")
        for step in (rotate, move) if "--control" in sys.argv else (move, rotate):
            step()
        plan = order("earth", "party", "export")
        order("earth", "plan", "replace", saved("plan.toml", plan[plan.index("[[contacts]]") :]))
        wait_for(found, 30, "the moved zone at Tharsis")

        lab.run("kill", "tharsis-1")
        subprocess.run(
            [PRODUCT, "restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace"],
            check=True,
            capture_output=True,
        )
        lab.run("start", "tharsis-1")
        wait_for(
            lambda: http(tharsis["http"] + "/v1/status")[1]["answering"], 30, "the restored island"
        )
        order("tharsis", "resume", "--all")
        order(
            "earth",
            "party",
            "add",
            saved("party.toml", order("tharsis", "party", "export", "tharsis")),
            "--replace-keys",
        )
        order(
            "tharsis",
            "party",
            "add",
            saved("federation.toml", order("earth", "party", "export")),
            "--replace-keys",
            "--local",
        )
        for turn in range(1, 4):
            end = time.monotonic() + 10
            while not found() and time.monotonic() < end:
                time.sleep(0.2)
            if found():
                break
            lab.run("skip", "--to", turn * 6 * 3600)
        time.sleep(5)
        answer, health = look(), order("tharsis", "status").splitlines()[0]
        print(answer)
        print(
            f"www.lib.earth., which Luna holds, is '{answer['status']}' at Tharsis; its status says '{health}'"
        )
        sys.exit(0 if answer["status"] == "ok" else 1)
