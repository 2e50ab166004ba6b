"""Lookups over TCP, several at a time on a kept connection. They are judged as those over UDP."""

import socket
import time
from functools import partial
from typing import BinaryIO

from checker import dns
from checker.lookups import OPT, WITH_EDNS, held_question
from checker.record import LOOKUP_HEAD
from checker.site import PATIENCE_S, Site, every, run_threads

PIPELINED = 16
PAUSE_S = 0.05


def run(site: Site) -> None:
    run_threads([partial(ask, site, node) for node in site.nodes])


def ask(site: Site, node: str) -> None:
    chance, index, answered = site.random(f"stream {node}"), site.nodes.index(node), 0
    with (site.record / f"tcp-{node}.lookups").open("wb") as file:
        for _ in every(PAUSE_S * site.slowness, site.stop_asking):
            try:
                with socket.create_connection(site.dns[node], PATIENCE_S) as connection:
                    for _ in every(PAUSE_S * site.slowness, site.stop_asking):
                        asked = [held_question(site.workload, chance) for _ in range(PIPELINED)]
                        _exchange(connection, [dns.question(*each) for each in asked], index, file)
                        answered += PIPELINED
            except OSError:
                pass
    site.events(f"stream-{node}").add("stream", node=node, replies=answered)


def ask_once(
    site: Site, node: str, asked: list[tuple[str, str]], file: BinaryIO
) -> list[tuple[str, str]]:
    """Asks on a new connection, and returns the questions that got no answer."""
    questions = {dns.question(*each): each for each in asked}
    try:
        with socket.create_connection(site.dns[node], PATIENCE_S) as connection:
            answered = _exchange(connection, list(questions), site.nodes.index(node), file)
    except OSError:
        return asked
    return [questions[each] for each, good in answered.items() if not good]


def _exchange(
    connection: socket.socket, questions: list[bytes], node: int, file: BinaryIO
) -> dict[bytes, bool]:
    """Returns whether each was answered. A referral may come as SERVFAIL with an authority."""
    answered = {}
    waiting = {number.to_bytes(2): question for number, question in enumerate(questions)}
    queries = [number + WITH_EDNS + question + OPT for number, question in waiting.items()]
    sent = time.monotonic()

    def write(question: bytes, got: float, reply: bytes) -> None:
        file.write(LOOKUP_HEAD.pack(sent, got, node, len(question), len(reply)) + question + reply)

    try:
        connection.sendall(b"".join(len(query).to_bytes(2) + query for query in queries))
        with connection.makefile("rb") as stream:
            while waiting:
                reply = dns.read_message(stream)
                good = reply[3] & 15 in (dns.NOERROR, dns.NXDOMAIN) or any(reply[8:10])
                answered[waiting[reply[:2]]] = good
                write(waiting.pop(reply[:2]), time.monotonic(), reply)
    finally:
        for question in waiting.values():  # it may have got a ticket even so
            write(question, 0, b"")
    return answered
