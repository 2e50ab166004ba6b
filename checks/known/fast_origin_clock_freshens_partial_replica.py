"""Input: Earth's clock is an hour ahead, and Mars is 22 light minutes away. Two zones of Earth's have a staleness bound
of 10 minutes. Tharsis holds one whole, and a name of the other on demand.
Fault: The whole replica is rightly stale, at an age of 22 minutes. The partial one claims an age of under a minute and
is not marked, though nothing in it can be younger than the light time. ReplyReader.take caps a reply's time at its
arrival, where Heartbeats.vouch caps it at the arrival less the light time.
Right: Both are stale, with ages of at least 1,320 s.
Promise: S2 and B19 (a fast clock at the origin cannot make a zone look fresh).
--control leaves Earth's clock right. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import struct

with scratch() as f:
    earth = island(
        "earth.", [write_zone(f, "earth."), write_zone(f, "library.earth.")], nodes=1
    ) | {"stale_after_s": 600}
    with lab_up(
        f,
        {"earth": earth, "tharsis": island("tharsis.", [], ["earth."], nodes=1)},
        [contact("earth", "tharsis", 1320)],
        speed=200,
    ) as lab:
        clock = bytearray((lab.folder / "lab.shared/clock").read_bytes())
        for slot in (32, 56):  # the mission time in each of the file's two slots, in microseconds
            struct.pack_into(
                "<q",
                clock,
                slot,
                struct.unpack_from("<q", clock, slot)[0]
                + ("--control" not in sys.argv) * 3600 * 10**6,
            )
        (f / "ahead").write_bytes(clock)
        config = lab.folder / "earth-1/node.toml"
        lab.run("kill", "earth-1")
        config.write_text(config.read_text().replace("../lab.shared/clock", str(f / "ahead")))
        lab.run("start", "earth-1")

        def look(name):
            return http(f"{lab.nodes('tharsis')[0]['http']}/v1/lookup?name={name}")

        wait_for(lambda: look("ns.library.earth")[0] == 200, 90, "no verdict: the miss")
        time.sleep(5)
        whole, partial = look("ns.earth")[1], look("ns.library.earth")[1]
        print(
            f"whole: age {whole['age_s']} s, stale {whole['stale']}; partial: age {partial['age_s']} s, stale {partial['stale']}"
        )
        sys.exit(0 if partial["stale"] and partial["age_s"] >= 1320 else 1)
