"""Input: Tharsis has one gateway. A host gets a ticket, a backup is taken, and after 1,500 small updates the ticket is answered.
The disk then fills (here the tmpfs is resized) just as an update changes the TTL of a large set, so that a write to the store fails
and none to the log. Room is made, and the host keeps reading. This is tried up to four times.
Fault: As the gateway recovers, the answered ticket gives 202 (pending) again, and the inbox is empty, both with success codes.
Right: Every read gives the answer, or 503.
Promise: T4 and A3 (an answered ticket stays answered; no later request gets an older state), N6.
Cause: Applier.restore puts the store back to the checkpoint and replays the log, while the fence's Register keeps its later view
and so lets reads pass. TicketReader takes that pass as proof that the store is current, and reads it between replayed entries.
--control leaves 200 MiB, so that no write fails.
Run from the root of a checkout, as root or with user namespaces. Exits 1 while the fault is there."""
import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv],
        os.environ | {"OWN_MOUNTS": "1"},
    )
import collections
import ctypes
import shutil
import threading
from lab import *

CONTROL, REMOUNT = "--control" in sys.argv, 32

with scratch() as f:
    disk = f / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.", "*.far A 10.0.0.1")], nodes=1),
        "tharsis": island(
            "tharsis.",
            [write_zone(f, "tharsis.", *(f'keys TXT "{i:0200}"' for i in range(8000)))],
            nodes=1,
        ),
    }
    try:
        with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
            node = lab.nodes("tharsis")[0]
            config = lab.folder / node["name"] / "node.toml"
            lab.kill(node)
            subprocess.run(["mv", node["data"], disk], check=True)
            config.write_text(config.read_text().replace(node["data"], str(disk / "data")))
            subprocess.run([PRODUCT, "vouch", config], check=True, stdout=subprocess.DEVNULL)
            lab.run("start", node["name"])

            def call(path):
                return http(node["http"] + path)

            def line(zone, add):
                return json.dumps({"zone": zone, "add": add}).encode() + b"\n"

            def resize(size):
                return ctypes.CDLL(None).mount(None, bytes(disk), None, REMOUNT, b"size=%d" % size)

            seen = collections.Counter()
            for attempt in range(1, 3 if CONTROL else 5):
                wait_for(lambda: not call("/v1/status")[1]["alarms"], 60, "a sound gateway")
                lab.run("link", "down", "earth", "tharsis")
                ticket = call(f"/v1/lookup?name=www{attempt}.far.earth")[1]["ticket"]
                subprocess.run(
                    [PRODUCT, "backup", f / "backup", "--dir", lab.folder, "--island", "tharsis"],
                    check=True,
                    capture_output=True,
                )
                for i in range(1500):
                    lab.post_edits(
                        "tharsis", line("tharsis.", [f"h{i}.r{attempt}.tharsis. 60 IN A 10.0.0.1"])
                    )
                lab.run("link", "up", "earth", "tharsis")
                wait_for(lambda: call("/v1/tickets/" + ticket)[0] == 200, 60, "the ticket's answer")
                resize(shutil.disk_usage(disk).used + (200 << 20 if CONTROL else 200 << 10))
                http(
                    node["http"] + "/v1/updates",
                    line("tharsis.", [f'keys.tharsis. {attempt} IN TXT "new"']),
                    Authorization="Bearer " + lab.endpoints["token"],
                )
                time.sleep(1)
                print(
                    [
                        alarm["cause"][-90:]
                        for alarm in call("/v1/status")[1]["alarms"]
                        if alarm["kind"] == "disk-failed"
                    ]
                )
                resize(600 << 20)
                end = time.monotonic() + 6

                def read(kind, path):
                    while time.monotonic() < end:
                        code, reply = call(path)
                        seen[
                            f"{kind} {code}"
                            + " empty" * (code == 200 and reply.get("answers") == [])
                        ] += 1

                reads = [
                    ("ticket", "/v1/tickets/" + ticket),
                    ("inbox", f"/v1/inbox?after={attempt - 1}"),
                ]
                readers = [threading.Thread(target=read, args=each) for each in reads * 2]
                for reader in readers:
                    reader.start()
                for reader in readers:
                    reader.join()
                if seen["ticket 202"] or seen["inbox 200 empty"]:
                    break
            print(f"reads of a ticket that had been answered, and of its inbox: {dict(+seen)}")
            sys.exit(1 if seen["ticket 202"] or seen["inbox 200 empty"] else 0)
    finally:
        subprocess.run(["umount", "-l", disk])
