"""What each zone holds at each step, worked out from the transactions that the writers sent.

The product supplies only their order: by the serials in its acknowledgements, and by the marks in
its histories. All of those must agree.
"""

from bisect import bisect_right
from collections import Counter, defaultdict

from checker.findings import Findings
from checker.record import Event, Record
from checker.transfers import digest
from checker.workload import ORIGINS, Workload, step_of


def _owner(record: str) -> str:
    return record.partition(" ")[0]


class Zone:
    def __init__(self, workload: Workload, apex: str) -> None:
        self.first: dict[str, tuple[str, ...]] = {}
        for record in workload.records(apex):
            self.first[_owner(record)] = (*self.first.get(_owner(record), ()), record)
        self.versions: dict[str, tuple[list[int], list[tuple[str, ...]]]] = {}
        # Each of these has an item for each step.
        self.transactions: list[Event] = [{}]
        self.changes = [[0, 0]]
        self.digests = [digest(workload.records(apex))]

    @property
    def last_step(self) -> int:
        return len(self.transactions) - 1

    def at(self, name: str, step: int) -> tuple[str, ...]:
        if name in self.versions:
            steps, states = self.versions[name]
            if index := bisect_right(steps, step):
                return states[index - 1]
        return self.first.get(name, ())

    def resolve(self, name: str, step: int) -> tuple[tuple[str, ...], bool]:
        """The records that answer for a name, and whether they are a delegation above it."""
        if name.count(".") < 3:
            return self.at(name, step), False
        parent = name.partition(".")[2]
        if cut := tuple(record for record in self.at(parent, step) if " IN NS " in record):
            return cut, True
        wild = tuple(record.replace(f"*.{parent}", name) for record in self.at(f"*.{parent}", step))
        return self.at(name, step) or wild, False

    def apply(self, transaction: Event) -> None:
        edits: dict[str, tuple[list[str], list[str]]] = defaultdict(lambda: ([], []))
        for side, key in enumerate(("delete", "add")):
            for record in transaction[key]:
                edits[_owner(record)][side].append(record)
        gone = come = 0
        for name, (deletes, adds) in edits.items():
            old = set(self.at(name, self.last_step))
            new = old.difference(deletes).union(adds)
            gone, come = gone + digest(old - new), come + digest(new - old)
            steps, states = self.versions.setdefault(name, ([], []))
            steps.append(self.last_step + 1)
            states.append(tuple(new))
        self.transactions.append(transaction)
        self.changes.append([gone, come])
        self.digests.append(self.digests[-1] - gone + come)


def build(record: Record, findings: Findings) -> dict[str, Zone]:
    sent = {update["name"]: update for update in record.events["update"]}
    order: dict[str, dict[int, str]] = {apex: {} for apex in ORIGINS}

    def place(apex: str, serial: int, name: str) -> None:
        if order[apex].setdefault(step_of(serial), name) != name:
            other = order[apex][step_of(serial)]
            findings.add("P3 two transactions have one serial", apex, serial, name, other)

    for changes in record.events["changes"]:
        for step in changes["steps"]:
            if len(step["names"]) == 1 and step["names"][0] in sent:
                place(changes["zone"], step["to"], step["names"][0])
            else:
                findings.add("P4 a step is not one transaction", changes["node"], step)
    for name, update in sent.items():
        if "serial" in update:
            place(update["zone"], update["serial"], name)

    zones = {apex: Zone(record.workload, apex) for apex in ORIGINS}
    for apex, zone in zones.items():
        while name := order[apex].get(zone.last_step + 1):
            zone.apply(sent[name])
    times = Counter(each["name"] for zone in zones.values() for each in zone.transactions[1:])
    for name, update in sent.items():
        facts = name, update["node"], update["sent"], update.get("reply")
        if times[name] > 1:
            findings.add("P3 an update was applied twice", *facts)
        if update["outcome"] == "saved" and not times[name]:
            findings.add("P3 an acknowledged update is lost", *facts)
        if update["outcome"] == "refused" and times[name]:
            findings.add("P3 a refused update was applied", *facts)
        if update["outcome"] == "rejected":
            findings.add("P3 a good update was rejected", *facts)
    return zones
