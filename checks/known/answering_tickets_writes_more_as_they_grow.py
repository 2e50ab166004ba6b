"""Input: Ten hosts miss 50,000 names while Earth is away. Earth returns, and the tickets are answered. Then the same with 500,000.
Gap: The bytes that are written to answer a ticket grow with the number that are open, to 1.2 kB at ten million.
Right: A ticket of the large backlog costs at most 1.3 times the writes of one of the small.
Run from the root of a checkout. Exits 1 while the gap is there."""

from costs import *
from lab import http

SMALL, LARGE, HOSTS = 50_000, 500_000, 10


def open_tickets():
    return http(f"http://{MARS}:8053/v1/status")[1]["tickets_open"]


def bytes_to_answer_one(count):
    os.mkdir(D / str(count))
    os.chdir(D / str(count))
    earth, mars = two({"earth.": hosts(count)}, {"mars.": ""}, delay=0.01, bits_per_s=10**9)
    assert wait(lambda: serial(MARS, "earth.") == 1)
    earth.kill()
    clients = []
    for host in range(HOSTS):
        names = "".join(f"h{i}.earth A\n" for i in range(host, count, HOSTS))
        pathlib.Path(f"names{host}").write_text(names)
        asking = f"dnsperf -s {MARS} -a 127.9.0.{host + 1} -d names{host} -n 1 -q 200 -t 10"
        clients.append(bg(asking, "dnsperf.log"))
    assert not any([client.wait() for client in clients]), sh("tail dnsperf.log")
    assert wait(lambda: open_tickets() >= 0.9 * count), "too few tickets were issued"
    time.sleep(8)
    issued, before = open_tickets(), written(mars)
    earth = up("earth", EARTH)
    assert wait(lambda: open_tickets() == 0, 120), "tickets stayed open"
    time.sleep(5)
    each = (written(mars) - before) / issued
    for node in earth, mars:
        node.kill()
        node.wait()
    return each


tools("dnsperf")
small, large = bytes_to_answer_one(SMALL), bytes_to_answer_one(LARGE)
verdict(
    large <= 1.3 * small,
    f"answering a ticket wrote {large:.0f} bytes with {LARGE:,} open, and {small:.0f} with {SMALL:,}",
)
