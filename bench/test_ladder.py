"""Follows the search for a rate through made-up days."""

import tempfile
import unittest
from pathlib import Path

from harness.day import LATE
from harness.ladder import LATENESS, Ladder
from harness.machine import Failure


class LadderTest(unittest.TestCase):
    def setUp(self) -> None:
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory()), "days")

    def ladder(self, system: str = "nsd") -> Ladder:
        return Ladder(system, 100_000, self.file)

    def climb(self, *late_percents: float, **others: object) -> list[int]:
        rates = []
        for late in late_percents:
            rates.append(self.ladder().next_rate())
            day = {"rate": rates[-1], "passed": late <= 1, "faults": [LATE] * (late > 1)}
            self.ladder().add(day | {LATENESS: late, "generator_kept_up": True} | others)
        return rates

    def test_it_ends_with_three_passes_under_a_failure(self) -> None:
        self.assertEqual(self.climb(0, 3, 0.5, 0.5), [100_000, 121_000, 110_000, 110_000])
        self.assertEqual(self.ladder().due(3), 1)
        self.climb(0.5)
        self.assertEqual(self.ladder().due(3), 0)
        self.assertEqual(self.ladder("knot").due(3), 3)

    def test_a_rung_that_fails_once_is_given_up(self) -> None:
        self.assertEqual(self.climb(0.5, 3, 0.5, 2, 0.5)[2:], [100_000, 100_000, 90_909])
        self.assertEqual(self.ladder().due(3), 2)

    def test_a_skipped_rung_is_tried_on_the_way_back(self) -> None:
        self.assertEqual(self.climb(40, 0.5, 0.5), [100_000, 82_645, 90_909])

    def test_a_failure_with_the_generator_behind_is_repeated(self) -> None:
        self.assertEqual(self.climb(5, 5, 5, generator_kept_up=False), [100_000] * 3)
        with self.assertRaisesRegex(Failure, "falling behind"):
            self.climb(5, generator_kept_up=False)

    def test_a_wrong_answer_ends_the_search(self) -> None:
        with self.assertRaisesRegex(Failure, "a wrong answer"):
            self.climb(5, faults=["a wrong answer"])
