"""The zones and the lab that a check runs on. Everything here follows from a few settings."""

import json
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from checker.samples import generic

TTL = 300
STALE_TTL = 30
STALE_AFTER_S = 8

# Serials wrap through zero soon after the start. A *step* counts transactions from there.
FIRST_SERIAL = 2**32 - 200

# Updates and most lookups go to this many names of a zone, so that they meet often.
HOT_NAMES = 600

# In a wide run, so many subtrees of a zone have a wildcard or a delegation that comes and goes.
SHAPES = 30

ORIGINS = dict.fromkeys(["earth.", "archive.", "bulk.", "odd."], "earth") | {"tharsis.": "tharsis"}
ISLANDS = ("earth", "hellas", "tharsis")
ON_DEMAND = "archive."
BULK = "bulk."
CHANGING = ("archive.", "earth.", "tharsis.")

# This zone has the unusual input, and is fetched on demand too. Its child never changes.
ODD = "odd."
CHILD = f"child.{ODD}"
HOT_WILDCARD = f"*.hot.{ODD}"
UNUSUAL = ("types", "unsound", "sizes", "wildcard")

SCENARIO = f"""\
relays = ["orbiter"]

[islands.earth]
nodes = 3
suffixes = ["earth.", "archive.", "bulk.", "odd."]
zones = ["earth.zone", "archive.zone", "bulk.zone", "odd.zone", "child.odd.zone"]
replicate = ["tharsis."]
stale_after_s = {STALE_AFTER_S}

[islands.tharsis]
nodes = 3
suffixes = ["tharsis."]
zones = ["tharsis.zone"]
replicate = ["earth.", "bulk."]
stale_after_s = {STALE_AFTER_S}

[islands.hellas]
nodes = 1
replicate = ["earth.", "bulk.", "archive.", "odd.", "child.odd.", "tharsis."]
stale_after_s = {STALE_AFTER_S}
"""

CONTACT = """
[[contacts]]
from = "{}"
to = "{}"
both_ways = true
start_s = 0
end_s = 86400
bits_per_s = 10_000_000
delay_s = {}
loss = 0.01
duplicate = 0.01
reorder = 0.01
"""


def step_of(serial: int) -> int:
    return (serial - FIRST_SERIAL) % 2**32


def serial_of(step: int) -> int:
    return (FIRST_SERIAL + step) % 2**32


def zone_of(name: str) -> str:
    return name[name.rfind(".", 0, -1) + 1 :]


def held_whole(island: str, zone: str) -> bool:
    return zone not in (ON_DEMAND, ODD) or island != "tharsis"


def address(name: str, first_byte: int, number: int) -> str:
    low = f"{number >> 16 & 255}.{number >> 8 & 255}.{number & 255}"
    return f"{name} {TTL} IN A {first_byte}.{low}"


def blobs(name: str, kind: str, records: int, size: int, version: int = 0) -> list[str]:
    """Records of a size, which are also sound as DS of a private algorithm and digest."""
    heads = [(2 * each + version).to_bytes(2) + b"\xfd\xfd" for each in range(records)]
    return [f"{name} {TTL} IN {kind} {generic(head.ljust(size, b'-'))}" for head in heads]


def shape(zone: str, number: int, version: int) -> list[str]:
    if version % 3 == 0:
        return []
    if number % 2:
        return [f"s{number}.{zone} {TTL} IN NS h{version % 3}.{zone}"]
    return [address(f"*.s{number}.{zone}", 20, version)]


def mark(zone: str, transaction: str) -> str:
    """The record by which a transaction is known in a zone's history."""
    return f'log.{zone} {TTL} IN TXT "{transaction}"'


@dataclass(frozen=True)
class Workload:
    seed: int
    names: int
    huge_edits: int
    wide: bool = False
    unusual: Sequence[str] = UNUSUAL

    def size(self, zone: str) -> int:
        return max(HOT_NAMES, self.huge_edits // 2) if zone == BULK else self.names

    def records_of(self, zone: str, number: int) -> list[str]:
        """What host `number` starts with. A tenth of the hosts are absent."""
        name = f"h{number}.{zone}"
        if zone == BULK:
            return [address(name, 10, number)]
        if number % 10 == 9:
            return []
        text = [f'{name} {TTL} IN TXT "host {number}"'] * (number % 3 == 0)
        return [address(name, 10, number), address(name, 11, number), *text]

    def records(self, zone: str) -> Iterator[str]:
        """The zone at step 0, without its SOA."""
        yield f"{zone} {TTL} IN NS h0.{zone}"
        if zone == ODD:
            yield from (address(f"h0.{ODD}", 10, 0), address(HOT_WILDCARD, 10, 0))
            yield f"{CHILD} {TTL} IN NS h0.{ODD}"
            yield from blobs(CHILD, "DS", 8, 60_000) + blobs(f"a.{ODD}", "TYPE731", 2, 60_000)
            return
        for number in range(self.size(zone)):
            yield from self.records_of(zone, number)
        for number in range(HOT_NAMES):
            yield f"c{number}.{zone} {TTL} IN CNAME h{number}.{zone}"
            if zone == "tharsis.":
                yield f"x{number}.{zone} {TTL} IN CNAME h{number}.earth."
        for number in range(SHAPES * self.wide):
            yield address(f"in.s{number}.{zone}", 10, number)
            yield from shape(zone, number, 1)

    def write(self, folder: Path, spares: bool) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        child = [f"{CHILD} {TTL} IN NS h0.{ODD}", *blobs(CHILD, "TYPE731", 8, 60_000)]
        for zone in (*ORIGINS, CHILD):
            records = child if zone == CHILD else self.records(zone)
            with (folder / f"{zone}zone").open("w") as file:
                timers = f"{FIRST_SERIAL} 3600 600 2419200 {TTL}"
                file.write(f"$ORIGIN {zone}\n{zone} {TTL} IN SOA h0.{zone} admin.{zone} {timers}\n")
                file.writelines(f"{record}\n" for record in records)
        contacts = "".join(
            CONTACT.format(island, "orbiter", 0.5 if island == "earth" else 0.01)
            for island in ISLANDS
        )
        scenario = SCENARIO.replace("nodes = 3\n", "nodes = 3\n" + "spares = 2\n" * spares)
        (folder / "scenario.toml").write_text(scenario + contacts)
        (folder / "workload.json").write_text(json.dumps(asdict(self)))

    @staticmethod
    def read(folder: Path) -> "Workload":
        return Workload(**json.loads((folder / "workload.json").read_text()))
