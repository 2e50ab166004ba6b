"""Updates. Each writer keeps to one node and one protocol, and sends a transaction only once."""

import json
import time
from collections.abc import Callable, Iterator
from functools import partial

from checker import dns
from checker.record import Event, Events
from checker.site import PATIENCE_S, Site, Web, every, run_threads
from checker.workload import BULK, CHANGING, HOT_NAMES, ORIGINS, SHAPES, address, mark, shape

PAUSE_S = 0.04
NAMES_PER_TRANSACTION = 3
HUGE_PATIENCE_S = 600

# A large transaction has an edit for nine in ten of these hosts, and so travels in pieces.
LARGE_HOSTS = 10_000
LARGE_PAUSE_S = 5


def run(site: Site) -> None:
    events, jobs = site.events("updates"), []
    for zone in CHANGING:
        ways = [(node, way) for node in site.of(ORIGINS[zone]) for way in ("http", "dns")]
        for index, (node, way) in enumerate(ways):
            hosts = range(index, HOT_NAMES, len(ways))
            first = {host: site.workload.records_of(zone, host)[:2] for host in hosts}
            jobs.append(partial(write, site, events, zone, node, way, "", first, addresses))
            if site.workload.wide:
                first = {each: shape(zone, each, 1) for each in range(index, SHAPES, len(ways))}
                jobs.append(partial(write, site, events, zone, node, way, ".shapes", first, shape))
    run_threads([*jobs, partial(write_large, site, events)])


def addresses(zone: str, host: int, version: int) -> list[str]:
    return [address(f"h{host}.{zone}", 20 + i, version) for i in range(version % 3)]


def write(
    site: Site,
    events: Events,
    zone: str,
    node: str,
    way: str,
    suffix: str,
    first: dict[int, list[str]],
    records: Callable[[str, int, int], list[str]],
) -> None:
    writer, hosts = f"{zone}{node}.{way}{suffix}", list(first)
    chance, web = site.random(writer), Web(site)
    # What may be in the zone: after a failure, both the old records and the new.
    present = first | {-1: []}
    for count in every(PAUSE_S * site.slowness, site.stop_asking):
        name = f"{writer}.{count}"
        new = {-1: [mark(zone, name)]}
        for host in chance.sample(hosts, NAMES_PER_TRANSACTION):
            new[host] = records(zone, host, count)
        deletes = [record for host in new for record in present[host]]
        adds = [record for each in new.values() for record in each]
        if way == "http":
            line = json.dumps({"zone": zone, "delete": deletes, "add": adds})
            result = outcome(web.call(node, "/v1/updates", body=line.encode()), zone)
        else:
            result = by_dns(site, node, dns.update(zone, deletes, adds))
        events.add("update", name=name, zone=zone, way=way, delete=deletes, add=adds, **result)
        if result["outcome"] == "saved":
            present.update(new)
        elif result["outcome"] == "unknown":
            present.update({host: present[host] + new[host] for host in new})


def write_large(site: Site, events: Events) -> None:
    """Moves an address between the even and the odd hosts, in each zone in turn."""
    chance, zones = site.random("large"), CHANGING
    hosts = [host for host in range(LARGE_HOSTS) if host % 10 != 9]
    marks: dict[str, list[str]] = {zone: [] for zone in zones}
    for count in every(LARGE_PAUSE_S * site.slowness, site.stop_asking):
        zone, name, turn = zones[count % len(zones)], f"large.{count}", count // len(zones)
        edits = {
            "zone": zone,
            "delete": [address(f"h{h}.{zone}", 30, h) for h in hosts if (h + turn) % 2],
            "add": [address(f"h{h}.{zone}", 30, h) for h in hosts if not (h + turn) % 2],
        }
        edits["delete"] += marks[zone]
        edits["add"].append(mark(zone, name))
        node = chance.choice(site.of(ORIGINS[zone]))
        # A new connection each time, as a gateway closes an idle one.
        call = Web(site).call(node, "/v1/updates", body=json.dumps(edits).encode())
        events.add("update", name=name, way="large", **edits, **outcome(call, zone))
        marks[zone] = [mark(zone, name), *marks[zone] * (call["code"] != 200)]


def outcome(call: Event, zone: str) -> Event:
    if call["code"] == 200:
        return {**call, "outcome": "saved", "serial": call["reply"]["serials"][zone]}
    if "ConnectionRefused" in call["reply"]["error"]:
        return {**call, "outcome": "refused"}
    return {**call, "outcome": "unknown" if call["code"] in (0, 503) else "rejected"}


def by_dns(site: Site, node: str, message: bytes) -> Event:
    sent = time.monotonic()
    outcomes = {dns.NOERROR: "saved", dns.SERVFAIL: "unknown", dns.REFUSED: "refused"}
    try:
        rcode = next(dns.exchange(site.dns[node], dns.signed(message, site.tsig), PATIENCE_S)).rcode
        result = {"outcome": outcomes.get(rcode, "rejected"), "reply": rcode}
    except ConnectionRefusedError:
        result = {"outcome": "refused"}
    except OSError as error:
        result = {"outcome": "unknown", "reply": repr(error)}
    return {"node": node, "sent": sent, "got": time.monotonic(), **result}


class Huge:
    """One transaction that renumbers every host of the bulk zone. Sending it again is harmless."""

    def __init__(self, site: Site) -> None:
        self.site, self.first_sent = site, time.monotonic()
        hosts = range(site.workload.size(BULK))
        self.edits = {
            "zone": BULK,
            "delete": [address(f"h{host}.{BULK}", 10, host) for host in hosts],
            "add": [address(f"h{host}.{BULK}", 20, host * 7919) for host in hosts],
        }

    def send(self, node: str, uploaded: Callable[[], None]) -> bool:
        line = json.dumps(self.edits).encode()

        def body() -> Iterator[bytes]:
            yield line
            uploaded()

        call = Web(self.site, HUGE_PATIENCE_S).call(node, "/v1/updates", body=body())
        result = outcome(call, BULK) | {"sent": self.first_sent}
        if result["outcome"] in ("saved", "rejected"):
            self.site.events("huge").add("update", name="huge", way="http", **self.edits, **result)
            return True
        return False
