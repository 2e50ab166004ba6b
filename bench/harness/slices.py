"""A workload of many times the customer's size, joined from slices that are written side by side.

One process would need half an hour for ten times the size. Each slice is a workload of
conjunction.py under names of its own, so popularity is that many Zipf curves side by side.
"""

import gc
import math
import shutil
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import chain, islice, zip_longest
from pathlib import Path

from harness import conjunction
from harness.machine import CACHE, note

HEAD_LINES = 4  # $ORIGIN, SOA, NS and its address


def _lines(file: Path, skipped: int = 0) -> Iterator[bytes]:
    with file.open("rb") as lines:
        yield from islice(lines, skipped, None)


def _write(file: Path, lines: Iterable[bytes]) -> None:
    with file.open("wb") as out:
        out.writelines(lines)


def _write_slice(folder: Path, number: int, scale: float, seed: int) -> None:
    gc.disable()
    conjunction.write(folder, scale, f"{seed}/{number}", mark=str(number))


def _join(folder: Path, slices: list[Path]) -> None:
    for name in "queries.txt", "edits.jsonl":
        in_turn = zip_longest(*(_lines(each / name) for each in slices))
        _write(folder / name, filter(None, chain.from_iterable(in_turn)))
    serials = sum(1 for _ in _lines(folder / "edits.jsonl"))
    for name, later in ("earth.zone", 0), ("tharsis.zone", 0), ("earth.final.zone", serials):
        origin, soa, *rest = islice(_lines(slices[0] / name), HEAD_LINES)
        words = soa.split(b" ")
        words[6] = b"%d" % (conjunction.FIRST_SERIAL + later)
        bodies = (_lines(each / name, HEAD_LINES) for each in slices)
        _write(folder / name, chain([origin, b" ".join(words), *rest], *bodies))


def joined(scale: float, seed: int) -> Path:
    """The workload's folder. It is made once, and kept in the cache."""
    folder = CACHE / f"slices-{scale:g}-seed-{seed}"
    if not folder.exists():
        note(f"writing the workload to {folder}")
        draft, count = folder.with_name(f"{folder.name}.draft"), math.ceil(scale)
        slices = [draft / str(number) for number in range(count)]
        with ProcessPoolExecutor() as pool:
            jobs = [
                pool.submit(_write_slice, each, number, scale / count, seed)
                for number, each in enumerate(slices)
            ]
        for job in jobs:
            job.result()
        _join(draft, slices)
        for each in slices:
            shutil.rmtree(each)
        draft.rename(folder)
    return folder
