"""Plants faults in a small server, and sees the load generator catch each.

Run it with `python3 -m unittest discover --buffer --start-directory bench`.
"""

import json
import os
import socket
import subprocess
import tempfile
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from harness import command, wire
from harness.load import Figures, Load, program

ALIAS = "alias.earth. 300 IN CNAME www.earth."
OLD, NEW, KEPT = (f"www.earth. 300 IN A 10.0.0.{number}" for number in (1, 2, 3))
DEEP = 'a.empty.earth. 60 IN TXT "x"'
STALE = 'www.earth. 0 IN TXT "stale age=5"'
NXDOMAIN, REFUSED, SERVFAIL = 3, 5, 2


def soa(serial: int, ttl: int = 30) -> str:
    return f"earth. {ttl} IN SOA ns1.earth. admin.earth. {serial} 3600 600 2419200 300"


def capped(record: str) -> str:
    return record.replace(" 300 ", " 30 ")


@dataclass
class Reply:
    name: str
    answers: tuple[str, ...] = ()
    authority: tuple[str, ...] = ()
    additional: tuple[str, ...] = ()
    rcode: int = 0

    def encode(self) -> bytes:
        message = wire.Message(self.name, wire.TYPES["A"])
        for section, records in enumerate((self.answers, self.authority, self.additional), 1):
            for record in records:
                message.add(record, section)
        return message.finish(wire.ANSWER | self.rcode)


FIRST = Reply("www.earth.", (OLD, KEPT), additional=(soa(1),))
SECOND = Reply("www.earth.", (KEPT, NEW), additional=(soa(2),))
CHAIN = Reply("alias.earth.", (ALIAS, NEW, KEPT), additional=(soa(2),))
EMPTY = Reply("empty.earth.", authority=(soa(1),))
GONE = Reply("empty.earth.", authority=(soa(2),), rcode=NXDOMAIN)
MARKED = Reply("www.earth.", (capped(OLD), capped(KEPT)), additional=(soa(1), STALE))

RIGHT = [FIRST, SECOND, CHAIN, EMPTY, GONE, MARKED]
WRONG = {
    "old records under a new serial": replace(FIRST, additional=(soa(2),)),
    "half a transaction": replace(SECOND, answers=(KEPT,)),
    "both versions": replace(SECOND, answers=(KEPT, NEW, OLD)),
    "a repeated record": replace(SECOND, answers=(KEPT, KEPT)),
    "no serial": replace(SECOND, additional=()),
    "a serial from the future": replace(SECOND, additional=(soa(3),)),
    "a broken chain": replace(CHAIN, answers=(ALIAS,)),
    "a chain across serials": replace(CHAIN, answers=(ALIAS, OLD, KEPT)),
    "an empty non-terminal denied": replace(EMPTY, rcode=NXDOMAIN),
    "a deleted name still there": replace(GONE, rcode=0),
    "a held name denied": replace(GONE, name="www.earth."),
    "a denial cached too long": replace(GONE, authority=(soa(2, 3600),)),
    "stale with a full TTL": replace(MARKED, answers=FIRST.answers),
    "a short TTL without the mark": replace(MARKED, additional=(soa(1),)),
    "a ticket for a held name": Reply(
        "www.earth.", additional=('www.earth. 0 IN TXT "pending ticket=7"',), rcode=SERVFAIL
    ),
}

Script = Callable[[int], Reply | None]


def serve(listener: socket.socket, script: Script, stop: threading.Event) -> None:
    count = 0
    while not stop.is_set():
        with suppress(TimeoutError):
            query, client = listener.recvfrom(512)
            if reply := script(count := count + 1):
                listener.sendto(query[:2] + reply.encode()[2:], client)


def observe(name: str, *scripts: Script, attempts: int = 1) -> Figures:
    """Asks for the name for a second, from one server for each script."""
    with ExitStack() as stack:
        home, stop = Path(stack.enter_context(tempfile.TemporaryDirectory())), threading.Event()
        (home / "zone").write_text("\n".join([soa(1, 3600), ALIAS, OLD, KEPT, DEEP]))
        edit = {"zone": "earth.", "delete": [OLD, DEEP], "add": [NEW]}
        (home / "edits").write_text(json.dumps(edit))
        (home / "lookups").write_text(f"{name} A\n")
        targets = []
        for script in scripts:
            listener = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            listener.bind(("127.0.0.1", 0))
            listener.settimeout(0.05)
            targets.append(f"127.0.0.1:{listener.getsockname()[1]}")
            (thread := threading.Thread(target=serve, args=(listener, script, stop))).start()
            stack.callback(thread.join)
            stack.callback(stop.set)
        files = {key: home / key for key in ("zone", "edits", "lookups")}
        cpus = sorted(os.sched_getaffinity(0))
        with Load(
            cpus, subprocess.DEVNULL, **files, target=targets, rate=100, attempts=attempts
        ) as load:
            return load.run(1).figures()


def observe_each(replies: list[Reply]) -> list[Figures]:
    with ThreadPoolExecutor(len(replies)) as pool:
        return list(pool.map(lambda reply: observe(reply.name, lambda _: reply), replies))


class CheckerTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        program()

    def test_right_answers_pass(self) -> None:
        for reply, seen in zip(RIGHT, observe_each(RIGHT)):
            with self.subTest(reply):
                self.assertGreater(seen["lookups"], 0)
                self.assertEqual((seen["wrong_answers"], seen["unanswered"]), (0, 0))

    def test_each_planted_fault_is_caught_every_time(self) -> None:
        for fault, seen in zip(WRONG, observe_each(list(WRONG.values()))):
            with self.subTest(fault):
                self.assertEqual(seen["wrong_answers"], seen["lookups"])

    def test_one_older_serial_is_caught(self) -> None:
        seen = observe("www.earth.", lambda count: FIRST if count in (1, 70) else SECOND)
        self.assertEqual((seen["older_serials"], seen["wrong_answers"]), (1, 0))

    def test_the_client_passes_over_silence_and_refusal(self) -> None:
        refusal = Reply("www.earth.", rcode=REFUSED)
        servers: list[Script] = [lambda _: None, lambda _: refusal, lambda _: FIRST]
        seen = observe("www.earth.", *servers, attempts=6)
        self.assertEqual(seen["unanswered"], 0)
        self.assertGreaterEqual(seen["p99_ms"], 20)
        self.assertGreater(seen["refusals"], 0)

    def test_never_answered_is_late(self) -> None:
        seen = observe("www.earth.", lambda count: FIRST if count % 10 else None)
        self.assertEqual((seen["on_time"], seen["worst_window_p99_ms"]), (False, float("inf")))

    def test_the_search_ends_within_a_tenth_of_the_limit(self) -> None:
        def trial(rate: int) -> Figures:
            good = rate <= 123_000
            result = {"rate": rate, "passed": good, "on_time": good, "faults": ["late"][good:]}
            return result | {"generator_kept_up": True, "worst_window_p99_ms": 1}

        for start in (20_000, 900_000):
            self.assertTrue(
                123_000 / 1.1 <= command.highest_passing(start, trial)["rate"] <= 123_000
            )
