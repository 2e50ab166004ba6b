"""Zone histories shaped like real ones. Each counts the random bits that its backlog takes."""

import base64
import json
import math
import random
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
Edit = tuple[str, list[str], list[str]]
SYLLABLES = [c + v for c in "bcdfghklmnprstvz" for v in "aeiou"]


class History:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.zones: dict[str, list[str]] = {}
        self.bits = 0.0

    def pick(self, choices: Sequence[T]) -> T:
        self.bits += math.log2(len(choices))
        return self.random.choice(choices)

    def noise(self, count: int) -> bytes:
        self.bits += 8 * count
        return self.random.randbytes(count)

    def word(self) -> str:
        return "".join(self.pick(SYLLABLES) for _ in range(self.pick(range(2, 6))))

    def address(self) -> str:
        return "198.18." + ".".join(map(str, self.noise(2)))

    def zone(self, apex: str, records: list[str]) -> None:
        """What is drawn up to here is no part of the backlog."""
        self.zones[apex] = [soa(apex, 1), f"{apex} 3600 IN NS ns.example.", *records]
        self.bits = 0


def soa(apex: str, serial: int) -> str:
    return f"{apex} 3600 IN SOA ns.example. root.example. {serial} 7200 900 604800 300"


def resigning(history: History) -> Iterator[Edit]:
    """1,500 delegations, whose RSA signatures are all made anew each day."""
    apex = "signed.earth."
    names = sorted({f"{history.word()}.{apex}" for _ in range(1500)})

    def signatures(day: int) -> list[str]:
        start, end = (
            time.strftime("%Y%m%d%H%M%S", time.gmtime(1.8e9 + at * 86400)) for at in (day, day + 13)
        )
        return [
            f"{name} 3600 IN RRSIG {covered} 8 {name.count('.')} 3600 {end} {start} 4711 {apex} "
            + base64.b64encode(history.noise(256)).decode()
            for name, covered in [(apex, "SOA"), *((name, "DS") for name in names)]
        ]

    old = signatures(0)
    cuts = [f"{name} 3600 IN NS ns.{history.word()}.example." for name in names]
    keys = [f"{name} 3600 IN DS 1 8 2 {history.noise(32).hex()}" for name in names]
    history.zone(apex, cuts + keys + old)
    for day in range(1, 15):
        new = signatures(day)
        yield apex, old, [soa(apex, day + 1), *new]
        old = new


def keys(history: History) -> Iterator[Edit]:
    """Mail keys in base64 and ownership tokens in hex, replaced one at a time."""
    apex = "keys.earth."

    def record(number: int) -> str:
        if number % 2:
            return f'_token.d{number}.{apex} 300 IN TXT "verify={history.noise(32).hex()}"'
        key = base64.b64encode(history.noise(162)).decode()
        return f's1._domainkey.d{number}.{apex} 300 IN TXT "v=DKIM1; k=rsa; p={key}"'

    held = [record(number) for number in range(10_000)]
    history.zone(apex, held)
    for _ in range(20_000):
        number = history.pick(range(len(held)))
        old, held[number] = held[number], record(number)
        yield apex, [old], [held[number]]


def small_zones(history: History) -> Iterator[Edit]:
    """30,000 zones of a few records, whose sites move or gain a name."""
    apexes = sorted({f"{history.word()}{number}.earth." for number in range(30_000)})
    sites = {apex: f"www.{apex} 300 IN A {history.address()}" for apex in apexes}
    for apex in apexes:
        history.zone(apex, [sites[apex], f"{apex} 3600 IN MX 10 mail.example."])
    added = set()
    for _ in range(90_000):
        apex = history.pick(apexes)
        if history.pick(range(2)):
            old, sites[apex] = sites[apex], f"www.{apex} 300 IN A {history.address()}"
            yield apex, [old], [sites[apex]]
        elif (alias := f"{history.word()}.{apex} 300 IN CNAME www.{apex}") not in added:
            added.add(alias)
            yield apex, [], [alias]


def hot_names(history: History) -> Iterator[Edit]:
    """Sixteen names that change their address, one in each serial."""
    apex = "hot.earth."
    held = [f"lb{number}.{apex} 30 IN A {history.address()}" for number in range(16)]
    history.zone(apex, held)
    for _ in range(200_000):
        number = history.pick(range(len(held)))
        old, held[number] = held[number], f"lb{number}.{apex} 30 IN A {history.address()}"
        yield apex, [old], [held[number]]


def block_list(history: History) -> Iterator[Edit]:
    """A policy zone that gains and loses thousands of names each day."""
    apex = "block.earth."

    def blocked(count: int) -> set[str]:
        endings = ["com", "com", "com", "net", "org", "io", "xyz", "top"]
        return {
            f"{history.pick(['', '', 'ads.', 'cdn.'])}{history.word()}{history.word()}"
            f".{history.pick(endings)}.{apex} 300 IN CNAME ."
            for _ in range(count)
        }

    held = blocked(100_000)
    history.zone(apex, sorted(held))
    for _ in range(14):
        gone, new = history.random.sample(sorted(held), 4000), blocked(5000) - held
        history.bits += math.log2(math.comb(len(held), len(gone)))
        history.bits -= math.lgamma(len(new) + 1) / math.log(2)  # their order says nothing
        held = held.difference(gone) | new
        yield apex, gone, sorted(new)


SHAPES: dict[str, Callable[[History], Iterator[Edit]]] = {
    shape.__name__.replace("_", "-"): shape
    for shape in (resigning, keys, small_zones, hot_names, block_list)
}


def write(shape: str, seed: int, folder: Path) -> int:
    """Writes the zone files and edits.jsonl, and gives the backlog's entropy in bytes."""
    history = History(seed)
    folder.mkdir(parents=True)
    with (folder / "edits.jsonl").open("w") as edits:
        for apex, deleted, added in SHAPES[shape](history):
            if deleted != added:
                print(json.dumps({"zone": apex, "delete": deleted, "add": added}), file=edits)
    for apex, records in history.zones.items():
        (folder / f"{apex}zone").write_text("\n".join(records) + "\n")
    return round(history.bits / 8)
