"""Where some servers' CPU time goes during a stretch of a run."""

import re
import time
from collections import defaultdict

from harness.load import Figures
from harness.machine import Server, ThreadUse

LEAST_PERCENT = 0.2
UNUSED = ThreadUse("", 0, 0)


def kind_of(thread_name: str) -> str:
    """`dns-1` and `dns-2` are both `dns`. Linux keeps 15 characters of a name."""
    if thread_name.startswith("napi/"):
        return "arrivals"
    return re.sub(r"[-#: ]*[\d.:]*$", "", thread_name)


class ThreadMeter:
    """Measures from its making."""

    def __init__(self, servers: list[Server]) -> None:
        self.began = time.monotonic()
        self.before = [(server, server.cpu_seconds(), server.threads()) for server in servers]
        self.written_before = sum(server.written_bytes() for server in servers)

    def figures(self) -> Figures:
        """The servers' mean, in % of one core, and how often a second each kind of thread ran."""
        seconds = time.monotonic() - self.began
        server_seconds = seconds * len(self.before)
        written = sum(server.written_bytes() for server, _, _ in self.before) - self.written_before
        total = 0.0
        percent: dict[str, float] = defaultdict(float)
        user: dict[str, float] = defaultdict(float)
        turns: dict[str, float] = defaultdict(float)
        for server, cpu_before, threads_before in self.before:
            total += 100 * (server.cpu_seconds() - cpu_before) / server_seconds
            for number, now in server.threads().items():
                then, kind = threads_before.get(number, UNUSED), kind_of(now.name)
                percent[kind] += 100 * (now.cpu_seconds - then.cpu_seconds) / server_seconds
                user[kind] += 100 * (now.user_seconds - then.user_seconds) / server_seconds
                turns[kind] += (now.turns - then.turns) / server_seconds
        shown = [kind for kind in percent if percent[kind] >= LEAST_PERCENT]
        shown.sort(key=lambda kind: -percent[kind])
        rest = max(0, total - sum(percent[kind] for kind in shown))
        return {
            "survivor_cpu": round(total, 1),
            "thread_cpu": {kind: round(percent[kind], 1) for kind in shown}
            | {"other": round(rest, 1)},
            "thread_runs": {kind: round(turns[kind]) for kind in shown},
            "thread_user_cpu": {kind: round(user[kind], 1) for kind in shown},
            "written_per_s": round(written / server_seconds),
            "metered_s": round(seconds, 2),
        }
