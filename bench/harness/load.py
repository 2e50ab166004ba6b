"""Builds and drives the load generator in load/, and sums up what it saw."""

import hashlib
import json
import math
import os
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from subprocess import PIPE
from typing import Any

from harness.machine import BENCH, CACHE, Failure, pinned
from harness.workload import Workload

WINDOW_S = 10
LATE_SHARE = 0.01
BEHIND_SHARE = 0.001
ATTEMPTS = 6
MISS_SHARE = 0.01
RATE_PER_THREAD = 50_000

Figures = dict[str, Any]


def threads_for(rate: float) -> int:
    return min(12, math.ceil(rate / RATE_PER_THREAD))


def program(folder: str = "load") -> Path:
    """Compiles the C program in that folder of bench/, once."""
    sources = sorted((BENCH / folder).glob("*.[ch]"))
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources)).hexdigest()
    built = CACHE / f"{folder}-{digest[:12]}"
    if not built.exists():
        CACHE.mkdir(parents=True, exist_ok=True)
        draft = built.with_suffix(f".{os.getpid()}")
        units = [str(path) for path in sources if path.suffix == ".c"]
        flags = ["-O2", "-Wall", "-Wextra", "-D_GNU_SOURCE", "-pthread"]
        subprocess.run(["cc", *flags, *units, "-lm", "-o", str(draft)], check=True)
        draft.rename(built)
    return built


def workload_options(workload: Workload, uniform: bool, misses: bool = True) -> Figures:
    return {
        "zone": workload.zones(),
        "edits": workload.edits,
        "lookups": workload.lookups(uniform),
        "misses": workload.misses(),
        "miss_share": MISS_SHARE if misses else 0,
        "seed": workload.seed,
    }


class Load:
    """One run of the generator. The options are those of load/main.c; a list repeats one."""

    def __init__(self, cpus: list[int], faults: int | None = None, **options: Any) -> None:
        words = [
            f"--{key.replace('_', '-')}={int(each) if isinstance(each, bool) else each}"
            for key, value in options.items()
            for each in (value if isinstance(value, list) else [value])
        ]
        self.started = 0.0
        self.process = subprocess.Popen(
            pinned(cpus, program(), *words), stdin=PIPE, stdout=PIPE, stderr=faults
        )
        self._line()

    def __enter__(self) -> "Load":
        return self

    def __exit__(self, *_: object) -> None:
        with self.process:
            self.process.kill()

    def _line(self) -> bytes:
        assert self.process.stdout
        if line := self.process.stdout.readline():
            return line
        raise Failure(f"the load generator ended with status {self.process.wait()}")

    def start(self) -> None:
        assert self.process.stdin
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()
        self.started = float(self._line())

    def elapsed(self) -> float:
        return time.monotonic() - self.started

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, second - self.elapsed()))

    def stop(self, warm_up_s: int = 0) -> "Tally":
        """Ends the load at its next whole second. The warm-up is checked, but not timed."""
        output = self.process.communicate()[0]
        if self.process.returncode:
            raise Failure(f"the load generator ended with status {self.process.returncode}")
        *seconds, last = map(json.loads, output.splitlines())
        return Tally(seconds, warm_up_s, last["replies_dropped"])

    def run(self, seconds: int, warm_up_s: int = 0) -> "Tally":
        self.start()
        self.sleep_until(warm_up_s + seconds - 0.5)
        return self.stop(warm_up_s)


class Latencies:
    """The lookups of some seconds. One that was never answered is slower than all others."""

    def __init__(
        self, seconds: Sequence[Figures], without_target: int | None = None, miss: int | None = None
    ) -> None:
        self.sent = self.late = 0
        self.histogram: Counter[int] = Counter()
        for second in seconds:
            for share in second["shares"]:
                if share["target"] != without_target and miss in (None, share["miss"]):
                    self.sent += share["sent"]
                    self.late += share["late"]
                    self.histogram.update(dict(share["latencies_us"]))
        self.answered = self.histogram.total()
        self.late += self.sent - self.answered

    def quantile_ms(self, share: float) -> float:
        wanted = math.ceil(self.sent * share)
        for microseconds in sorted(self.histogram):
            wanted -= self.histogram[microseconds]
            if wanted <= 0:
                return microseconds / 1000
        return math.inf


@dataclass
class Tally:
    seconds: list[Figures]
    warm_up_s: int
    replies_dropped: int

    def count(self, counter: str, seconds: slice = slice(None)) -> int:
        return sum(second["counters"][counter] for second in self.seconds[seconds])

    def figures(self, dead_target: int | None = None) -> Figures:
        timed = slice(self.warm_up_s, None)
        seconds = self.seconds[timed]
        starts = range(max(1, len(seconds) - WINDOW_S + 1))
        windows = [Latencies(seconds[at : at + WINDOW_S]) for at in starts]
        whole, survivors = Latencies(seconds), Latencies(seconds, dead_target)
        held, misses = (Latencies(seconds, dead_target, miss) for miss in (0, 1))
        behind = self.count("behind", timed) + self.replies_dropped
        return {
            "seconds": len(seconds),
            "lookups": whole.sent,
            "answered_per_s": round(whole.answered / len(seconds)),
            "unanswered": whole.sent - whole.answered,
            "on_time": all(window.late <= LATE_SHARE * window.sent for window in windows),
            "worst_window_late_percent": round(
                max(100 * window.late / max(1, window.sent) for window in windows), 2
            ),
            "late_seconds": {
                number: round(100 * each.late / each.sent)
                for number, second in enumerate(seconds, self.warm_up_s)
                if (each := Latencies([second])).late > LATE_SHARE * each.sent
            },
            "worst_window_p99_ms": max(window.quantile_ms(0.99) for window in windows),
            "p50_ms": whole.quantile_ms(0.5),
            "p99_ms": whole.quantile_ms(0.99),
            "p999_ms": whole.quantile_ms(0.999),
            "survivors_p99_ms": survivors.quantile_ms(0.99),
            "survivors_held_ms": [held.quantile_ms(share) for share in (0.5, 0.99, 0.999)],
            "survivors_misses_ms": [misses.quantile_ms(share) for share in (0.5, 0.9, 0.99)],
            "longest_silence_ms": max(second["silence_ms"] for second in seconds),
            "retries": self.count("retries", timed),
            "refusals": self.count("refusals", timed),
            "wrong_answers": self.count("wrong"),
            "older_serials": self.count("older"),
            "stray_replies": self.count("strays"),
            "generator_lapses": behind,
            "generator_kept_up": behind <= BEHIND_SHARE * whole.sent,
        }

    def timeline(self) -> str:
        """A line for each second, for finding out what went wrong when."""
        names = list(self.seconds[0]["counters"])
        rows: list[list[object]] = [["second", "sent", "late", "p50_ms", "p99_ms", *names]]
        for number, second in enumerate(self.seconds):
            each = Latencies([second])
            times = each.quantile_ms(0.5), each.quantile_ms(0.99)
            rows.append([number, each.sent, each.late, *times, *second["counters"].values()])
        return "".join("\t".join(map(str, row)) + "\n" for row in rows)
