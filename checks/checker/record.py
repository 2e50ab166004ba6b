"""The record of a run: what each client sent and got, and when, on one monotonic clock.

UDP lookups are in binary files `*.lookups`. All else is an *event*, a line of a `*.jsonl` file.
"""

import json
import struct
import threading
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checker.workload import Workload

Event = dict[str, Any]

Lookup = tuple[float, float, int, bytes, bytes]
"""Sent, received, the node's index, the question, and the reply, which is empty if none came."""

LOOKUP_HEAD = struct.Struct("<ddBBH")


class Events:
    """Appends events to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self.file, self.lock = path.open("a", buffering=1), threading.Lock()

    def add(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, **fields}) + "\n"
        with self.lock:
            self.file.write(line)


def read_lookups(path: Path) -> Iterator[Lookup]:
    data, at = path.read_bytes(), 0
    while at < len(data):
        sent, received, node, asked, answered = LOOKUP_HEAD.unpack_from(data, at)
        start = at + LOOKUP_HEAD.size
        at = start + asked + answered
        yield sent, received, node, data[start : start + asked], data[start + asked : at]


@dataclass
class Record:
    workload: Workload
    events: dict[str, list[Event]]
    lookup_files: list[Path]

    @staticmethod
    def read(folder: Path) -> "Record":
        events = defaultdict(list)
        for path in sorted((folder / "record").glob("*.jsonl")):
            for event in Record.read_events(path):
                events[event["kind"]].append(event)
        return Record(Workload.read(folder), events, sorted(folder.glob("record/*.lookups")))

    @staticmethod
    def read_events(path: Path) -> Iterator[Event]:
        with path.open() as file:
            yield from map(json.loads, file)

    @property
    def start(self) -> Event:
        """`at` and `unix` give the same moment on both clocks; `nodes` lists the gateways."""
        return self.events["start"][0]

    @property
    def members(self) -> list[str]:
        """The gateways that are members at the start and at the end."""
        return self.start.get("members", self.start["nodes"])


def island_of(node: str) -> str:
    return node.rpartition("-")[0]
