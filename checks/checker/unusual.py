"""The odd zone's clients: every record type, sizes near the limits, and a hot wildcard.

Their transactions and lookups join the record, and are judged like all others.
"""

import json
import random
import time
from collections.abc import Iterator
from functools import partial
from itertools import count, cycle

from checker import dns, streams
from checker.record import Events
from checker.requesters import OF_LARGE_NAMES, look_up
from checker.samples import SAMPLES, Sample, generic, in_words
from checker.site import Site, Web, every, run_threads
from checker.workload import CHILD, HOT_WILDCARD, ODD, TTL, address, blobs, mark
from checker.writers import by_dns, outcome

PAUSE_S = 0.1
LARGE_PAUSE_S = 2
TYPES_PER_TRANSACTION = 12
WILDCARD_NAMES_AT_ONCE = 100

LONGEST_NAME = f"{'n' * 63}.{'a' * 63}.{'m' * 63}.{'e' * 57}.{ODD}"

# By name and type: how many records, of how many bytes. A verdict may have 512 KiB.
LARGE = {
    (f"verdict.{ODD}", "TYPE731"): (8, 63_000),
    (f"record.{ODD}", "TYPE731"): (1, 64_000),
    (f"set.{ODD}", "TYPE731"): (4_000, 4),
    (LONGEST_NAME, "TYPE731"): (1, 4),
}

Edits = dict[str, list[str]]
"""What each name is to hold."""


def run(site: Site) -> None:
    while site.mixed.exists() and not site.stop_asking.value:
        time.sleep(0.5)
    events, parts = site.events("unusual"), site.workload.unusual
    jobs = [partial(write, site, events), partial(ask, site)]
    run_threads(jobs + [partial(ask_large, site, events)] * ("sizes" in parts))


def owner(sample: Sample) -> str:
    if sample.kind == "NSEC3":
        return f"{'0' * 32}.{ODD}"
    return f"{'t' if sample.sound else 'u'}{SAMPLES.index(sample)}.{ODD}"


def _record(sample: Sample) -> list[str]:
    return [f"{owner(sample)} {TTL} IN {sample.kind} {generic(sample.data)}"]


def _drawn(site: Site, sound: bool) -> list[Sample]:
    wanted = ("types" if sound else "unsound") in site.workload.unusual
    return [sample for sample in SAMPLES if wanted and sample.sound == sound]


def _transactions(site: Site, chance: random.Random) -> Iterator[tuple[Edits, bool]]:
    """Each comes with whether it is sound. The first ones add every type."""
    parts, sound, unsound = site.workload.unusual, _drawn(site, True), _drawn(site, False)
    types, large = cycle(sound), cycle(LARGE.items())
    for turn in count():
        edits = {f"plain.{ODD}": [address(f"plain.{ODD}", 20, turn)]}
        if "wildcard" in parts:
            edits[HOT_WILDCARD] = [address(HOT_WILDCARD, 20, turn)]
        if unsound and turn % 5 == 4:
            sample = unsound[turn // 5 % len(unsound)]
            yield edits | {owner(sample): _record(sample) * (chance.random() < 0.8)}, False
        for _, sample in zip(range(TYPES_PER_TRANSACTION), types):
            first_time = turn * TYPES_PER_TRANSACTION < len(sound)
            edits[owner(sample)] = _record(sample) * (first_time or chance.random() < 0.8)
        yield edits, True
        if "sizes" in parts and (turn < len(LARGE) or turn % 20 == 0):
            (name, kind), (records, size) = next(large)
            yield {name: blobs(name, kind, records, size, turn % 2)}, True


def write(site: Site, events: Events) -> None:
    chance = site.random("unusual")
    transactions = _transactions(site, chance)
    present = {HOT_WILDCARD: [address(HOT_WILDCARD, 10, 0)]}
    for number in every(PAUSE_S * site.slowness**0.5, site.stop_asking):
        name, (new, sound) = f"unusual.{number}", next(transactions)
        new["mark"] = [mark(ODD, name)]
        deletes = [record for each in new for record in present.get(each, [])]
        adds = [record for each in new.values() for record in each]
        node, way = chance.choice(site.of("earth")), chance.choice(["words", "generic", "wire"])
        if way == "wire" and sum(map(len, deletes + adds)) < 50_000:
            result = by_dns(site, node, dns.update(ODD, deletes, adds))
        else:
            spell = in_words if way == "words" else str
            line = {"zone": ODD, "delete": [*map(spell, deletes)], "add": [*map(spell, adds)]}
            result = outcome(Web(site).call(node, "/v1/updates", body=json.dumps(line)), ODD)
        if not sound and result["outcome"] == "rejected":
            result["outcome"] = "refused"
        events.add("update", name=name, zone=ODD, way="unusual", delete=deletes, add=adds, **result)
        if result["outcome"] == "saved":
            present.update(new)
        elif result["outcome"] == "unknown":
            for each, records in new.items():
                present[each] = list(dict.fromkeys(present.get(each, []) + records))


def ask(site: Site) -> None:
    """Takes each node in turn. Tharsis comes to hold ever more names under the wildcard."""
    chance, names = site.random("unusual lookups"), 0
    most = site.workload.names * ("wildcard" in site.workload.unusual)
    typed = [(owner(each), each.kind) for each in _drawn(site, True) + _drawn(site, False)]
    with (site.record / "unusual.lookups").open("wb") as file:
        for turn in every(PAUSE_S / 5 * site.slowness, site.stop_asking):
            node = site.nodes[turn % len(site.nodes)]
            asked = [(f"plain.{ODD}", "A"), *chance.sample(typed, min(len(typed), 12))]
            numbers = [chance.randrange(names)] if names else []
            if node in site.of("tharsis"):
                numbers += range(names, names := min(most, names + WILDCARD_NAMES_AT_ONCE))
            asked += [(HOT_WILDCARD.replace("*", f"w{number}"), "A") for number in numbers]
            streams.ask_once(site, node, asked, file)


def ask_large(site: Site, events: Events) -> None:
    """The first two share a letter, in which the child's apex has two verdicts."""
    questions = [*LARGE, (f"a.{ODD}", "TYPE731"), (CHILD, "DS")]
    ask_first = partial(look_up, events=events, node="tharsis-1", requester=OF_LARGE_NAMES)
    run_threads(
        [partial(ask_first, Web(site), name=name, kind=kind) for name, kind in questions[-2:]]
    )
    chance = site.random("large lookups")
    for _ in every(LARGE_PAUSE_S * site.slowness**0.5, site.stop_asking):
        node = chance.choice(site.nodes)
        look_up(Web(site), events, node, *chance.choice(questions), OF_LARGE_NAMES)
