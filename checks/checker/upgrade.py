"""Takes a lab from an earlier version's program to this one under load, as an operator would."""

import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from checker.faults import PROGRAM, RECOVERY_S, Faults
from checker.workload import ISLANDS
from harness.machine import Failure, await_true

# Long enough for tickets to be pending, and for parcels to gather at the relay or to have landed.
GATHER_S = 3

ELECTIONS = 8

# Long enough for the upgraded lab to be sent every type of record.
UNUSUAL_S = 30

# What a gateway logs at each step of its switch.
STEPS = ["the log's last", "same final state", "NextProgram - handing over"]


class Upgrade:
    def __init__(self, faults: Faults, earlier: Path) -> None:
        self.faults, self.site, self.programs = faults, faults.site, faults.programs
        self.programs.update(dict.fromkeys([*self.site.members, "orbiter"], earlier))

    def carry_out(self) -> None:
        """One island goes node by node, and the other all at once. Odd seeds roll Tharsis."""
        rolled, stopped = (
            ("tharsis", "earth") if self.site.workload.seed % 2 else ("earth", "tharsis")
        )
        nodes = self.site.founders(rolled)
        for node in nodes:
            with self.faults.cut_off("earth"):
                time.sleep(GATHER_S)
                self._upgrade(node)
            if node != nodes[-1]:
                self._try_mixed(rolled)
        self.faults.outage(nodes)
        self.faults.kill_relay(nodes)
        self._upgrade_relay()
        self.faults.outage(nodes)
        with self.faults.cut_off("earth"):
            time.sleep(GATHER_S)
            self._upgrade(*self.site.founders(stopped))
        time.sleep(GATHER_S)
        self._upgrade(*self.site.founders("hellas"))
        self.site.mixed.unlink()
        time.sleep(UNUSUAL_S)
        self._switch_all(rolled, stopped)

    def _switch_all(self, first: str, second: str) -> None:
        """Tickets are open at each switch, and a gateway of the second island dies in its own."""
        with self.faults.fault("switching", "orbiter"):
            with self.faults.cut_off("earth"):
                time.sleep(GATHER_S)
                self._switch(first)
            time.sleep(GATHER_S)
            self._await(self._order("orbiter"))
            time.sleep(GATHER_S)
            self._switch_with_kill(second)
            self._switch("hellas")
        self.site.events("upgrade").add("switched", at=time.monotonic())

    def _switch(self, island: str) -> None:
        with self.faults.fault("switch", *self.site.founders(island)):
            self._await(self._order(island))

    def _switch_with_kill(self, island: str) -> None:
        nodes = self.site.founders(island)
        victim, step = self.faults.chance.choice(nodes), self.faults.chance.choice(STEPS)
        log = self.faults.folder / "lab" / victim / "node.log"
        with self.faults.fault("switch-with-kill", *nodes):
            order = self._order(island)
            while step not in log.read_text() and order.poll() is None:
                time.sleep(0.002)
            with self.faults.dead(victim):
                pass
            self._await(order)

    def _order(self, party: str) -> subprocess.Popen:
        command = [PROGRAM, "upgrade", "--island", party, "--dir", self.faults.folder / "lab"]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    @staticmethod
    def _await(order: subprocess.Popen) -> None:
        if order.wait():
            raise Failure(f"{order.args} failed")

    def _upgrade(self, *nodes: str) -> None:
        with self.faults.fault("upgrade", *nodes), self.faults.dead(*nodes, by=signal.SIGTERM):
            self.programs.update(dict.fromkeys(nodes, PROGRAM))

    def _try_mixed(self, island: str) -> None:
        """Has each version lead, and refill an emptied node of the other."""
        nodes, led = self.site.founders(island), set()
        for _ in range(ELECTIONS):
            leader = self.faults.leader(island)
            if self.programs[leader] not in led:
                led.add(self.programs[leader])
                self.site.events("upgrade").add("led", node=leader, by=str(self.programs[leader]))
                self.faults.empty([n for n in nodes if self.programs[n] != self.programs[leader]])
            if len(led) == 2:
                return
            self.faults.kill([leader])

    def _upgrade_relay(self) -> None:
        with ExitStack() as outages:
            for island in ISLANDS:
                outages.enter_context(self.faults.cut_off(island))
                time.sleep(GATHER_S)
            before = self.faults.status("orbiter")["held_parcels"]
            self._upgrade("orbiter")
            await_true("the relay", lambda: "relay" in self.faults.status("orbiter"), RECOVERY_S)
            after = self.faults.status("orbiter")["held_parcels"]
            self.site.events("upgrade").add("custody", before=before, after=after)
