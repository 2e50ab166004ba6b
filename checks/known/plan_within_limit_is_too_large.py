"""Input: `plan replace` with an ION plan of 96,000 contacts, which `check` accepts. The stated limit is 100,000.
Fault: It is refused as too large, by the limit on JSON bodies, which the operator cannot see in the file.
Right: The plan is taken.
Promise: docs/guide/administration.md ("contacts in a plan: 100,000"), O5.
Cause: ReplacePlanCommand sends the plan as JSON, and DirectoryRoutes.body reads it with Call.read, which stops at 16 MiB.
--control has 60,000 contacts. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

count = 60_000 if "--control" in sys.argv else 96_000
with scratch() as f:
    islands = {
        name: island(name + ".", [write_zone(f, name + ".")], nodes=1)
        for name in ("earth", "tharsis")
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 1)]) as lab:
        token = {"Authorization": "Bearer " + lab.endpoints["token"]}

        def federation():
            return http(lab.nodes("earth")[0]["http"] + "/v1/admin/federation", **token)[1]

        a, b = (party["number"] for party in federation()["parties"])
        spans = [f"+{i * 7200} +{i * 7200 + 3600}" for i in range(count // 2)]
        (f / "plan.ionrc").write_text(
            "".join(
                f"a contact {span} {a} {b} 250000\na contact {span} {b} {a} 250000\n"
                for span in spans
            )
            + f"a range +0 +{count * 3600} {a} {b} 1320\n"
        )
        start = ["--start", http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]["time"]]

        def run(*words):
            return subprocess.run(
                [PRODUCT, *words, f / "plan.ionrc", *start[:2]], capture_output=True, text=True
            )

        print("check:", run("check").stdout.strip()[-200:])
        done = run("plan", "replace", "--dir", lab.folder, "--island", "earth", "--local")
        print(
            f"a plan of {count} contacts: exit status {done.returncode}, {(done.stdout + done.stderr).strip().splitlines()[0][:200]}"
        )
        sys.exit(0 if done.returncode == 0 else 1)
