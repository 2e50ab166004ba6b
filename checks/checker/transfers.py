"""Follows each zone's history at each island by IXFR, and samples its contents by AXFR."""

import time
from collections.abc import Iterable, Iterator
from functools import partial
from hashlib import blake2b

from checker import dns
from checker.record import Events
from checker.site import Site, every, run_threads
from checker.workload import BULK, FIRST_SERIAL, ISLANDS, ORIGINS, held_whole, mark, step_of

POLL_S = 0.5
POLLS_PER_COPY = 40


def digest(records: Iterable[str]) -> int:
    """A sum of hashes, so that order does not count, and a change can be added to it."""
    return sum(int.from_bytes(blake2b(each.encode(), digest_size=8).digest()) for each in records)


def pairs() -> list[tuple[str, str]]:
    return [(island, zone) for island in ISLANDS for zone in ORIGINS if held_whole(island, zone)]


def run(site: Site) -> None:
    events = site.events("transfers")
    # A huge transaction is larger than the history that is kept, so only AXFR shows it.
    run_threads([partial(follow, site, events, *pair) for pair in pairs() if pair[1] != BULK])


def follow(site: Site, events: Events, island: str, zone: str) -> None:
    nodes, serial = site.of(island), FIRST_SERIAL
    for count in every(POLL_S, site.stop_watching):
        serial = read_changes(site, events, nodes[count % len(nodes)], zone, serial)
        if count % POLLS_PER_COPY == 0:
            read_copy(site, events, nodes[count % len(nodes)], zone, 2)
    for node in nodes:
        serial = read_changes(site, events, node, zone, serial)


def fetch(
    site: Site, node: str, zone: str, serial: int | None, patience_s: float
) -> Iterator[dns.Record]:
    request = dns.signed(dns.transfer(zone, serial), site.tsig)
    for reply in dns.exchange(site.dns[node], request, patience_s):
        if reply.rcode:
            raise ConnectionError(f"rcode {reply.rcode}")
        yield from reply.answers


def read_changes(site: Site, events: Events, node: str, zone: str, serial: int) -> int:
    """Records the transactions after a serial, and returns the serial reached."""
    sent, steps, prefix = time.monotonic(), [], mark(zone, "")[:-1]
    try:
        records = fetch(site, node, zone, serial, 2)
        last = int(next(records)[3])
        record = next(records) if step_of(last) > step_of(serial) else None
        while record and record[2] == "SOA" and int(record[3]) != last:
            step = {"from": int(record[3])}
            deleted, record = _until_soa(records)
            step["to"] = int(record[3])
            added, record = _until_soa(records)
            names = [each[len(prefix) : -1] for each in added if each.startswith(prefix)]
            steps.append(step | {"names": names, "change": [digest(deleted), digest(added)]})
    except OSError:
        return serial
    call = {"node": node, "sent": sent, "got": time.monotonic()}
    events.add("changes", zone=zone, serial=last, steps=steps, **call)
    return max(serial, last, key=step_of)


def _until_soa(records: Iterator[dns.Record]) -> tuple[list[str], dns.Record]:
    texts = []
    while (record := next(records))[2] != "SOA":
        texts.append(dns.text(record))
    return texts, record


def read_copy(site: Site, events: Events, node: str, zone: str, patience_s: float, **more) -> None:
    sent = time.monotonic()
    try:
        records = fetch(site, node, zone, None, patience_s)
        serial = int(next(records)[3])
        contents = digest(_until_soa(records)[0])
    except OSError:
        return
    call = {"node": node, "sent": sent, "got": time.monotonic()}
    events.add("copy", zone=zone, serial=serial, digest=contents, **call, **more)


def read_all(site: Site, node: str) -> None:
    events = site.events(f"last-copies-{node}")
    for island, zone in pairs():
        if node in site.of(island):
            read_copy(site, events, node, zone, 60, final=True)
