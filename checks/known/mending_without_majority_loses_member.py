"""Input: An island of three has one gateway down for repair. One byte of a zone's file goes bad under a second one, whose
memory and log are sound. The third is restarted, and is away for some 20 s, during which the second checks its files.
With `--control`, the byte is left alone.
Fault: The gateway can write a new checkpoint from memory only behind a new log entry, which needs a majority. It takes
that entry's failure for damage that cannot be mended, and leaves the log to be refilled. When the third gateway is
back there is still no majority, so the island takes no update until the one that is under repair returns.
Right: The zone's file mends without peers, and the island takes updates again within 40 s of the third gateway's return.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

control = sys.argv[1:] == ["--control"]

with scratch() as f:
    zone = write_zone(f, "earth.", *(f"h{i} A 10.0.0.1" for i in range(150_000)))
    with lab_up(f, {"earth": island("earth.", [zone])}) as lab:
        damaged, restarted, repaired = lab.nodes("earth")

        def line(name):
            return (
                json.dumps({"zone": "earth.", "add": [f"{name}.earth. 300 IN A 10.0.0.2"]}).encode()
                + b"\n"
            )

        def post(name):
            return http(
                damaged["http"] + "/v1/updates",
                line(name),
                Authorization="Bearer " + lab.endpoints["token"],
            )

        time.sleep(12)
        lab.kill(repaired)
        # A gateway checks its files 10 s after it starts, and then every ten minutes. A start saves waiting for that.
        lab.kill(damaged)
        lab.run("start", damaged["name"])
        wait_for(lambda: post("before")[0] == 200, 8, "no verdict: an update with two gateways")
        lab.kill(restarted)
        if not control:
            path = max(
                (each for each in Path(damaged["data"], "checkpoints").rglob("zone-*")),
                key=lambda each: each.stat().st_size,
            )
            with open(path, "r+b") as file:
                file.seek(path.stat().st_size // 2)
                byte = file.read(1)[0]
                file.seek(-1, os.SEEK_CUR)
                file.write(bytes([byte ^ 1]))
        time.sleep(20)
        lab.run("start", restarted["name"])
        end = time.monotonic() + 40
        while (got := post("after"))[0] != 200 and time.monotonic() < end:
            time.sleep(1)
        log = (lab.folder / damaged["name"] / "node.log").read_text().splitlines()
        print(
            *(each[:230] for each in log if " WARN " in each and "gateway-down" not in each),
            sep="\n",
        )
        lookups = []
        for node in damaged, restarted:
            with suppress(*NO_REPLY):
                lookups.append(lab.ask(node, "before.earth.").rcode().name)
        print(
            f"with two of three gateways running, an update gives {got[0]} and lookups give {lookups}"
        )
        sys.exit(0 if got[0] == 200 else 1)
