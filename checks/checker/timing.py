"""What each fault cost the nodes that it did not strike, and the latency of local names."""

import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from checker.answers import TICKS_PER_S, Seen
from checker.findings import Findings
from checker.record import Record, island_of

SILENCE_MS = 50
RESUME_MS = 1000
SWITCH_MS = 5000
WINDOW_S = 10
LATE_SHARE = 0.01
WARM_UP_S = 10

# A struck node counts as harmed until this long after it answers again.
AFTERMATH_S = 1


@dataclass
class Fault:
    """Times are seconds from the run's start. The figures are those of the island's other nodes."""

    start: float
    end: float
    kind: str
    targets: list[str]
    recovered: float = 0
    leader: bool = False
    silence_ms: int | None = None
    updates_ms: int | None = None
    tickets_ms: int | None = None
    # Of a switch to this version, which every node of the island takes part in.
    switch_ms: int | None = None


def read_faults(path: Path, record: Record) -> list[Fault]:
    """Each line is `START END KIND NODE,NODE`, with Unix times."""
    zero = record.start["unix"]
    rows = [line.split() for line in path.read_text().splitlines() if line.strip()]
    return [Fault(float(a) - zero, float(b) - zero, kind, on.split(",")) for a, b, kind, on in rows]


class Timing:
    def __init__(self, record: Record, seen: Seen, faults: list[Fault]) -> None:
        self.seen, self.faults, self.nodes = seen, faults, record.members
        zero = record.start["at"]
        self.length = record.events["stop"][0]["at"] - zero
        self.asked, self.answered = (
            {node: f"{bits[node]:b}"[::-1] for node in self.nodes}
            for bits in (seen.asked_ms, seen.answered_ms)
        )
        self.saved, self.ticketed, self.led = (defaultdict(list) for _ in range(3))
        for update in record.events["update"]:
            if update["outcome"] == "saved" and update["way"] in ("http", "dns"):
                self.saved[update["node"]].append(update["got"] - zero)
        for call in record.events["lookup"]:
            if call["code"] == 202 and f"-{call['node']}." in call["name"]:
                self.ticketed[call["node"]].append(call["got"] - zero)
        for call in record.events["status"]:
            if call["reply"].get("role") == "leader":
                self.led[island_of(call["node"])].append((call["got"] - zero, call["node"]))
        for times in (*self.saved.values(), *self.ticketed.values(), *self.led.values()):
            times.sort()
        for fault in faults:
            back = [self._next_answer(node, fault.end) for node in self._struck(fault)]
            fault.recovered = max(back, default=fault.end)
        for fault in faults:
            self._measure(fault)

    def _struck(self, fault: Fault) -> list[str]:
        return [node for node in fault.targets if node in self.nodes]

    def _next_answer(self, node: str, after: float) -> float:
        found = self.answered[node].find("1", int(after * 1000))
        return found / 1000 if found >= 0 else self.length

    def _measure(self, fault: Fault) -> None:
        if fault.kind == "switch":
            span = fault.start, fault.recovered
            fault.switch_ms = max(self._silence_ms(node, *span) for node in fault.targets)
        if len(struck := self._struck(fault)) != 1:
            return
        island = island_of(struck[0])
        others = [n for n in self.nodes if island_of(n) == island and n != struck[0]]
        if not others:
            return
        before = bisect_left(self.led[island], (fault.start, ""))
        fault.leader = before > 0 and self.led[island][before - 1][1] == struck[0]
        end = min(self.length, fault.recovered + AFTERMATH_S)
        for other in self.faults:
            if other is not fault and island in map(island_of, self._struck(other)):
                if other.start <= fault.start < other.recovered:
                    return
                if other.start > fault.start:
                    end = min(end, other.start)
        fault.silence_ms = max(self._silence_ms(node, fault.start, end) for node in others)
        fault.updates_ms = max(_gap_ms(self.saved[node], fault.start, end) for node in others)
        if island == "tharsis":
            gaps = [_gap_ms(self.ticketed[node], fault.start, end) for node in others]
            fault.tickets_ms = max(gaps)

    def _silence_ms(self, node: str, start: float, end: float) -> int:
        """The longest wait from any query to the node's next answer. A refusal is no answer."""
        first, last, longest = int(start * 1000), int(end * 1000), 0
        for quiet in re.compile("0+").finditer(self.answered[node], first, last):
            if (asked := self.asked[node].find("1", *quiet.span())) >= 0:
                longest = max(longest, quiet.end() - asked)
        return longest

    def worst_late_share(self) -> tuple[float, str]:
        """Of local lookups in any window, sent to a sound node of an island with a majority."""
        harmed: dict[int, set[str]] = defaultdict(set)
        for fault in self.faults:
            end = fault.recovered + AFTERMATH_S
            for tick in range(int(fault.start * TICKS_PER_S) - 1, int(end * TICKS_PER_S) + 1):
                harmed[tick].update(self._struck(fault))
        sent, late = Counter(), Counter()
        for (node, tick), count in self.seen.local.items():
            island = island_of(node)
            sound = node in self.nodes and node not in harmed[tick]
            if sound and sum(island_of(n) == island for n in harmed[tick]) < 2:
                sent[island, tick // TICKS_PER_S] += count
                late[island, tick // TICKS_PER_S] += count - self.seen.local_in_time[node, tick]
        worst = 0.0, "no window"
        for island, second in sent:
            window = [(island, second + offset) for offset in range(WINDOW_S)]
            if WARM_UP_S <= second <= self.length - WINDOW_S:
                share = sum(late[key] for key in window) / sum(sent[key] for key in window)
                worst = max(worst, (share, f"{island} from {second} s"))
        return worst

    def misses(self) -> Findings:
        findings = Findings()
        for fault in self.faults:
            if (fault.silence_ms or 0) > SILENCE_MS:
                findings.add(f"the other nodes were silent for over {SILENCE_MS} ms", fault)
            if max(fault.updates_ms or 0, fault.tickets_ms or 0) > RESUME_MS:
                findings.add(f"updates or tickets stopped for over {RESUME_MS} ms", fault)
            if (fault.switch_ms or 0) > SWITCH_MS:
                findings.add(f"a switch refused lookups for over {SWITCH_MS} ms", fault)
        if (worst := self.worst_late_share())[0] > LATE_SHARE:
            findings.add("P5 over 1% of a window's local lookups were late", *worst)
        return findings


def _gap_ms(times: list[float], start: float, end: float) -> int:
    inside = times[bisect_left(times, start) : bisect_right(times, end)]
    return round(1000 * max(later - earlier for earlier, later in pairwise([start, *inside, end])))
