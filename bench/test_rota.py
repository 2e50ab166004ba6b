"""A lab that waits for its turn is moved aside, and must come back as it was."""

import os
import subprocess
import sys
import unittest
from types import SimpleNamespace
from unittest.mock import Mock

from harness import rota

TWO_THREADS = "import threading; threading.Thread(target=input).start(); print(flush=True)"


class RotaTest(unittest.TestCase):
    def test_each_thread_gets_its_own_processors_back(self) -> None:
        cpus = sorted(os.sched_getaffinity(0))[:2]
        command = [sys.executable, "-c", TWO_THREADS, "/rota-test"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as gateway:
            gateway.stdout.readline()
            rota.pin(gateway.pid, cpus)
            os.sched_setaffinity(max(rota.masks_of(gateway.pid)), cpus[:1])
            before = rota.masks_of(gateway.pid)
            lab = SimpleNamespace(folder=b"/rota-test", servers=lambda *at: [] if at else [gateway])
            turn = rota._Turn(Mock(), 0)

            turn.await_contact(lab, SimpleNamespace(nodes=[cpus], origin=[], rest=cpus[-1:]), 0)
            aside = rota.masks_of(gateway.pid)
            turn.await_load()
            after = rota.masks_of(gateway.pid)
            gateway.communicate(b"\n")

        self.assertEqual([set(cpus[-1:])] * 2, list(aside.values()))
        self.assertEqual(before, after)
