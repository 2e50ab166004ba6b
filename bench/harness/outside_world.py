"""A synthetic Internet of hosts, aliases and mail domains, which Knot serves in one zone.

Of twenty listed names, nine are hosts, five are aliases of a name of their own at a CDN, one is an
alias of a shared name, four have their mail at a provider, and one takes its own. With the targets
and the names that mail needs beside them, a gateway holds 37 names for them.
"""

import hashlib
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import wire
from harness.machine import await_true, exchange

LISTED, HELD = 20, 37
PROVIDERS = 50
CHANGING = 100

KNOT = """\
server:
    rundir: "{home}"
    listen: 127.0.0.1@{port}
    udp-workers: 1
    tcp-workers: 1
log:
  - target: stderr
    any: warning
database:
    storage: "{home}"
zone:
  - domain: example.
    file: "{home}/example.zone"
    journal-content: none
"""

# A name, a type, and its values. A name that must be denied has none.
Set = tuple[str, str, list[str]]


def listed_for(held: int) -> int:
    """How many names must be listed for a gateway to hold this many."""
    return -(-held // HELD) * LISTED


def _provider(number: int) -> list[Set]:
    domain = f"provider{number}.example."
    return [
        (f"mx1.{domain}", "A", [f"192.0.2.{number}"]),
        (f"mx2.{domain}", "A", [f"192.0.2.{100 + number}"]),
        (f"_spf.{domain}", "TXT", [f"v=spf1 ip4:198.51.{number}.0/24 ~all"]),
        (f"edge.{domain}", "A", [f"203.0.113.{number}"]),
    ]


@dataclass(frozen=True)
class Internet:
    """One listed name in a hundred has other addresses in each version."""

    listed: int
    version: int

    def sets(self, number: int) -> list[Set]:
        """What a listed name brings. The first set is its own."""
        digest = hashlib.sha256(str(number).encode()).digest()
        domain = f"{digest.hex()[: 10 + digest[31] % 8]}.example."
        provider = f"provider{digest[30] ** 2 * PROVIDERS >> 16}.example."
        moved = self.version * (number % CHANGING == 0)
        addresses = [socket.inet_ntoa(digest[8:11] + bytes([moved * 2 + n])) for n in (1, 2)]
        six = [socket.inet_ntop(socket.AF_INET6, b"\x20\x01" + digest[12:26])]
        kind, www = number % LISTED, f"www.{domain}"
        if kind < 9:
            return [(www, "A", addresses[: 1 + kind % 2])] + [(www, "AAAA", six)] * (kind % 3 == 0)
        if kind < 14:
            target = f"{domain.removesuffix('example.')}cdn.{provider}"
            return [(www, "CNAME", [target]), (target, "A", addresses), (target, "AAAA", six)]
        if kind == 14:
            return [(www, "CNAME", [f"edge.{provider}"])]
        own = kind == LISTED - 1
        hosts = [f"mail.{domain}"] if own else [f"mx{n}.{provider}" for n in (1, 2)]
        policy = "v=spf1 mx -all" if own else f"v=spf1 include:_spf.{provider} ~all"
        dmarc = [f"v=DMARC1; p=quarantine; rua=mailto:dmarc@{domain[:-1]}"] * (kind % 2)
        return [
            (domain, "A", addresses[:1]),
            (domain, "MX", [f"10 {host}" for host in hosts]),
            (domain, "TXT", [policy, f"site-verification={digest.hex()[20:63]}"]),
            (f"_dmarc.{domain}", "TXT", dmarc),
            (f"_mta-sts.{domain}", "TXT", []),
        ] + [(hosts[0], "A", addresses[1:]), (f"_25._tcp.{hosts[0]}", "TXT", [])] * own

    def held(self) -> int:
        """How many names the list brings, apart from the providers' few."""
        return self.listed // LISTED * HELD

    def names(self) -> Iterator[str]:
        return (self.sets(number)[0][0] for number in range(self.listed))

    def _lines(self) -> Iterator[str]:
        yield "$TTL 300\nexample. SOA ns.test. admin.test. 1 1 1 1 300\nexample. NS ns.test.\n"
        for count, sets in ((PROVIDERS, _provider), (self.listed, self.sets)):
            for number in range(count):
                for name, kind, values in sets(number):
                    quote = '"' * (kind == "TXT")
                    yield from (f"{name} {kind} {quote}{value}{quote}\n" for value in values)

    def serve(self, home: Path, port: int) -> subprocess.Popen[bytes]:
        with (home / "example.zone").open("w") as file:
            file.writelines(self._lines())
        (home / "knot.conf").write_text(KNOT.format(home=home, port=port))
        process = subprocess.Popen(["knotd", "-c", home / "knot.conf"])
        query = wire.question("example.", wire.TYPES["SOA"])
        try:
            await_true("Knot", lambda: wire.serial_in(exchange(f"127.0.0.1:{port}", query)), 600)
        except BaseException:
            process.terminate()
            raise
        return process
