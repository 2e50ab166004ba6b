"""Input: an island with one override is backed up. A script then sets 2,000 overrides, at under
100 a second. The island is restored from the backup, and resumed.
Wrong: answers from `override.invalid.` have an older serial than clients saw before the restore.
Right: the serial rises, as those of the island's other zones do. Promises: A3 and B12.
With --control only one more override is set. Run from the root of a checkout.
Exits 1 while the bug is there."""
import sys
from lab import *

with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]

        def run(*words):
            return subprocess.run([PRODUCT, *words], check=True, capture_output=True)

        def serial():
            return stamps(lab.ask(node, "time.earth."))["override.invalid."]

        run("override", "set", "time.earth.", "A 10.4.0.123", "--dir", lab.folder)
        run("backup", f / "backup", "--dir", lab.folder)
        for i in range(1 if "--control" in sys.argv else 2000):
            body = json.dumps([f"ad{i}.earth. 300 IN A 10.4.0.1"]).encode()
            code, reply = http(
                node["http"] + f"/v1/admin/overrides/set?name=ad{i}.earth.",
                body,
                Authorization="Bearer " + lab.endpoints["token"],
            )
            need(code == 200, f"no verdict: {reply}")
            time.sleep(0.01)
        before = serial()
        lab.kill(node)
        run("restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace")
        lab.run("start", "earth-1")
        wait_for(
            lambda: http(node["http"] + "/v1/status")[1]["answering"], 30, "the restored island"
        )
        run("resume", "--all", "--dir", lab.folder)
        print(
            f"override.invalid. had serial {before} before the restore, and has {serial()} after it"
        )
        sys.exit(0 if serial() >= before else 1)
