"""Input: Mars, of one gateway, holds earth. name by name, 12 s of light from Earth. Its folder is copied. A host then
misses old.earth., and the request leaves. Before the reply is back, Mars goes back to the copy (vouched for), and a host
misses new.earth. The link works all the time.
Fault: The new ticket is never answered, and new.earth. never resolves at Mars for any host, while other names do.
No island notices that Mars went back, and no alarm is raised.
Right: A ticket that is issued after the rollback is answered, at the latest a few round trips later.
Promises: B6 and B17 (a ticket is answered), F6 (messages arrive exactly once), docs/design/links.md on a rollback.
Cause: The new request has the fragment number of the forgotten one, so Earth drops it as a repeat and acknowledges it.
StreamState.showsRollback sees nothing, since the counter has caught up. The name stays in Outstanding, Origin.ask joins
every later miss to it, and nothing ever asks for an outstanding name again.
With --control, Mars is only restarted, and does not go back.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig
import shutil

LIGHT_S = 12

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "* A 10.0.0.1")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", LIGHT_S)]) as lab:
        mars = lab.nodes("mars")[0]

        def restart(meanwhile):
            lab.run("kill", "mars-1")
            meanwhile()
            lab.run("start", "mars-1")
            assert rig.wait(lambda: lab.serial(mars, "mars.")), "Mars is not back"

        def go_back():
            if "--control" not in sys.argv:
                shutil.rmtree(mars["data"])
                os.rename(f / "copy", mars["data"])
                subprocess.run(
                    [PRODUCT, "vouch", lab.folder / "mars-1/node.toml"],
                    check=True,
                    capture_output=True,
                )

        def miss(name):
            code, reply = http(f"{mars['http']}/v1/lookup?name={name}")
            assert code == 202, (code, reply)
            return reply["ticket"]

        def answered(ticket):
            return http(f"{mars['http']}/v1/tickets/{ticket}")[0] == 200

        lab.run("speed", 10)
        assert rig.wait(
            lambda: values(lab.ask(mars, "www.earth."))
        ), "Mars never fetched www.earth."
        time.sleep(LIGHT_S / 2)
        lab.run("speed", 1)
        restart(lambda: subprocess.run(["cp", "-a", mars["data"], f / "copy"], check=True))
        began = time.monotonic()
        miss("old.earth.")
        time.sleep(1)
        restart(go_back)
        ticket = miss("new.earth.")
        assert (
            time.monotonic() - began < 2 * LIGHT_S - 2
        ), "the machine is too slow for this light time"
        time.sleep(2)

        lab.run("speed", 20)
        time.sleep(10)
        for day in (1, 2, 3):
            other = miss(f"day{day}.earth.")
            assert rig.wait(lambda: answered(other)), "the link does not work"
            lab.run("skip", "--to", day * DAY)
            time.sleep(4)
        other = miss("last.earth.")
        assert rig.wait(lambda: answered(other)), "the link does not work"
        time.sleep(6)
        reply = lab.ask(mars, "new.earth.")
        print("new.earth.", dns.rcode.to_text(reply.rcode()), values(reply), errors(reply))
        for node in lab.endpoints["nodes"]:
            print(
                "alarms at",
                node["name"],
                [alarm["kind"] for alarm in http(node["http"] + "/v1/status")[1]["alarms"]],
            )
        done = answered(ticket)
        rig.verdict(
            done,
            f"after 3 days on a working link the ticket is {'answered' if done else 'still pending'}; a round trip takes {2 * LIGHT_S} s",
        )
