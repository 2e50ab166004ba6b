"""The workload's files. Each is made once, and kept in the cache."""

import hashlib
import random
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from pathlib import Path

from harness.conjunction import EDITS
from harness.machine import BENCH, CACHE, Failure, note

ON_DEMAND_ZONE = "archive."
ON_DEMAND_NAMES = 200_000
NEW_NAMES = 3_000_000
HOSTS = 30_000
UNIFORM_LOOKUPS = 4_000_000
ABSENT_SHARE = 0.1


def records(zone_file: Path) -> Iterator[str]:
    with zone_file.open() as lines:
        yield from (line.rstrip("\n") for line in lines if not line.startswith("$"))


def soa(zone_file: Path) -> str:
    return next(records(zone_file))


class Workload:
    """What conjunction.py writes, and the files that are derived from it."""

    def __init__(self, scale: float, seed: int, data: Path | None = None) -> None:
        self.scale, self.seed = scale, seed
        self.folder = data.resolve() if data else self._generate()
        self.earth, self.tharsis = self.folder / "earth.zone", self.folder / "tharsis.zone"
        self.edits, self.final = self.folder / "edits.jsonl", self.folder / "earth.final.zone"
        if not self.final.exists():
            raise Failure(f"{self.folder} holds no workload: {self.final.name} is missing")
        self.first_serial = int(soa(self.earth).split()[6])
        self.last_serial = int(soa(self.final).split()[6])
        self.edit_count = round(EDITS * scale)
        self.hosts = max(100, round(HOSTS * scale))

    def _generate(self) -> Path:
        folder = CACHE / f"scale-{self.scale:g}-seed-{self.seed}"
        if not folder.exists():
            note(f"writing the workload to {folder}")
            draft = folder.with_name(f"{folder.name}.draft")
            program = [sys.executable, str(BENCH / "harness" / "conjunction.py"), str(draft)]
            subprocess.run([*program, f"--scale={self.scale}", f"--seed={self.seed}"], check=True)
            draft.rename(folder)
        return folder

    def derived(self, name: str, parts: Callable[[], Iterable[bytes]]) -> Path:
        key = f"{self.folder} {self.final.stat().st_mtime_ns} {self.scale:g} {self.seed}"
        path = CACHE / f"derived-{hashlib.sha256(key.encode()).hexdigest()[:12]}" / name
        if not path.exists():
            note(f"writing {path}")
            path.parent.mkdir(parents=True, exist_ok=True)
            draft = path.with_name(f"{name}.{random.getrandbits(32):x}")
            with draft.open("wb") as out:
                out.writelines(parts())
            draft.rename(path)
        return path

    def derived_text(self, name: str, lines: Callable[[], Iterable[str]]) -> Path:
        return self.derived(name, lambda: (f"{line}\n".encode() for line in lines()))

    @cached_property
    def on_demand_records(self) -> dict[str, list[str]]:
        """The records of each name that a miss may ask for; none for an absent name."""
        rng, found = random.Random(f"{self.seed}/on demand"), {}
        for number in range(max(1000, round(ON_DEMAND_NAMES * self.scale))):
            name = f"item-{number}.shelf-{rng.randrange(500)}.{ON_DEMAND_ZONE}"
            address = ".".join(map(str, rng.randbytes(3)))
            found[name] = [] if rng.random() < ABSENT_SHARE else [f"{name} 3600 IN A 10.{address}"]
        return found

    def on_demand(self) -> Path:
        def lines() -> Iterator[str]:
            zone = ON_DEMAND_ZONE
            yield f"$ORIGIN {zone}"
            yield f"{zone} 3600 IN SOA ns1.earth. admin.earth. 1 3600 600 2419200 300"
            yield f"{zone} 3600 IN NS ns1.earth."
            for held in self.on_demand_records.values():
                yield from held

        return self.derived_text("archive.zone", lines)

    def zones(self) -> list[Path]:
        return [self.earth, self.tharsis, self.on_demand()]

    def misses(self) -> Path:
        return self.derived_text("misses.txt", lambda: (f"{n} A" for n in self.on_demand_records))

    def new_names(self, count: int = NEW_NAMES) -> Path:
        """So many absent names of the zone on demand that few are missed twice."""
        return self.derived_text(
            f"new-names-{count}.txt",
            lambda: (f"n{hash((n, 1)):x}.{ON_DEMAND_ZONE} A" for n in range(count)),
        )

    def lookups(self, uniform: bool) -> Path:
        zipf = self.folder / "queries.txt"

        def lines() -> Iterator[str]:
            rng = random.Random(f"{self.seed}/uniform")
            owners = (r.partition(" ")[0] for z in (self.earth, self.tharsis) for r in records(z))
            names = list(dict.fromkeys(owners))
            types = [line.split()[1] for line in zipf.read_text().splitlines()]
            for number in range(max(1000, round(UNIFORM_LOOKUPS * self.scale))):
                prefix = f"absent-{number}." if rng.random() < ABSENT_SHARE else ""
                yield f"{prefix}{rng.choice(names)} {rng.choice(types)}"

        return self.derived_text("uniform.txt", lines) if uniform else zipf
