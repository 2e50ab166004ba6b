"""core_rig's island, with a program of its own for each gateway, and a load that checks what it gets."""
import os
import sys

from releases_rig import release

if "RELEASED" not in os.environ:
    os.environ["RELEASED"] = release("185f5fcb")
    os.environ["LAST_0_4"] = release("69e18bea0f06f12c5975f91b90828d63a34063fb")
import rig
import core_rig
from core_rig import *

CONTROL = "--control" in sys.argv
# The package of 0.5.0, with its last 0.4.
must(
    f"mkdir old; cp -a {os.environ['RELEASED']}/bin old; cp -as {os.environ['RELEASED']}/lib old; ln -s {os.environ['LAST_0_4']}/lib old/lib/last-0.4"
)
NEW, OLD = II, str(D / "old/bin/interisland")
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


class Mixed(Island):
    def __init__(self, size, zones={"earth.": ""}, first=OLD, **more):
        rig.II = core_rig.II = first
        super().__init__(size, zones, **more)
        rig.II = core_rig.II = NEW
        self.package = dict.fromkeys(range(1, 10), OLD)
        self.start(*self.members)
        assert self.well(*self.members, seconds=90), sh("tail earth-?.log")

    def start(self, *numbers, prefix=""):
        for i in numbers:
            self.processes[i] = bg(
                f"nsenter --net=/run/netns/m{i} {prefix} {self.package[i]} node earth/earth-{i}.toml",
                f"earth-{i}.log",
            )

    def install(self, *numbers, package=NEW, healthy=True):
        for i in numbers:
            self.package[i] = package
            if i in self.processes:
                self.kill(i, how=signal.SIGTERM)
            self.start(i)
            assert not healthy or self.well(i), sh(f"tail earth-{i}.log")

    def version(self, i):
        return self.status(i).get("version")

    def switched(self, *numbers, seconds=90):
        return wait(
            lambda: all(str(self.version(i)).startswith("0.8") for i in numbers)
            and self.well(*numbers, seconds=1),
            seconds,
        )

    def show(self):
        say(
            {
                i: (
                    self.version(i),
                    self.status(i).get("role"),
                    self.call(i, "/healthz", timeout=2)[0],
                    serial(address(i), "earth."),
                    self.alarms(i),
                    p.poll(),
                )
                for i, p in sorted(self.processes.items())
            }
        )


class Load:
    def __init__(self, island):
        self.island, self.saved, self.answers, self.older, self.floor, self.over = (
            island,
            [],
            [],
            [],
            0,
            False,
        )
        self.threads = [
            threading.Thread(target=job, args=(i,), daemon=True)
            for job in (self.write, self.read)
            for i in island.members
        ]
        for thread in self.threads:
            thread.start()

    def write(self, i):
        for n in range(10**9):
            if self.over:
                return
            code, reply = self.island.update(
                i, "earth.", [f"h{i}-{n}.earth. 60 IN A 192.0.2.1"], timeout=10
            )
            if code == 200:
                self.saved.append((time.monotonic(), f"h{i}-{n}.earth."))
                self.floor = max(self.floor, *reply.get("serials", {"": 0}).values())
            time.sleep(0.05)

    def read(self, i):
        while not self.over:
            floor = self.floor
            try:
                got = ask(address(i), "earth.", "SOA", timeout=0.3).answer[0][0].serial
                self.answers.append(time.monotonic())
                if got < floor:
                    self.older.append((i, got, floor))
                self.floor = max(self.floor, got)
            except Exception:
                pass
            time.sleep(0.02)

    def pauses(self, since):
        def longest(times):
            times = [since, *sorted(t for t in times if t > since), time.monotonic()]
            return round(max(b - a for a, b in zip(times, times[1:])), 1)

        return {
            "lookups": longest(self.answers),
            "updates": longest(t for t, _ in list(self.saved)),
        }

    def stop(self):
        self.over = True
        for thread in self.threads:
            thread.join()

    def check(self, *numbers):
        self.stop()
        lost = {i: sum(not ask(address(i), name).answer for _, name in self.saved) for i in numbers}
        say(f"{len(self.saved)} saved, lost {lost}, older serials {self.older[:3]}")
        return not any(lost.values()) and not self.older
