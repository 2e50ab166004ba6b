"""Input: Three gateways, of which two have their disks on one storage array. It fails reads with EIO for half a second, while a secondary
  asks each gateway for an IXFR. All recover by themselves. Some time later that happens once more. No file is damaged, and no process ends.
Fault: At the second time both gateways leave the log at once, each taking the other for part of a majority that will refill it. The third
  alone cannot, and neither reads its sound folder again. No update is saved until they are restarted, and the alarm says to `salvage` or restore.
Right: Updates are saved again within seconds of the disks' recovery, as after the first time.
Promises: N1, N3, N11, B13.
Cause (by reading): `Participant.failed` calls `awaitCheckpoint` if `damagedBefore && standing.othersAreAMajority()`. That goes by greetings from before
  the failure, with none of the wait that `leaveIfAstray` has (`LEAVE_TICKS`), and it sets no `rereadTick`. `damagedBefore` lasts as long as the process.
With --control the second failure hits one gateway only. With --all both hit all three.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from core_rig import *

open("glitch.c", "w").write(
    r"""#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
  char link[40], name[400] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (!access(getenv("GLITCH"), F_OK) && readlink(link, name, 399) > 0 && strstr(name, "/data/")) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pread(int fd, void *to, size_t size, off_t at) { return pread64(fd, to, size, at); }
"""
)
must("cc -w -shared -fPIC -o glitch.so glitch.c")
island = Island(3, {"earth.": "".join(f"h{k} A 192.0.2.1\n" for k in range(5000))})
for i in island.members:
    island.start(i, prefix=f"env LD_PRELOAD={D}/glitch.so GLITCH={D}/glitch{i}")
assert island.well(1, 2, 3)


def saves():
    return any(
        island.update(i, "earth.", [f"u{time.time_ns()}.earth. 60 IN A 192.0.2.1"], timeout=7)[0]
        == 200
        for i in island.members
    )


def transfer(i, since):
    try:
        list(
            dns.query.xfr(
                address(i),
                "earth.",
                "IXFR",
                serial=since,
                keyring={key().name: key()},
                keyname=key().name,
                lifetime=3,
            )
        )
    except Exception:
        pass


def glitch(*numbers):
    since = serial(address(1), "earth.")
    for k in range(20):
        assert (
            island.update(
                1,
                "earth.",
                [f"g{since}-{k}-{j}.earth. 60 IN TXT {os.urandom(40).hex()}" for j in range(50)],
            )[0]
            == 200
        )
    time.sleep(2)
    for i in numbers:
        open(f"glitch{i}", "w").close()
    for i in island.members:
        threading.Thread(target=transfer, args=(i, since), daemon=True).start()
    time.sleep(0.5)
    for i in numbers:
        os.unlink(f"glitch{i}")
    time.sleep(3)


struck = (1, 2, 3) if "--all" in sys.argv else (1, 2)
glitch(*struck)
assert all(
    "disk-failed" in open(f"earth-{i}.log").read() for i in struck
), "the reads did not fail: " + sh("tail -n 5 earth-?.log")
assert (
    wait(saves)
    and island.well(1, 2, 3)
    and wait(lambda: not any(map(island.alarms, island.members)))
), "no recovery from the first failure"
glitch(*(struck[:1] if "--control" in sys.argv else struck))
if wait(saves, 45):
    verdict(True, "updates are saved again")
print(sh("grep -h 'Alarms - untrusted' earth-?.log | cut -c1-500"))
raised = island.alarms(3)
island.kill(*struck)
island.start(*struck)
verdict(
    False,
    f"no update was saved in 45 s, under {raised}; a restart on the same folders {'cures' if wait(saves) else 'does not cure'} that",
)
