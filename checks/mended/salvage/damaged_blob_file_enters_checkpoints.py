"""Input: One gateway takes a large update, whose history goes into a file of large values (scratch/state-*/*.blob). One byte
of that file goes bad before any checkpoint has it. A backup is taken, and a secondary then asks for the changes by IXFR.
Fault: The checkpoint and the backup take the file under a good checksum, and the log that could have rebuilt it is no longer
replayed. Each IXFR now fails, and each takes the gateway out of the log for 2 s, so that updates fail. It never mends.
Right: As for an .sst table that no checkpoint has yet, the gateway goes back to its checkpoint and redoes what followed, so that
an IXFR succeeds within a few tries.
Promise: N5 (a damaged table mends itself), R2 (a damaged backup is refused); docs/design/cluster.md, "Damaged files".
--control changes no byte. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}
) as lab:
    node = lab.nodes("earth")[0]

    def line(add):
        return json.dumps({"zone": "earth.", "add": add}).encode() + b"\n"

    # Small enough that no checkpoint is due, even on one core, where they come soonest.
    lab.post_edits(
        "earth", line([f'h{i}.earth. 60 IN TXT "{os.urandom(100).hex()}"' for i in range(4_000)])
    )

    def blobs():
        return [
            path
            for path in Path(node["data"]).glob("scratch/state-*/*.blob")
            if path.stat().st_size > 400_000
        ]

    wait_for(blobs, 10, "a file of large values")
    blob = blobs()[0]
    if any(blob.samefile(each) for each in Path(node["data"]).glob("**/store/*.blob")):
        print("no verdict: a checkpoint came too soon")
        sys.exit(2)
    if "--control" not in sys.argv:
        with open(blob, "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 200_000)[0] ^ 1]), 200_000)
    backup = subprocess.run(
        [PRODUCT, "backup", f / "backup", "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
    ).returncode

    def transfer():
        with suppress(*NO_REPLY):
            messages = dns.query.xfr(
                "127.0.0.1",
                "earth.",
                "IXFR",
                port=port(node),
                serial=1,
                keyring={lab.key.name: lab.key},
                keyname=lab.key.name,
                lifetime=60,
            )
            return sum(len(message.answer) for message in messages)

    outcomes = []
    while len(outcomes) < 4 and not any(records for records, _ in outcomes):
        records = transfer()
        update = http(
            node["http"] + "/v1/updates",
            line([f"u{len(outcomes)}.earth. 60 IN A 10.0.0.1"]),
            Authorization="Bearer " + lab.endpoints["token"],
        )[0]
        outcomes.append((records, update))
        time.sleep(6)
    log = (lab.folder / node["name"] / "node.log").read_text()
    print(*[each[:260] for each in log.splitlines() if "WARN" in each][-2:], sep="\n")
    print(
        f"the backup exits with {backup}; records by IXFR and an update's code, try by try: {outcomes}; it left the log {log.count('WARN Alarms - disk-failed')} times"
    )
    sys.exit(0 if outcomes[-1][0] else 1)
