"""Input: One bit goes bad in a table of a follower's log, among entries that its checkpoint already covers. The follower
is restarted, and updates go on until RocksDB compacts that table.
Fault: A start does not read those entries, but the compaction does, and then refuses all writes. The node takes
that for a failing disk and not for damage, so it opens the same log again every few seconds, for good, and never
fetches the state from its peers.
Right: Within 45 s of the last update it is back, at the current serial, unaided.
Run from the root of a checkout. Exits 1 while the fault is there, and 2 if nothing met the damage."""
import sys
from lab import *
import secrets

with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")])}) as lab:

        def role(node):
            return http(node["http"] + "/v1/status")[1]["role"]

        node, _, leader = sorted(lab.nodes("earth"), key=lambda each: role(each) == "leader")

        def write(megabytes):
            for _ in range(8 * megabytes):
                records = [
                    f"{secrets.token_hex(8)}.earth. 300 IN TXT {secrets.token_hex(120)}"
                    for _ in range(500)
                ]
                http(
                    leader["http"] + "/v1/updates",
                    json.dumps({"zone": "earth.", "add": records}).encode(),
                    Authorization="Bearer " + lab.endpoints["token"],
                )

        def met_damage():
            return table.name in (lab.folder / node["name"] / "node.log").read_text()

        write(10)
        # A backup has the node write a checkpoint.
        subprocess.run(
            [PRODUCT, "backup", f / "backup", "--dir", lab.folder, "--island", node["name"]],
            check=True,
            capture_output=True,
        )
        lab.kill(node)
        table = min(
            each
            for each in Path(node["data"], "log").glob("*.sst")
            if each.stat().st_size > 1 << 20
        )
        with open(table, "r+b") as file:
            file.seek(table.stat().st_size // 2)
            byte = file.read(1)[0]
            file.seek(-1, os.SEEK_CUR)
            file.write(bytes([byte ^ 1]))
        lab.run("start", node["name"])
        time.sleep(5)
        written = 0
        while written < 30 or (written < 200 and table.exists() and not met_damage()):
            write(5)
            written += 5
        time.sleep(45)
        if not met_damage():
            print(f"no verdict: nothing met the damage in {written} MB")
            sys.exit(2)
        back = role(node) != "catching-up" and lab.serial(node, "earth.") == lab.serial(
            leader, "earth."
        )
        print(
            f"the damage was met after {written} MB, and the node is {'back' if back else 'still out'} 45 s later"
        )
        sys.exit(0 if back else 1)
