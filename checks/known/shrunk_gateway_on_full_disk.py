"""Input: As in checks/mended/memory/shrunk_gateway_on_nearly_full_disk.py, with 100 MiB free.
Fault: It ends with OutOfMemoryError at every start.
Right: It answers for its own zone, with the update.
Cause: Neither the memory nor the disk can hold the heap that the update needs.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import pathlib
import sys

script = pathlib.Path(__file__).parents[1] / "mended/memory/shrunk_gateway_on_nearly_full_disk.py"
os.execv(sys.executable, [sys.executable, "-B", "-u", script, "100"])
