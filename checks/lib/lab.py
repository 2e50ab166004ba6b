"""Drives the product as a black box, through its commands, DNS and HTTP."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn

import dns.edns
import dns.exception
import dns.message
import dns.query
import dns.rdatatype
import dns.tsig
import dns.update

PRODUCT = Path("bin/interisland").resolve()
DAY = 86_400
NO_REPLY = (OSError, EOFError, dns.exception.DNSException)
Table = dict[str, Any]


def fail(why: str) -> NoReturn:
    print(why)
    sys.exit(1)


def need(holds: object, why: str) -> None:
    if not holds:
        fail(why)


def wait_for(check: Callable[[], object], seconds: float, what: str) -> float:
    """Returns how long it took for the check to hold."""
    start = time.monotonic()
    while time.monotonic() - start < seconds:
        with suppress(*NO_REPLY):
            if check():
                return time.monotonic() - start
        time.sleep(0.05)
    fail(f"not within {seconds:.0f} s: {what}")


@contextmanager
def scratch() -> Iterator[Path]:
    need(PRODUCT.exists(), "no bin/interisland yet")
    signal.signal(signal.SIGTERM, lambda *_: fail("stopped at the time limit"))
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)


def write_zone(folder: Path, origin: str, *records: str, serial: int = 1) -> str:
    path = folder / f"{origin}zone"
    head = [f"$ORIGIN {origin}", "$TTL 300", f"@ SOA ns admin {serial} 3600 600 2419200 300"]
    path.write_text("\n".join([*head, "@ NS ns", "ns A 192.0.2.53", *records, ""]))
    return str(path)


def island(
    suffix: str, zones: Sequence[str], replicate: Sequence[str] = (), nodes: int = 3
) -> Table:
    return {"nodes": nodes, "suffixes": [suffix], "zones": zones, "replicate": replicate}


def contact(
    a: str, b: str, delay_s: float, start_s: int = 0, end_s: int = 30 * DAY, **more: Any
) -> Table:
    fixed = {"from": a, "to": b, "both_ways": True, "bits_per_s": 2_000_000}
    return fixed | {"start_s": start_s, "end_s": end_s, "delay_s": delay_s} | more


def stamps(reply: dns.message.Message) -> dict[str, int]:
    """The zones and serials that a reply states."""
    sets = reply.answer + reply.authority + reply.additional
    return {s.name.to_text().lower(): s[0].serial for s in sets if s.rdtype == dns.rdatatype.SOA}


def errors(reply: dns.message.Message) -> dict[int, str]:
    """Extended DNS Errors: code to text."""
    return {int(o.code): o.text or "" for o in reply.options if isinstance(o, dns.edns.EDEOption)}


def values(reply: dns.message.Message) -> list[str]:
    return sorted(record.to_text() for rrset in reply.answer for record in rrset)


def http(url: str, body: bytes | None = None, **headers: str) -> tuple[int, Any]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, headers), timeout=600) as reply:
            return reply.status, json.load(reply)
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


class Lab:
    def __init__(self, folder: Path, prefix: Sequence[str]) -> None:
        self.folder, self.prefix = folder, prefix

    def run(self, *words: object, program: Sequence[str] = ()) -> None:
        command = [*self.prefix, PRODUCT, *program, "lab", *map(str, words), "--dir", self.folder]
        with tempfile.TemporaryFile("w+") as output:  # not a pipe: the nodes may inherit it
            code = subprocess.run(command, stdout=output, stderr=output).returncode
            output.seek(0)
            need(code == 0, f"lab {words[0]} failed: {' '.join(output.read()[-160:].split())}")
        self.endpoints = (
            json.loads((self.folder / "endpoints.json").read_text()) if words[0] != "down" else {}
        )

    def resume(self, island: str, *words: str) -> None:
        """Lets a restored island serve its own zones, as soon as it takes orders."""
        command = [
            PRODUCT,
            "resume",
            *(words or ["--all"]),
            "--dir",
            self.folder,
            "--island",
            island,
        ]
        wait_for(
            lambda: subprocess.run(command, capture_output=True).returncode == 0,
            60,
            "no verdict: resume",
        )

    def nodes(self, island: str) -> list[Table]:
        return [node for node in self.endpoints["nodes"] if node["island"] == island]

    def ask(
        self,
        node: Table,
        name: str,
        rtype: str = "A",
        source: str | None = None,
        timeout: float = 2,
    ) -> dns.message.Message:
        query = dns.message.make_query(name, rtype, use_edns=0)
        return dns.query.udp_with_fallback(query, "127.0.0.1", timeout, port(node), source)[0]

    def serial(self, node: Table, zone: str) -> int | None:
        return stamps(self.ask(node, zone, "SOA")).get(zone)

    def all_at(self, island: str, zone: str, serial: int) -> bool:
        return all(self.serial(node, zone) == serial for node in self.nodes(island))

    @property
    def key(self) -> dns.tsig.Key:
        algorithm, name, secret = self.endpoints["tsig"].split(":")
        return dns.tsig.Key(name, secret, algorithm)

    def new_update(self, zone: str) -> dns.update.UpdateMessage:
        return dns.update.UpdateMessage(zone, keyring=self.key)

    def send(self, node: Table, update: dns.update.UpdateMessage, timeout: float = 10) -> int:
        return int(dns.query.tcp(update, "127.0.0.1", timeout, port(node)).rcode())

    def post_edits(self, island: str, lines: bytes) -> None:
        url = self.nodes(island)[0]["http"] + "/v1/updates"
        headers = {
            "Authorization": "Bearer " + self.endpoints["token"],
            "Content-Type": "application/x-ndjson",
        }
        code, reply = http(url, lines, **headers)
        need(
            code == 200 and reply["applied"] == lines.count(b"\n"),
            f"updates refused: {code} {reply}",
        )

    def link(self, a: str, b: str) -> Table:
        return next(
            x
            for x in http(self.endpoints["emulator"] + "/v1/links")[1]
            if (x["from"], x["to"]) == (a, b)
        )

    def kill(self, node: Table) -> None:
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)


def port(node: Table) -> int:
    return int(node["dns"].rpartition(":")[2])


@contextmanager
def lab_up(
    folder: Path,
    islands: dict[str, Table],
    contacts: Sequence[Table] = (),
    relays: Sequence[str] = (),
    speed: int = 1,
    prefix: Sequence[str] = (),
    switched: bool = True,
) -> Iterator[Lab]:
    def lines(table: Table) -> list[str]:
        return [f"{key} = {json.dumps(value)}" for key, value in table.items()]

    text = lines({"speed": speed, "seeded": True, "relays": relays})
    for name, table in islands.items():
        text += [f"[islands.{name}]", *lines(table)]
    for table in contacts:
        text += ["[[contacts]]", *lines(table)]
    (folder / "scenario.toml").write_text("\n".join(text) + "\n")
    lab = Lab(folder / "lab", prefix)
    try:
        lab.run("up", folder / "scenario.toml", program=() if switched else ("last-0.4",))
        yield lab
    finally:
        subprocess.run([PRODUCT, "lab", "down", "--dir", lab.folder], capture_output=True)
