"""The search for the highest rate that passes every time, on rungs that are 10% apart."""

import json
import math
from pathlib import Path

from harness.command import LOWEST_RATE, SEARCH_PRECISION
from harness.day import LATE
from harness.load import Figures
from harness.machine import Failure

# After a day with so few or so many lookups late, a search skips a rung.
EASY_PERCENT = 0.05
SWAMPED_PERCENT = 15
MOST_VOID_DAYS = 3
LATENESS = "worst_window_late_percent"


class Ladder:
    """One system's days. They are kept in a file of JSON lines, so a search can be taken up again.

    A rung that has failed once is never tried again. A failure with the generator behind is void.
    """

    def __init__(self, system: str, start: int, file: Path) -> None:
        self.system, self.start, self.file = system, start, file
        file.touch()
        kept = map(json.loads, file.read_text().splitlines())
        self.days: list[Figures] = [each for each in kept if each["system"] == system]

    def add(self, figures: Figures) -> None:
        self.days.append(figures)
        with self.file.open("a") as out:
            print(json.dumps(figures | {"system": self.system}), file=out)
        if set(figures["faults"]) - {"late", LATE}:
            raise Failure(f"{self.system}: {figures['faults']}")
        if sum(map(_is_void, self.days)) > MOST_VOID_DAYS:
            raise Failure(f"{self.system}: the generator keeps falling behind; raise --threads")
        if self.next_rate() < LOWEST_RATE:
            raise Failure(f"{self.system} passes at no rate")

    def next_rate(self) -> int:
        passed = [each for each in self.days if each["passed"]]
        if not (failed := self._lowest_failure()):
            if not passed:
                return self.start
            best = max(passed, key=lambda each: each["rate"])
            return self._moved(best["rate"], 2 if best[LATENESS] < EASY_PERCENT else 1)
        swamped = failed[LATENESS] > SWAMPED_PERCENT
        has_footing = any(each["rate"] < failed["rate"] for each in passed)
        return self._moved(failed["rate"], -2 if swamped and not has_footing else -1)

    def due(self, passes: int) -> int:
        """The fewest days until a rung has so many passes, and the one above it has failed."""
        if not (failed := self._lowest_failure()):
            return passes
        below = self._moved(failed["rate"], -1)
        return max(0, passes - sum(each["passed"] for each in self.days if each["rate"] == below))

    def by_rate(self) -> list[tuple[int, list[Figures]]]:
        rates = sorted({each["rate"] for each in self.days})
        return [(rate, [each for each in self.days if each["rate"] == rate]) for rate in rates]

    def _lowest_failure(self) -> Figures | None:
        failed = (each for each in self.days if not each["passed"] and not _is_void(each))
        return min(failed, key=lambda each: each["rate"], default=None)

    def _moved(self, rate: int, rungs: int) -> int:
        rung = round(math.log(rate / self.start, SEARCH_PRECISION)) + rungs
        return round(self.start * SEARCH_PRECISION**rung)


def _is_void(figures: Figures) -> bool:
    return not figures["passed"] and not figures["generator_kept_up"]
