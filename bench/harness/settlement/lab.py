"""Runs the settlement on real processes."""

import json
import multiprocessing
import shlex
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from argparse import Namespace
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from harness.settlement.internet import serve
from harness.settlement.wire import TYPES, Sets, pack_name, read_reply
from harness.settlement.world import DAY, HOUR, Question, Used, Values, World

# At the first speed, an outpost's second passes quickly, and Earth's minutes still outlast a step.
SPEED, METER_SPEED = 20, 1500
STALE_AFTER = 4 * DAY
# Fewer types and rarer refreshes than the defaults, or Earth could not keep up with a day in five
# seconds.
RESOLVER = (
    "earth: resolver add . {resolver} --types A,AAAA,MX,TXT,SRV,TLSA"
    f" --min-ttl {HOUR} --stale-after {STALE_AFTER} --max-names 2000000"
)


def zone_of(name: str) -> str | None:
    return ".".join(name.split(".")[-3:]) if name.endswith(".earth.") else None


class Lab:
    """The product, through its commands and ports. Every answer is checked against the world."""

    def __init__(self, world: World, folder: Path, options: Namespace) -> None:
        self.world, self.folder, self.options, self.now, self.counts, self.shown, self.traffic = (
            world,
            folder,
            options,
            0,
            Counter(),
            {},
            {},
        )
        # (zone, serial): the world's time.
        self.posted = {(zone, 1): 0 for zone in world.zones}
        self.changing = list(filter(zone_of, world.periods | world.moves))
        self.clock, self.last_new = multiprocessing.RawValue("d", 0), multiprocessing.RawValue(
            "d", 0
        )

    def command(self, *words: object) -> None:
        # Not a pipe: the nodes may inherit it. Status 3 means that names are pending.
        with tempfile.TemporaryFile("w+") as output:
            if subprocess.run(
                ["bin/interisland", *map(str, words), "--dir", self.folder / "lab"],
                stdout=output,
                stderr=output,
            ).returncode not in (0, 3):
                output.seek(0)
                raise RuntimeError(f"{words} failed: {output.read()[-500:]}")

    def http(self, url: str, body: bytes | None = None) -> Any:
        request = urllib.request.Request(
            url, body, {"Authorization": "Bearer " + self.endpoints["token"]}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=120
        ) as reply:
            return json.load(reply)

    def lines(self, name: str, when: float) -> set[str]:
        def quote(text: str) -> str:
            return " ".join(f'"{text[at:at + 255]}"' for at in range(0, len(text), 255))

        return {
            f"{name} 300 IN {kind} {quote(v) if kind == 'TXT' else v}"
            for kind, values in self.world.records(name, when).items()
            for v in values
        }

    def start(self, popular: list[str]) -> None:
        """Writes the zones and the scenario, starts the resolver and the lab, and gives the
        orders."""
        world, folder = self.world, self.folder
        texts = {
            zone: []
            for zone in ["earth.", *world.zones, *(island + "." for island in world.islands)]
        }
        for name in filter(zone_of, world.names):
            texts[zone_of(name)] += sorted(self.lines(name, 0))
        for zone, lines in texts.items():
            (folder / f"{zone}zone").write_text(
                "\n".join(
                    [
                        f"$ORIGIN {zone}",
                        "$TTL 300",
                        "@ SOA ns admin 1 3600 600 2419200 300",
                        "@ NS ns",
                        "ns A 192.0.2.53",
                        *lines,
                        "",
                    ]
                )
            )
        tables = [
            ("", {"speed": SPEED}),
            (
                "[islands.earth]",
                {
                    "nodes": 1,
                    "suffixes": ["earth.", "."],
                    "stale_after_s": STALE_AFTER,
                    "zones": [f"{zone}zone" for zone in ["earth.", *world.zones]],
                },
            ),
        ]
        for island, (_, _, neighbour, delay) in world.islands.items():
            pair, far = {"from": neighbour, "to": island, "both_ways": True}, neighbour == "earth"
            tables.append(
                (
                    f"[islands.{island}]",
                    {"nodes": 1, "suffixes": [island + "."], "zones": [f"{island}.zone"]},
                )
            )
            times = {"end_s": world.contact_s, "every_s": DAY} if far else {"end_s": 400 * DAY}
            tables.append(
                (
                    "[[contacts]]",
                    pair | times | {"start_s": 0, "delay_s": delay, "bits_per_s": world.bits_per_s},
                )
            )
            tables += [
                (
                    "[[blackouts]]",
                    pair
                    | {
                        "start_s": (world.days + 2) * DAY,
                        "end_s": (world.days + 2 + world.blackout_days) * DAY,
                    },
                )
            ] * far
        (folder / "scenario.toml").write_text(
            "".join(
                f"{head}\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items())
                for head, keys in tables
            )
        )
        (folder / "popular.txt").write_text("\n".join(popular) + "\n")
        tcp, udp = socket.create_server(("127.0.0.1", 0), backlog=256), socket.socket(
            type=socket.SOCK_DGRAM
        )
        udp.bind(tcp.getsockname())
        multiprocessing.get_context("fork").Process(
            target=serve, args=(world, udp, tcp, self.clock, self.last_new), daemon=True
        ).start()
        self.command("lab", "up", folder / "scenario.toml")
        self.endpoints = json.loads((folder / "lab/endpoints.json").read_text())
        self.nodes = {node["island"]: node for node in self.endpoints["nodes"]}
        for order in [RESOLVER, *self.options.setup]:
            words = shlex.split(
                order.replace("{resolver}", "%s:%d" % udp.getsockname()).replace(
                    "{popular}", str(folder / "popular.txt")
                )
            )
            where = words.pop(0)[:-1] if words[0].endswith(":") else world.main
            for island in world.islands if where == "all" else [where]:
                self.command(*words, "--island", island)

    def ask(self, island: str, questions: list[Question]) -> list[Values]:
        """The values of each answer, or None for a miss. The questions are pipelined over TCP."""
        results = [None] * len(questions)
        with socket.create_connection(
            ("127.0.0.1", int(self.nodes[island]["dns"].rpartition(":")[2])), 60
        ) as link, link.makefile("rb") as stream:
            for first in range(0, len(questions), 100):
                queries = [
                    struct.pack(">6H", number, 0x100, 1, 0, 0, 1)
                    + pack_name(name)
                    + struct.pack(">HHBHHIH", TYPES[kind], 1, 0, 41, 4096, 0, 0)
                    for number, (name, kind) in enumerate(questions[first : first + 100])
                ]
                link.sendall(b"".join(struct.pack(">H", len(query)) + query for query in queries))
                for _ in queries:
                    wire = stream.read(struct.unpack(">H", stream.read(2))[0])
                    number = first + (wire[0] << 8 | wire[1])
                    results[number] = self.judge(island, *questions[number], *read_reply(wire))
        return results

    def judge(
        self,
        island: str,
        name: str,
        kind: str,
        rcode: int,
        sets: Sets,
        serials: dict[str, int],
        errors: set[int],
    ) -> Values:
        if rcode not in (0, 3):
            # Neither an answer nor a ticket.
            self.counts["refusals"] += 22 not in errors
            return None
        stale, asked, right = bool(errors & {3, 19}), name, True
        while alias := sets.pop((name, "CNAME"), None):
            right &= self.holds(island, name, kind, ("CNAME", alias), serials, stale)
            name = alias[0]
        values = sorted(sets.pop((name, kind), []))
        right &= (
            self.holds(island, name, kind, None if rcode else (kind, values), serials, stale)
            and not sets
        )
        self.counts.update(answers=1, stale_answers=stale, wrong_answers=not right)
        if not right and self.counts["wrong_answers"] <= 5:
            print(
                f"wrong at {island}, day {self.now / DAY:.1f}:",
                f"{asked} {kind} gave {rcode} {name} {values[:3]} {serials}",
                file=sys.stderr,
            )
        return values

    def holds(
        self,
        island: str,
        name: str,
        kind: str,
        got: tuple[str, list[str]] | None,
        serials: dict[str, int],
        stale: bool,
    ) -> bool:
        """A name of Earth's must be as at the serial stated. An outside name must be as it once
        was: lately, unless it is marked stale. Neither may be older than what this island has
        shown."""

        def model(when: float) -> object:
            found = (
                {kind: ["192.0.2.66"]}
                if name in self.options.corrupt
                else self.world.records(name, when)
            )
            return found and (
                ("CNAME", list(found["CNAME"]))
                if "CNAME" in found
                else (kind, sorted(found.get(kind, ())))
            )

        oldest = self.shown.get(
            key := (island, zone) if (zone := zone_of(name)) else (island, name, kind), 0
        )
        if zone:
            times = [
                when for when in [self.posted.get((zone, serials.get(zone)), -1)] if when >= oldest
            ]
        else:
            # The world moves in steps of up to a day.
            oldest = oldest if stale else max(oldest, self.now - STALE_AFTER - DAY)
            times = [oldest, *self.world.changes(name, oldest, self.now)]
        match = next((when for when in reversed(times) if model(when) == got), None)
        self.shown[key] = oldest if match is None else match
        return match is not None

    def sent(self) -> int:
        """The bytes so far from Earth to the main island, and back."""
        return sum(
            link["bytes"]
            for link in self.http(self.endpoints["emulator"] + "/v1/links")
            if {link["from"], link["to"]} == {"earth", self.world.main}
        )

    def settle(self, pause: float) -> None:
        """Waits until no island's open tickets have changed for a moment."""
        before = None
        while before != (
            before := [
                self.http(node["http"] + "/v1/status")["tickets_open"]
                for node in self.nodes.values()
            ]
        ):
            time.sleep(pause * self.options.patience)

    def change(self, when: int) -> None:
        """Moves the world on: at the resolver, and by one transaction in each of Earth's zones."""
        edits = defaultdict(lambda: {"delete": [], "add": []})
        for name in [name for name in self.changing if self.world.changes(name, self.now, when)]:
            old, new = self.lines(name, self.now), self.lines(name, when)
            edits[zone_of(name)]["delete"] += sorted(old - new)
            edits[zone_of(name)]["add"] += sorted(new - old)
        if body := "".join(
            json.dumps({"zone": zone} | edit) + "\n" for zone, edit in edits.items()
        ):
            serials = self.http(self.nodes["earth"]["http"] + "/v1/updates", body.encode())[
                "serials"
            ]
            self.posted = {(zone, serial): when for zone, serial in serials.items()} | self.posted
        self.now = self.clock.value = when

    def move(self, start: int, end: int, contact: bool) -> None:
        if contact:
            self.command(
                "lab",
                "skip",
                "--to",
                start + 2 * max(delay for *_, delay in self.world.islands.values()),
            )
            self.last_new.value = time.monotonic()
            # Until Earth has resolved all that is new.
            while time.monotonic() - self.last_new.value < 0.3 * self.options.patience:
                time.sleep(0.05)
        self.command("lab", "skip", "--to", end)
        self.change(end)
        self.settle(0.15)
        self.traffic[end] = self.sent()

    def meter(self, start: int, used: Used) -> None:
        """One whole contact with nothing skipped, in which hosts only use what is held. Gives the
        cost of keeping names current."""
        before, began = self.sent(), time.monotonic()
        self.command("lab", "speed", METER_SPEED)
        for hour in range(1, self.world.contact_s // HOUR + 1):
            for island, questions in used.items():
                self.ask(island, questions[hour % 4 :: 4])
            time.sleep(max(0, began + hour * HOUR / METER_SPEED - time.monotonic()))
            self.change(start + hour * HOUR)
        self.command("lab", "speed", SPEED)
        self.upkeep, self.daily = (
            self.sent() - before,
            (before - self.traffic[start - self.world.measured_days * DAY])
            // self.world.measured_days,
        )
        self.move(start, start + DAY, False)
