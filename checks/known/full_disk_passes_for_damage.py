"""Input: An island of one gateway takes a few updates. Its disk is full, has room and is full again several times a second,
as when another program keeps reserving a file that does not fit (here the tmpfs is resized). After at most 100 s it has room for good.
Fault: The gateway never takes an update or gives a ticket again. It raises `untrusted-folder`, "its data folder is damaged
(... No space left on device)", and waits for a majority of other members, which it does not have. The folder is sound, and
a plain restart cures it.
Right: It takes an update within 20 s of there being room.
Promise: N6 (recovers once there is room).
Cause: Participant.open takes any UncheckedIOException from DataFolder.open for damage, though reopening the log has to
write. If the disk fills between its probe and that write, it goes to RECOVERING, which nothing but a peer's checkpoint ends.
--control fills the disk once, for 15 s.
Run from the root of a checkout, as root or with user namespaces. Exits 1 while the fault is there."""
import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv],
        os.environ | {"OWN_MOUNTS": "1"},
    )
import ctypes
import itertools
import random
import shutil
import threading
from lab import *

CONTROL, REMOUNT = "--control" in sys.argv, 32

with scratch() as f:
    disk = f / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    try:
        with lab_up(
            f, {"tharsis": island("tharsis.", [write_zone(f, "tharsis.")], nodes=1)}
        ) as lab:
            node = lab.nodes("tharsis")[0]
            config = lab.folder / node["name"] / "node.toml"
            lab.kill(node)
            subprocess.run(["mv", node["data"], disk], check=True)
            config.write_text(config.read_text().replace(node["data"], str(disk / "data")))
            subprocess.run([PRODUCT, "vouch", config], check=True, stdout=subprocess.DEVNULL)
            lab.run("start", node["name"])
            numbers, busy = itertools.count(), True

            def status():
                return http(node["http"] + "/v1/status")[1]

            def update():
                line = {
                    "zone": "tharsis.",
                    "add": [f'h{next(numbers)}.tharsis. 300 IN TXT "{"x" * 200}"'],
                }
                return http(
                    node["http"] + "/v1/updates",
                    json.dumps(line).encode(),
                    Authorization="Bearer " + lab.endpoints["token"],
                )

            def client():
                while busy:
                    update()
                    time.sleep(0.005)

            def other_program():
                def resize(size):
                    return ctypes.CDLL(None).mount(
                        None, bytes(disk), None, REMOUNT, b"size=%d" % size
                    )

                while busy:
                    while resize(shutil.disk_usage(disk).used):
                        pass
                    time.sleep(15 if CONTROL else 0.1)
                    resize(400 << 20)
                    time.sleep(15 if CONTROL else random.random() * 0.1)

            wait_for(lambda: update()[0] == 200, 30, "the first update")
            threads = [
                threading.Thread(target=each, daemon=True) for each in (client, other_program)
            ]
            for thread in threads:
                thread.start()
            began, conditions = time.monotonic(), set()
            while (
                time.monotonic() - began < (25 if CONTROL else 100)
                and "RECOVERING" not in conditions
            ):
                conditions.add(status()["cluster"]["condition"])
                time.sleep(0.2)
            busy, lasted = False, time.monotonic() - began
            for thread in threads:
                thread.join()
            time.sleep(20)
            room, (code, reply) = os.statvfs(disk), update()
            print("conditions seen:", sorted(conditions), "alarms:", status()["alarms"])
            lab.run("kill", node["name"])
            lab.run("start", node["name"])
            wait_for(lambda: update()[0] == 200, 30, "an update after a restart")
            print(
                f"after {lasted:.0f} s of a filling disk and 20 s with {room.f_bavail * room.f_frsize >> 20} MiB free, an update gives {code}; after a restart, 200"
            )
            sys.exit(0 if code == 200 else 1)
    finally:
        subprocess.run(["umount", "-l", disk])
