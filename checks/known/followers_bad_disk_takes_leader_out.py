"""Input: Three gateways. A follower comes back empty, on a disk that changes one bit of each large write (a shim on pwrite). The other
two are sound, and a client sends them one update after another for 40 s.
Fault: The follower's copy of the checkpoint fails its check, and it tells the leader that the checkpoint is unsound. The leader believes
it without reading its own files, raises `disk-failed` and leaves the log, so the island has no majority for seconds. That happens at
each new try, for as long as the bad machine runs, and the alarm names the sound machines' disks.
Right: One bad machine costs no more than a dead one: the sound two stay in the log, and updates go on.
Promise: N11 (three members survive one lost disk), N2 (updates resume within 1 s), H3 (an alarm gives its cause).
Cause: CheckpointFetch.inBackground sends Unsound for any mismatch in what it reads back from its own disk, and CheckpointSender.unsound
calls Participant.failed.
--control gives the follower a sound disk. Needs cc. Run from the root of a checkout. Exits 1 while the fault is there."""
import shutil
import sys
from lab import *

SHIM = """#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  char *copy = memcpy(malloc(size + 1), bytes, size);
  if (size >= 65536) copy[1000] ^= 1;
  ssize_t written = syscall(SYS_pwrite64, fd, copy, size, at);
  free(copy);
  return written;
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off_t at) { return pwrite(fd, bytes, size, at); }
"""
with scratch() as f:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f / "bad.so"],
        input=SHIM,
        text=True,
        check=True,
    )
    with lab_up(
        f,
        {
            "earth": island(
                "earth.", [write_zone(f, "earth.", *(f"h{i} A 10.0.0.1" for i in range(20_000)))]
            )
        },
    ) as lab:

        def status(node):
            return http(node["http"] + "/v1/status")[1]

        time.sleep(3)
        leader, sound, bad = sorted(
            lab.nodes("earth"), key=lambda node: status(node)["role"] != "leader"
        )
        lab.kill(bad)
        shutil.rmtree(bad["data"])
        home = lab.folder / bad["name"]
        process = subprocess.Popen(
            [PRODUCT, "node", home / "node.toml"],
            stdout=open(home / "node.log", "a"),
            stderr=subprocess.STDOUT,
            env=os.environ | ({} if "--control" in sys.argv else {"LD_PRELOAD": str(f / "bad.so")}),
        )
        try:
            times, refused, end = [time.monotonic()], 0, time.monotonic() + 40
            while time.monotonic() < end:
                line = json.dumps(
                    {"zone": "earth.", "add": [f"n{len(times)}.earth. 60 IN A 10.0.0.2"]}
                ).encode()
                if (
                    http(
                        sound["http"] + "/v1/updates",
                        line,
                        Authorization="Bearer " + lab.endpoints["token"],
                    )[0]
                    == 200
                ):
                    times.append(time.monotonic())
                else:
                    refused += 1
                time.sleep(0.05)
            times.append(time.monotonic())
            gaps = [b - a for a, b in zip(times, times[1:]) if b - a > 1]
            lines = [
                each
                for node in (leader, sound)
                for each in (lab.folder / node["name"] / "node.log").read_text().splitlines()
            ]
            blamed = [each[:250] for each in lines if "WARN Alarms - disk-failed" in each]
            print(*blamed[:3], sep="\n")
            print(
                f"the sound gateways raised disk-failed {len(blamed)} times; updates stopped for over 1 s {len(gaps)} times, "
                f"{sum(gaps):.0f} s of 40 in all, and {refused} were refused"
            )
            sys.exit(1 if blamed or sum(gaps) > 10 else 0)
        finally:
            process.kill()
