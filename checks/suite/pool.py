"""Runs jobs side by side, the longest first: each on cores of its own, or in the others' pauses."""

import os
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    cores: int = 2
    expected_s: float = 0
    after: list["Job"] = field(default_factory=list)

    # No real clock can fail it, so it takes only the cycles that other jobs leave, on any core.
    patient: bool = False

    # None until it has ended. A job fails without running if one that it needs has failed.
    passed: bool | None = None
    took_s: float = 0


class Pool:
    def __init__(self, logs: Path) -> None:
        self.logs = logs
        cores = sorted(os.sched_getaffinity(0))
        # Each kind of job holds places of its own kind. For the patient, they only bound the count.
        self.free = {False: cores, True: list(range(max(1, len(cores) // 2)))}
        self.size = {kind: len(places) for kind, places in self.free.items()}
        self.yielding = True
        self.running: dict[int, tuple[Job, subprocess.Popen[bytes], list[int], float]] = {}

    def log(self, job: Job) -> Path:
        return self.logs / f"{job.name}.log"

    def run(self, jobs: list[Job]) -> None:
        by_time = sorted(jobs, key=lambda job: -job.expected_s)
        queues = [[job for job in by_time if job.patient == kind] for kind in (False, True)]
        try:
            while any(queues) or self.running:
                if self.yielding and all(job.patient or job.passed is not None for job in jobs):
                    self._stop_yielding()
                for waiting in queues:
                    self._start_from(waiting)
                if self.running:
                    self._await_one()
        finally:
            for _, process, _, _ in self.running.values():
                process.terminate()

    def _start_from(self, waiting: list[Job]) -> None:
        for job in [job for job in waiting if all(n.passed is not None for n in job.after)]:
            if not all(needed.passed for needed in job.after):
                job.passed = False
            elif min(job.cores, self.size[job.patient]) <= len(self.free[job.patient]):
                self._start(job)
            else:
                break  # Narrower jobs would otherwise keep a wide one waiting to the end.
            waiting.remove(job)

    def _start(self, job: Job) -> None:
        free = self.free[job.patient]
        places, free[:] = free[: job.cores], free[job.cores :]
        yields = job.patient and self.yielding
        command = ["chrt", "--idle", "0", *job.command] if yields else job.command
        if not job.patient:
            command = ["taskset", "-c", ",".join(map(str, places)), *command]
        with self.log(job).open("wb") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=yields
            )
        self.running[process.pid] = job, process, places, time.monotonic()
        if yields:
            _nice_session(process.pid, 19)

    def _stop_yielding(self) -> None:
        """Other work on the machine could otherwise starve them. Not every user may do this."""
        self.yielding = False
        for pid in self.running:
            _nice_session(pid, 0)
            for thread in os.listdir(f"/proc/{pid}/task"):
                with suppress(OSError):
                    os.sched_setscheduler(int(thread), os.SCHED_OTHER, os.sched_param(0))

    def _await_one(self) -> None:
        ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
        assert ended
        job, process, places, began = self.running.pop(ended.si_pid)
        job.passed, job.took_s = process.wait() == 0, time.monotonic() - began
        self.free[job.patient] = sorted(self.free[job.patient] + places)
        print(
            f"{job.took_s:5.0f} s  {'passed' if job.passed else 'FAILED'}  {job.name}", flush=True
        )


def _nice_session(pid: int, nice: int) -> None:
    """Linux may share the cores among sessions first, and each process of a lab is one."""
    while True:
        try:
            Path(f"/proc/{pid}/autogroup").write_text(str(nice))
        except BlockingIOError:  # Only root may write it more than ten times a second.
            time.sleep(0.1)
            continue
        except OSError:
            pass
        return
