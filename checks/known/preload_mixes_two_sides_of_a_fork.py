"""Input: Mars holds earth. name by name, 4 s of light away. Earth, of one gateway, has its folder copied at serial 1.
It then saves rover.earth. and three more changes, and Mars follows it to serial 5. Between two contacts Earth goes back
to the copy (vouched for) and saves lander.earth., and Mars runs `preload` for both names. The next contact opens.
Fault: Mars puts the verdicts of Earth's new branch into its replica of the lost one. It says, as zone earth. at
serial 5, that rover.earth. does not exist and that lander.earth. does. Earth's only serial 5 had it the other way round.
The fork is noticed a round trip later, and the mixed replica is then served as it is, until `adopt`.
Right: Each name misses, or is answered as the zone had it at the serial that the answer states.
Promises: A1 and B11 (an answer equals its zone at its serial), F4 and F14 (a forked origin changes no replica).
Cause: a LateReply, which carries the verdicts of preloads and of an address's names past its first 256, names no
version and no earlier reply's hash. LateReader.due only compares `after` with the count of replies applied. The seal
that goes before it has a number that Mars has had already, so the stream drops it, and Recovery.follow never sees it.
With --control, Earth is only restarted, and does not go back.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from lab import *  # first, since rig leaves the checkout's folder
import rig
import shutil

LIGHT_S = 4
NAMES = ["rover.earth.", "lander.earth."]

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "www A 10.0.0.1")], nodes=1),
        "mars": island("mars.", [write_zone(f, "mars.")], nodes=1),
    }
    contacts = [contact("earth", "mars", LIGHT_S, 0, 200), contact("earth", "mars", LIGHT_S, 400)]
    with lab_up(f, islands, contacts) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        versions = [
            (1, set())
        ]  # every serial that Earth has had, with those of the two names that it had then

        def save(name, had):
            lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [f"{name} 300 IN A 10.0.0.2"]}).encode()
                + b"\n",
            )
            versions.append((lab.serial(earth, "earth."), had))
            return versions[-1][0]

        def restart(meanwhile):
            lab.run("kill", "earth-1")
            meanwhile()
            lab.run("start", "earth-1")
            assert rig.wait(lambda: lab.serial(earth, "earth.")), "Earth is not back"

        def go_back():
            if "--control" not in sys.argv:
                shutil.rmtree(earth["data"])
                os.rename(f / "copy", earth["data"])
                subprocess.run(
                    [PRODUCT, "vouch", lab.folder / "earth-1/node.toml"],
                    check=True,
                    capture_output=True,
                )

        assert rig.wait(
            lambda: values(lab.ask(mars, "www.earth."))
        ), "Mars never fetched www.earth."
        time.sleep(2 * LIGHT_S + 2)
        restart(lambda: subprocess.run(["cp", "-a", earth["data"], f / "copy"], check=True))
        for name in ("rover", "a", "b", "c"):
            last = save(name + ".earth.", {"rover.earth."})
            time.sleep(0.6)
        assert rig.wait(
            lambda: stamps(lab.ask(mars, "www.earth.")).get("earth.") == last
        ), "Mars did not follow"
        time.sleep(2 * LIGHT_S + 2)

        lab.run("skip", "--to", 250)
        restart(go_back)
        save("lander.earth.", set(NAMES) if "--control" in sys.argv else {"lander.earth."})
        (f / "names.txt").write_text("\n".join(NAMES) + "\n")
        said = rig.sh(f"{rig.II} preload {f}/names.txt --dir {lab.folder} --island mars")
        assert "2 pending" in said, said
        lab.run("skip", "--to", 398)
        time.sleep(8 * LIGHT_S)

        wrong = []
        for name in NAMES:
            reply = lab.ask(mars, name)
            serial, exists = stamps(reply).get("earth."), bool(reply.answer)
            print(
                name,
                dns.rcode.to_text(reply.rcode()),
                values(reply),
                "serial",
                serial,
                errors(reply),
            )
            if serial and not any(
                serial == each and (name in had) == exists for each, had in versions
            ):
                wrong.append(f"{name} {'exists' if exists else 'is NXDOMAIN'} at serial {serial}")
        print(
            "alarms at Mars:",
            [alarm["kind"] for alarm in http(mars["http"] + "/v1/status")[1]["alarms"]],
        )
        rig.verdict(
            not wrong,
            f"{len(wrong)} of 2 answers equal no version of the zone that ever was"
            + "".join("; " + w for w in wrong),
        )
