"""What the scripts that measure a cost have in common."""

import json
import socket
from contextlib import contextmanager

from rig import *

BENCH = PRODUCT.parents[1] / "bench"


def bench(name, *words):
    """Runs a benchmark, and gives its lines of JSON. It exits with 1 if it misses a target."""
    done = sp.run([BENCH / name, *map(str, words)], stdout=sp.PIPE, text=True, cwd=BENCH.parent)
    print(done.stdout)
    lines = [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]
    assert lines, f"bench/{name} gave no figures"
    return lines


def hosts(count):
    return "".join(f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}\n" for i in range(count))


def up(name, ip):
    """Starts a gateway, and waits for its HTTP port, which opens after the DNS port."""
    node = start(name, ip, 90)
    assert node.up, sh(f"tail {name}.log")
    assert wait(lambda: socket.create_connection((ip, 8053), 1).close() or True)
    return node


@contextmanager
def one_core():
    """Gives one core to what starts in the block, and the others to what starts after it."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    yield
    os.sched_setaffinity(0, cores - {max(cores)} or cores)


def counter(process, file, name):
    text = pathlib.Path(f"/proc/{process.pid}/{file}").read_text()
    return int(re.search(rf"^{name}:\s+(\d+)", text, re.M)[1])


def written(process):
    count = counter(process, "io", "write_bytes")
    assert count, "this file system does not count writes"
    return count


def cpu_s(process):
    fields = pathlib.Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
