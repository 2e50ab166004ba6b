"""Input: Tharsis has three gateways and a replica of Earth's zone, and no link. It is without power for three days. Two gateways come back with
right clocks, and rightly mark the replica stale. Then the clock of one of them is set back by two days.
Fault: The whole island's time goes back by two days. The gateway whose clock is right drops the stale mark, understates the age, and raises
`wrong-clock` about itself, while the one that is wrong raises nothing.
Right: One wrong clock of three moves nothing: the answer stays stale, and the alarm names the wrong clock.
Promises: S3 (a minority's clocks do not move the island's time), S1 and B19.
Cause: AgreedTime.after keeps the offset that the absent gateway reported before the power cut, and counts it as a vote for an earlier time.
The floor has not yet risen, as the new offset has stood for under a day.
With --control the third gateway comes back too. It needs the package faketime. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import struct

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."]),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1, 0, 600)]) as lab:

        def look():
            return http(lab.nodes("tharsis")[0]["http"] + "/v1/lookup?name=ns.earth")

        wait_for(lambda: look()[0] == 200, 30, "no verdict: the replica answers")
        time.sleep(8)
        for node in lab.nodes("tharsis"):
            lab.run("kill", node["name"])
        lab.run("skip", "--to", 3 * DAY)
        clock, config = f / "own-clock", lab.folder / "tharsis-2/node.toml"
        clock.write_bytes((lab.folder / "lab.shared/clock").read_bytes())
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        need(library, "no verdict: the package faketime is not installed")
        line = bytearray(clock.read_bytes())
        for at in (
            24,
            32,
            48,
            56,
        ):  # the same line from three days earlier, since a lab's time stops at the line's start
            struct.pack_into(
                "<q", line, at, struct.unpack_from("<q", line, at)[0] - 3 * DAY * 10**6
            )
        clock.write_bytes(line)
        config.write_text(config.read_text().replace("../lab.shared/clock", str(clock)))
        (f / "step").write_text("+0\n")
        fake = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(f / "step"),
            "FAKETIME_CACHE_DURATION": "1",
            "NO_FAKE_STAT": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        second = subprocess.Popen(
            [PRODUCT, "node", config],
            env=os.environ | fake,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            for name in ["tharsis-1"] + ["tharsis-3"] * ("--control" in sys.argv):
                lab.run("start", name)
            wait_for(lambda: look()[0] == 200, 60, "no verdict: the island answers again")
            time.sleep(10)
            before = look()[1]
            need(before["stale"], f"no verdict: {before}")
            (f / "step").write_text("-2d\n")
            time.sleep(8)
            after = look()[1]
            blamed = [
                a["subject"]
                for a in http(lab.nodes("tharsis")[0]["http"] + "/v1/status")[1]["alarms"]
                if a["kind"] == "wrong-clock"
            ]
            print(
                f"tharsis-2's clock is wrong; at tharsis-1 the age goes from {before['age_s']} s to {after['age_s']} s, stale is {after['stale']}, and wrong-clock names {blamed}"
            )
            sys.exit(0 if after["stale"] else 1)
        finally:
            second.kill()
            second.wait()
