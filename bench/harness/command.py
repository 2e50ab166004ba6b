"""What the commands share: options, a folder for each run, the search for a rate, and output."""

import json
import math
import os
import shutil
import signal
import sys
import tempfile
from argparse import ArgumentParser, Namespace, RawDescriptionHelpFormatter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import Any

from harness.load import Figures
from harness.machine import BENCH, CACHE, Failure, note, parse_cpus

SEARCH_PRECISION = 1.1
LOWEST_RATE = 1000


def parser(description: str | None) -> ArgumentParser:
    made = ArgumentParser(description=description, formatter_class=RawDescriptionHelpFormatter)
    add = made.add_argument
    add("--scale", type=float, default=1.0, help="1 is 2 million names and 3 million edits")
    add("--seed", type=int, default=1, help="of the workload and the load")
    add("--data", type=Path, help="a folder that holds the workload of this scale and seed")
    add("--rate", type=int, default=20_000, help="lookups a second (default 20000)")
    add("--uniform", action="store_true", help="ask for all names equally often, not by Zipf")
    add("--edns", action="store_true", help="send EDNS")
    add("--no-retry", action="store_true", help="ask one node once, as a stock resolver does")
    add("--threads", type=int, help="of the load (default: one for each 50,000 a second)")
    everywhere = sorted(os.sched_getaffinity(0))
    add("--cpus", type=parse_cpus, default=everywhere, help="processors to use, such as 8-31")
    return made


def add_lab_options(made: ArgumentParser) -> None:
    add = made.add_argument
    add("--checkout", type=Path, default=BENCH.parent, help="whose bin/interisland to run")
    add("--cores", type=int, default=2, help="for each node (default 2)")
    add("--workers", type=int, help="for each of our nodes (default: the product's own)")
    add("--link-rate", type=float, default=2e6, help="bits a second (default 2e6); 0: unthrottled")
    add("--loss", type=float, default=0.0, help="the share of datagrams lost on each link")
    add("--burst", type=int, default=1, help="how many are lost in a row")
    add("--link-seed", type=int, default=1, help="of the losses")
    add("--kill", choices=("leader", "follower", "none"), default="leader")
    add("--load-only", action="store_true", help="stop after the load: read no inbox")
    # Off unless asked for, since it takes most of a core. See journal/where-the-time-goes.md.
    add("--phases", action="store_true", help="show where a whole day's time goes")
    add("--keep", action="store_true", help="keep each run's folder, with its logs and data")


@contextmanager
def folder(options: Namespace) -> Iterator[Path]:
    """A folder for one run. It stays if the run breaks off."""
    CACHE.mkdir(parents=True, exist_ok=True)
    home = Path(tempfile.mkdtemp(prefix="run-", dir=CACHE)).resolve()
    try:
        yield home
        if not options.keep:
            shutil.rmtree(home)
    finally:
        if home.exists():
            note(f"logs and data are in {home}")


def highest_passing(start: int, trial: Callable[[int], Figures], step: float = 2) -> Figures:
    """Moves the rate by the step, then bisects to within 10%. Gives the best passing trial.

    Only lateness lowers the rate: any other fault ends the search as a failure.
    """
    best: Figures | None = None
    rate, failed, trials = start, math.inf, []
    while True:
        result = trial(rate)
        trials.append({key: result[key] for key in ("rate", "passed", "generator_kept_up")})
        note(f"{rate:,}/s: worst p99 {result['worst_window_p99_ms']} ms {result['faults']}")
        if not result["generator_kept_up"]:
            note(f"the generator sent {result['generator_lapses']:,} lookups late")
        if result["passed"]:
            best = result
        elif result["on_time"] or len(result["faults"]) > 1 or rate <= LOWEST_RATE:
            return result | {"trials": trials}
        else:
            failed = rate
        if best and failed <= best["rate"] * SEARCH_PRECISION:
            return best | {"trials": trials}
        if best:
            rate = math.floor(min(step * rate, math.sqrt(best["rate"] * failed)))
        else:
            rate = math.ceil(rate / step)


def cell(values: list[float]) -> str:
    """The median and the range, for a table."""

    def text(value: float) -> str:
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

    if len(values) < 2:
        return text(values[0]) if values else "-"
    return f"{text(median(values))} ({text(min(values))}-{text(max(values))})"


def _finite(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _finite(each) for key, each in value.items()}
    if isinstance(value, list):
        return [_finite(each) for each in value]
    return None if value == math.inf else value


def print_json(figures: Figures) -> None:
    """A latency that is infinite, because too many were never answered, becomes null."""
    print(json.dumps(_finite(figures)), flush=True)


def report(figures: Figures) -> None:
    """A line for each figure, then all of them as one line of JSON."""
    for key, value in figures.items():
        parts = value.items() if isinstance(value, dict) else [("", value)]
        for part, each in parts:
            print(f"{f'{key} {part}':32}{'never' if each == math.inf else json.dumps(each)}")
    print_json(figures)


def main(run: Callable[[], bool]) -> None:
    """Exits with 0 for a pass, 1 for a failed check, and 2 for a run that broke off."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(0 if run() else 1)
    except (Failure, KeyboardInterrupt) as failure:
        note(f"broke off: {str(failure) or 'interrupted'}")
        sys.exit(2)
