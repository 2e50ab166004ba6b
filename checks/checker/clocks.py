"""Steps the clocks of a lab's gateways, each by its own file for libfaketime."""

import sysconfig
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from checker import dns
from checker.faults import Faults
from checker.record import Record
from checker.timing import Fault
from harness.machine import Failure

LIBRARY = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "faketime/libfaketimeMT.so.1")

# Past every expiry; and long enough for each gateway to report its clock.
AHEAD, BEHIND = "+400d", "-1h"
WRONG_S = 12

# A lab's time stops at its start, and a clock that is wrong by under 30 s is believed.
LAB_AGE_S = 35


def allow_bad_time(record: Record, faults: list[Fault]) -> None:
    """TSIG fails at a node whose clock is wrong. Such an update must still change nothing."""
    zero, steps = record.start["at"], [fault for fault in faults if fault.kind == "clock-step"]
    for update in record.events["update"]:
        if update.get("reply") == dns.NOTAUTH:
            sent, got = update["sent"] - zero, update["got"] - zero
            if any(update["node"] in f.targets and f.start < got and sent < f.end for f in steps):
                update["outcome"] = "refused"


class Clocks:
    def __init__(self, faults: Faults) -> None:
        if not LIBRARY.exists():
            raise Failure(f"clock steps need {LIBRARY}")
        self.faults, self.site = faults, faults.site

    def step_all(self) -> None:
        faults = self.faults
        for island in ("earth", "tharsis"):
            for node in self.site.founders(island):
                self._set(node, "+0")
                faults.environments[node] = {
                    "LD_PRELOAD": str(LIBRARY),
                    "FAKETIME_TIMESTAMP_FILE": str(self._file(node)),
                    "FAKETIME_CACHE_DURATION": "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                }
            faults.kill_island(self.site.founders(island))
        time.sleep(max(0, self.site.started + LAB_AGE_S - time.monotonic()))
        tharsis = self.site.founders("tharsis")
        follower = next(node for node in tharsis if node != faults.leader("tharsis"))
        with self._wrong(BEHIND, follower), faults.cut_off("tharsis"):
            time.sleep(WRONG_S + 4)
        for nodes in ([faults.leader("tharsis")], [faults.leader("earth")], tharsis):
            with self._wrong(AHEAD, *nodes):
                time.sleep(WRONG_S)

    @contextmanager
    def _wrong(self, step: str, *nodes: str) -> Iterator[None]:
        with self.faults.fault("clock-step", *nodes):
            for node in nodes:
                self._set(node, step)
            yield
            for node in nodes:
                self._set(node, "+0")
            time.sleep(1.5)

    def _set(self, node: str, step: str) -> None:
        draft = self._file(node).with_suffix(".new")
        draft.write_text(step + "\n")
        draft.replace(self._file(node))

    def _file(self, node: str) -> Path:
        return self.faults.folder.resolve() / f"{node}.clock"
