"""Input: Earth's clock is a day ahead. Its zone has a staleness bound of an hour, and Tharsis holds it whole. Earth hands an update to the orbiter,
its link goes down, and it changes the name again. Twenty hours later the orbiter has its planned contact with Tharsis, and passes on what it holds.
Fault: Tharsis gives the address that was replaced 20 hours ago with an age of seconds, and no stale mark. It raises no alarm about clocks.
Right: The answer is stale, with an age of about 20 hours.
Promises: S2 and B19 ("A fast clock at the origin cannot make a zone look fresh", docs/design/promises.md).
Cause: Heartbeats.vouch caps a heartbeat's time at its arrival less the shortest light time (FeedTopology.lightMs), which leaves out all time in
custody. The plan shows that nothing could have come sooner, but is not consulted. ReplyReader.take has the same gap.
--control leaves Earth's clock right. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import struct

LATER = 20 * 3600
with scratch() as f:
    earth = island("earth.", [write_zone(f, "earth.")], nodes=1) | {"stale_after_s": 3600}
    contacts = [contact("earth", "orbiter", 1, day * DAY, day * DAY + 3600) for day in range(3)]
    contacts += [contact("orbiter", "tharsis", 0.1, 0, 300)] + [
        contact("orbiter", "tharsis", 0.1, day * DAY + LATER, day * DAY + LATER + 3600)
        for day in range(3)
    ]
    with lab_up(
        f,
        {"earth": earth, "tharsis": island("tharsis.", [], ["earth."], nodes=1)},
        contacts,
        ["orbiter"],
        speed=10,
    ) as lab:

        def set_address(address):
            update = lab.new_update("earth.")
            update.replace("www", 300, "A", address)
            need(lab.send(lab.nodes("earth")[0], update) == 0, "no verdict: an update was refused")

        def look():
            return http(f"{lab.nodes('tharsis')[0]['http']}/v1/lookup?name=www.earth")[1]

        set_address("192.0.2.1")
        wait_for(lambda: look()["serial"] == 2, 25, "no verdict: the first update")
        lab.run("skip", "--to", 400)
        clock = bytearray((lab.folder / "lab.shared/clock").read_bytes())
        for slot in (32, 56):  # the mission time in each of the file's two slots, in microseconds
            struct.pack_into(
                "<q",
                clock,
                slot,
                struct.unpack_from("<q", clock, slot)[0]
                + ("--control" not in sys.argv) * DAY * 10**6,
            )
        (f / "ahead").write_bytes(clock)
        config = lab.folder / "earth-1/node.toml"
        lab.run("kill", "earth-1")
        config.write_text(config.read_text().replace("../lab.shared/clock", str(f / "ahead")))
        lab.run("start", "earth-1")
        wait_for(
            lambda: lab.serial(lab.nodes("earth")[0], "earth."), 40, "no verdict: Earth starts"
        )
        set_address("192.0.2.2")
        time.sleep(15)
        lab.run("link", "down", "earth", "orbiter")
        time.sleep(1)
        set_address("192.0.2.3")
        lab.run("skip", "--to", LATER)
        wait_for(
            lambda: look()["serial"] == 3, 40, "no verdict: the orbiter passes the second update on"
        )
        time.sleep(4)
        answer, alarms = look(), http(lab.nodes("tharsis")[0]["http"] + "/v1/status")[1]["alarms"]
        print(
            f"20 hours after it was replaced, {answer['records']} has an age of {answer['age_s']} s, and stale is {answer['stale']}; alarms {[a['kind'] for a in alarms]}"
        )
        sys.exit(0 if answer["stale"] else 1)
