"""Input: A gateway on one core gets new misses from 64 addresses: 3 s at 60% of its measured capacity, 10 s at twice that capacity, and 10 s at 60% again.
Gap: Its refusals take the core from its tickets, so few of those are on time.
Right: In the last 8 s of the overload, tickets given within 250 ms are at least half of the capacity.
Run from the root of a checkout. Exits 1 while the gap is there."""

from rig import *
import select
import socket
import struct

ON_TIME_S = 0.25


def up(name, ip):
    """The HTTP port opens a moment after the DNS port."""
    node = start(name, ip, 90)
    assert node.up and wait(lambda: socket.create_connection((ip, 8053), 1).close() or True), sh(
        f"tail {name}.log"
    )
    return node


def federate(zones):
    """Forms Earth and Mars, with a link so fast that it does not count."""
    init("earth", 1, EARTH, zones, f"--neighbour mars={MARS}:4556")
    init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556")
    federation = (
        open("earth/party.toml").read()
        + open("mars/party.toml").read()
        + (
            '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
            "every_s=86400\nbits_per_s=1000000000\ndelay_s=0.01\n"
        )
    )
    for name in "earth", "mars":
        open(f"{name}/federation.toml", "w").write(federation)
        form(name)


def offer(label, rates):
    """Sends on a schedule, whatever comes back. Gives for each second the tickets that were on time, and the longest wait."""
    hosts, poll = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(64)], select.epoll()
    for number, host in enumerate(hosts):
        host.bind((f"127.9.0.{number + 1}", 0))
        host.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        host.connect((MARS, 53))
        host.setblocking(False)
        poll.register(host, select.EPOLLIN)
    numbers = {host.fileno(): number for number, host in enumerate(hosts)}
    due = [second + i / rate for second, rate in enumerate(rates) for i in range(rate)]
    good, longest, sent, began = [0] * len(rates), [0] * len(rates), 0, time.monotonic()
    while (now := time.monotonic() - began) < len(rates) + 2:
        while sent < len(due) and due[sent] <= now:
            assert now - due[sent] < ON_TIME_S, "the load fell behind"
            question = b"\x09%s%08d\5earth\0\0\1\0\1" % (label, sent)
            hosts[sent & 63].send(
                struct.pack("!6H", sent >> 6, 0, 1, 0, 0, 1)
                + question
                + b"\0\0\x29\4\xd0"
                + bytes(6)
            )
            sent += 1
        for descriptor, _ in poll.poll(0.001):
            number = numbers[descriptor]
            try:
                for _ in range(100):
                    reply = hosts[number].recv(999)
                    when = due[int.from_bytes(reply[:2], "big") << 6 | number]
                    waited = time.monotonic() - began - when
                    good[int(when)] += b"ticket=" in reply and waited < ON_TIME_S
                    longest[int(when)] = max(longest[int(when)], waited)
            except BlockingIOError:
                pass
    return good, longest


tools("dnsperf")
federate({"earth.": ""})
earth, cores = up("earth", EARTH), os.sched_getaffinity(0)
assert len(cores) > 1, "it needs two cores"
os.sched_setaffinity(0, {min(cores)})
up("mars", MARS)
os.sched_setaffinity(0, cores - {min(cores)})
assert wait(lambda: serial(MARS, "earth.") == 1)
earth.kill()
offer(b"w", [2000] * 3 + [6000] * 12)
# From two addresses, since past 32,000 a second one is refused, and its refusals would count.
clients = {}
for host in 1, 2:
    open(f"names{host}", "w").write("".join(f"c{host}-{i}.earth A\n" for i in range(150_000)))
for host in 1, 2:
    options = f"-a 127.9.1.{host} -d names{host} -n 1 -q 500 -b 4096 -l 5"
    clients[f"dnsperf{host}.txt"] = bg(f"dnsperf -s {MARS} {options}", f"dnsperf{host}.txt")
assert not any(client.wait() for client in clients.values())
capacity = sum(int(re.search(r"per second:\s+(\d+)", open(log).read())[1]) for log in clients)
# That is too low while the code is being compiled. So it is raised to what an overload gets, until it settles.
for label in b"p", b"q", b"r", b"s":
    before, pressed = capacity, sum(offer(label, [2 * capacity] * 5)[0][2:]) // 3
    capacity = max(before, pressed)
    if capacity < 1.1 * before:
        break
time.sleep(3)
rates = [capacity * 6 // 10] * 3 + [2 * capacity] * 10 + [capacity * 6 // 10] * 10
good, longest = offer(b"m", rates)
print("on time in each second, %:", *(100 * count // rate for count, rate in zip(good, rates)))
share = sum(good[5:13]) / 8 / capacity
verdict(
    share >= 0.5,
    f"tickets on time in the overload were {share:.2f} of the capacity of {capacity} a second; the longest wait was {max(longest):.1f} s",
)
