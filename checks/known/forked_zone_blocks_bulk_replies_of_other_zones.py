"""Input: Tharsis holds names of two Earth zones name by name. Earth's only gateway goes back to an older copy of its folder, so the history
of depot.earth. forks; shop.earth. never changed. Tharsis raises `forked-history`, and its operator has not yet adopted. Tharsis then
preloads a name of depot.earth., and afterwards names of shop.earth., and a host misses one of the latter.
Fault: The names of shop.earth. never come, and the host's ticket stays pending, though that zone has not forked and its plain misses are answered.
Right: A fork holds up only "the zone" that forked (docs/reference/misses.md, K81).
Promises: B6, B17, X8, T10.
Cause: ReplyReader.seal keeps a forked zone's sections staged. LateReader.due takes the first late reply only once its zones have no staged
sections, and all of an origin's late replies wait in that one queue.
--control does not preload the name of depot.earth. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import shutil
from lab import *

with scratch() as f:
    zones = [
        write_zone(f, "depot.earth.", "* A 10.0.0.1"),
        write_zone(f, "shop.earth.", "* A 10.0.0.1"),
    ]
    with lab_up(
        f,
        {"earth": island("earth.", zones, nodes=1), "tharsis": island("tharsis.", [], nodes=1)},
        [contact("earth", "tharsis", 0.2)],
    ) as lab:

        def url(path):
            return lab.nodes("tharsis")[0]["http"] + "/v1/" + path

        def preload(*names):
            return http(
                url("admin/preload"),
                json.dumps(names).encode(),
                Authorization="Bearer " + lab.endpoints["token"],
            )[1]["held"]

        def alarms():
            return [(a["kind"], a["cause"][:60]) for a in http(url("status"))[1]["alarms"]]

        data = Path(lab.nodes("earth")[0]["data"])

        def update(address):
            lab.post_edits(
                "earth",
                json.dumps(
                    {"zone": "depot.earth.", "add": [f"www.depot.earth. 300 IN A {address}"]}
                ).encode()
                + b"\n",
            )

        def restart(between):
            lab.run("kill", "earth-1")
            between()
            lab.run("start", "earth-1")
            wait_for(
                lambda: http(lab.nodes("earth")[0]["http"] + "/healthz")[0] == 200,
                60,
                "Earth's restart",
            )

        def go_back():
            shutil.rmtree(data)
            (f / "old").rename(data)
            subprocess.run(
                [PRODUCT, "vouch", data.parent / "node.toml"], capture_output=True, check=True
            )

        wait_for(lambda: preload("www.depot.earth.", "www.shop.earth.") == 2, 30, "the first names")
        time.sleep(2)
        restart(lambda: subprocess.run(["cp", "-a", data, f / "old"], check=True))
        update("10.0.0.2")
        wait_for(
            lambda: values(lab.ask(lab.nodes("tharsis")[0], "www.depot.earth.")) == ["10.0.0.2"],
            30,
            "the update at Tharsis",
        )
        restart(go_back)
        for n in range(3, 60):  # the fork shows only in a reply past those that Earth has forgotten
            update(f"10.0.0.{n}")
            time.sleep(1)
            if "forked-history" in dict(alarms()):
                break
        else:
            print("no verdict: no forked-history, but", alarms())
            sys.exit(2)
        time.sleep(5)
        if "--control" not in sys.argv:
            preload("new.depot.earth.")
        time.sleep(3)
        names = [f"p{n}.shop.earth." for n in range(5)]
        preload(*names)
        time.sleep(1)
        tickets = [
            http(url(f"lookup?name={name}"))[1].get("ticket")
            for name in (names[0], "plain.shop.earth.")
        ]
        time.sleep(15)
        held, codes = preload(*names), [
            http(url(f"tickets/{ticket}"))[0] if ticket else 200 for ticket in tickets
        ]
        print("alarms:", alarms(), "; a miss of a name that was not preloaded gives", codes[1])
        print(
            f"after 35 round trips, {held} of 5 preloaded names of the sound zone are held, and the ticket for one gives {codes[0]}"
        )
        sys.exit(0 if held == 5 and codes == [200, 200] else 1)
