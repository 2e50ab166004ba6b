"""Broken promises, counted by rule, with the first few cases of each."""

from collections import Counter, defaultdict

EXAMPLES = 3


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)

    def add(self, rule: str, *evidence: object) -> None:
        self.counts[rule] += 1
        if len(self.examples[rule]) < EXAMPLES:
            self.examples[rule].append(" ".join(map(str, evidence))[:600])

    def merge(self, other: "Findings") -> None:
        self.counts.update(other.counts)
        for rule, examples in other.examples.items():
            self.examples[rule] = (self.examples[rule] + examples)[:EXAMPLES]
