"""For benchmarks of tickets: a scenario, and a check that each is answered rightly and once."""

import http.client
import json
from argparse import Namespace
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

from harness.lab import worst_day
from harness.machine import Failure, Layout
from harness.workload import Workload

FETCHED_HOSTS = 200  # these also fetch a ticket by its ID
WORKERS = 8

# For each of a host's tickets, the name and the records that it must bring.
Expected = dict[str, tuple[str, list[str]]]


def scenario(options: Namespace, workload: Workload, layout: Layout, gateways: int) -> str:
    """The worst day's, with this many gateways on each island."""
    fewer = replace(layout, nodes=layout.nodes[:gateways], origin=layout.origin[-gateways:])
    return worst_day(options, workload, fewer).replace("nodes = 3", f"nodes = {gateways}")


def _get(connection: http.client.HTTPConnection, path: str) -> tuple[int, Any]:
    connection.request("GET", path)
    reply = connection.getresponse()
    body = json.load(reply)
    if reply.status == http.client.SERVICE_UNAVAILABLE:
        raise Failure(f"{path}: {body}")  # which says nothing of whether a ticket is lost
    return reply.status, body


def _is_right(answer: Any, records: list[str]) -> bool:
    def without_ttl(lines: list[str]) -> list[list[str]]:
        return [[words[0], *words[2:]] for words in map(str.split, lines)]

    return bool(
        answer.get("status") == ("ok" if records else "nxdomain")
        and without_ttl(answer.get("records", [])) == without_ttl(records)
    )


def _check_host(url: str, host: str, expected: Expected, fetch: bool) -> list[str]:
    """Gives one fault for each bad ticket. The inbox may also hold tickets whose reply was lost."""
    address = url.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=60, source_address=(host, 0))) as link:
        inbox: list[Any] = []
        while page := _get(link, f"/v1/inbox?after={len(inbox)}")[1].get("answers"):
            if [each["seq"] - len(inbox) for each in page] != list(range(1, len(page) + 1)):
                return [f"{host}: its inbox is not numbered without gaps"] * len(expected)
            inbox += page
        by_name = defaultdict(list)
        for answer in inbox:
            by_name[answer["name"]].append(answer)
        faults = []
        for number, (ticket, (name, records)) in enumerate(expected.items()):
            answers = by_name[name]
            if [answer["ticket"] for answer in answers] != [ticket]:
                faults.append(f"{host}: ticket {ticket} for {name} has the answers {answers}")
                continue
            if fetch and number == 0:
                answers = [*answers, _get(link, f"/v1/tickets/{ticket}")[1]]
            if not all(_is_right(answer, records) for answer in answers):
                faults.append(f"{host}: ticket {ticket} for {name} has the wrong answer {answers}")
        return faults


def check(
    log: Path, workload: Workload, urls: list[str], workers: int = WORKERS
) -> tuple[int, list[str]]:
    """Reads every host's inbox, from its own address. Gives the count of tickets, and faults."""
    hosts: dict[str, Expected] = defaultdict(dict)
    with log.open() as lines:
        for host, name, ticket in map(str.split, lines):
            hosts[host][ticket] = name, workload.on_demand_records[name]
    numbers = range(len(hosts))
    with ProcessPoolExecutor(workers) as pool:
        results = pool.map(
            _check_host,
            (urls[number % len(urls)] for number in numbers),
            hosts,
            hosts.values(),
            (number < FETCHED_HOSTS for number in numbers),
            chunksize=100,
        )
        return sum(map(len, hosts.values())), [fault for each in results for fault in each]
