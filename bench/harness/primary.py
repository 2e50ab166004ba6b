"""A primary for the peers. It stays at the first serial until released, then sends the backlog."""

import json
import socketserver
import threading
from collections.abc import Iterator
from contextlib import suppress

from harness import wire
from harness.machine import Server, exchange
from harness.peer import free_port
from harness.workload import Workload, soa

MESSAGE_BYTES = 16_000


def _framed(message: bytes) -> bytes:
    return len(message).to_bytes(2, "big") + message


def _ixfr_records(workload: Workload) -> Iterator[str]:
    current, last = soa(workload.earth), soa(workload.final)
    fields = current.split()
    yield last
    with workload.edits.open() as lines:
        for transaction in map(json.loads, lines):
            yield current
            yield from transaction["delete"]
            fields[6] = str(int(fields[6]) + 1)
            yield (current := " ".join(fields))
            yield from transaction["add"]
    yield last


def _ixfr(workload: Workload) -> Iterator[bytes]:
    """Every serial, as DNS messages over TCP."""
    message = wire.Message("earth.", wire.IXFR)
    for record in _ixfr_records(workload):
        if len(message.wire) > MESSAGE_BYTES:
            yield _framed(message.finish())
            message = wire.Message()
        message.add(record)
    yield _framed(message.finish())


class Primary:
    """Serves on threads of its own, for the length of a `with` block."""

    def __init__(self, workload: Workload) -> None:
        self.soa, self.last_soa = soa(workload.earth), soa(workload.final)
        self.stream = workload.derived("ixfr.wire", lambda: _ixfr(workload)).read_bytes()
        self.port = free_port()
        primary = self

        class Udp(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                self.request[1].sendto(primary._current(self.request[0]), self.client_address)

        class Tcp(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with suppress(ConnectionError):
                    while size := int.from_bytes(self.rfile.read(2), "big"):
                        for message in primary._replies(self.rfile.read(size)):
                            self.wfile.write(_framed(message))

        tcp = socketserver.ThreadingTCPServer(("127.0.0.1", self.port), Tcp)
        tcp.daemon_threads = True
        self.listeners = [tcp, socketserver.UDPServer(("127.0.0.1", self.port), Udp)]

    def __enter__(self) -> "Primary":
        for listener in self.listeners:
            threading.Thread(target=listener.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        for listener in self.listeners:
            listener.shutdown()
            listener.server_close()

    def release(self, secondaries: list[Server]) -> None:
        self.soa = self.last_soa
        for secondary in secondaries:
            exchange(secondary.dns, wire.question("earth.", wire.TYPES["SOA"], wire.NOTIFY))

    def _current(self, query: bytes) -> bytes:
        message = wire.Message("earth.", wire.type_asked(query))
        message.add(self.soa)
        return query[:2] + message.finish()[2:]

    def _replies(self, query: bytes) -> Iterator[bytes]:
        if wire.type_asked(query) != wire.IXFR or self.soa != self.last_soa:
            yield self._current(query)
            return
        at = 0
        while at < len(self.stream):
            end = at + 2 + int.from_bytes(self.stream[at : at + 2], "big")
            yield query[:2] + self.stream[at + 4 : end]
            at = end
