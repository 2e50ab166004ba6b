"""Runs jobs side by side, each on cores of its own, with the longest first."""

import os
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    cores: int = 2
    expected_s: float = 0
    after: list["Job"] = field(default_factory=list)

    # None until it has ended. A job fails without running if one that it needs has failed.
    passed: bool | None = None
    took_s: float = 0


class Pool:
    def __init__(self, logs: Path) -> None:
        self.logs = logs
        self.free = sorted(os.sched_getaffinity(0))
        self.size = len(self.free)
        self.running: dict[int, tuple[Job, subprocess.Popen[bytes], list[int], float]] = {}

    def log(self, job: Job) -> Path:
        return self.logs / f"{job.name}.log"

    def run(self, jobs: list[Job]) -> None:
        waiting = sorted(jobs, key=lambda job: -job.expected_s)
        try:
            while waiting or self.running:
                for job in [job for job in waiting if all(n.passed is not None for n in job.after)]:
                    if not all(needed.passed for needed in job.after):
                        job.passed = False
                    elif min(job.cores, self.size) <= len(self.free):
                        self._start(job)
                    else:
                        break  # Narrower jobs would otherwise keep a wide one waiting to the end.
                    waiting.remove(job)
                if self.running:
                    self._await_one()
        finally:
            for _, process, _, _ in self.running.values():
                process.terminate()

    def _start(self, job: Job) -> None:
        cores, self.free = self.free[: job.cores], self.free[job.cores :]
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *job.command]
        with self.log(job).open("wb") as log:
            process = subprocess.Popen(pinned, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.running[process.pid] = job, process, cores, time.monotonic()

    def _await_one(self) -> None:
        ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
        assert ended
        job, process, cores, began = self.running.pop(ended.si_pid)
        job.passed, job.took_s = process.wait() == 0, time.monotonic() - began
        self.free = sorted(self.free + cores)
        print(
            f"{job.took_s:5.0f} s  {'passed' if job.passed else 'FAILED'}  {job.name}", flush=True
        )
