"""Prints where the time of a fleet's day went.

Give it the output of bench/fleet-day, and then that of bench/host-use for each host.
"""

import json
import sys
from bisect import bisect_left
from collections import defaultdict
from statistics import mean

SHOWN_THREADS = 5


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("}\n")]


def around(samples, since, until):
    times = [sample["at"] for sample in samples]
    return samples[max(0, bisect_left(times, since) - 1) : bisect_left(times, until) + 1]


def machine(samples):
    """In % of its cores: computing, in the kernel, on disk, withheld by its host, and idle."""
    spent = {state: samples[-1]["cpu"][state] - then for state, then in samples[0]["cpu"].items()}
    parts = ("user", "nice"), ("system", "irq", "softirq"), ("iowait",), ("steal",), ("idle",)
    return [100 * sum(spent[state] for state in part) / sum(spent.values()) for part in parts]


def threads(samples, node):
    """In % of one core, by kind: computing, in the kernel, on disk, and awaiting a core."""
    spent = defaultdict(lambda: [0, 0, 0, 0])
    for before, after in zip(samples, samples[1:]):
        for kind, now in after["threads"][node].items():
            then = before["threads"][node].get(kind, now)
            ran, user, queued = (max(0, now[at] - then[at]) for at in range(3))
            more = user, ran - user, now[3] * (after["at"] - before["at"]), queued
            spent[kind] = [sum(pair) for pair in zip(spent[kind], more)]
    seconds = samples[-1]["at"] - samples[0]["at"]
    return {kind: [100 * each / seconds for each in own] for kind, own in spent.items()}


def cell(values):
    return "/".join(f"{max(0, value):.0f}" for value in values)


def show(title, hosts, since, until):
    print(title)
    sites = []
    for samples in (around(host, since, until) for host in hosts):
        if len(samples) < 2:
            continue
        node = next(iter(samples[0]["threads"]), "")
        if node.startswith(("hq", "emulator")):
            kinds = sorted(threads(samples, node).items(), key=lambda each: -sum(each[1][:2]))
            busiest = ", ".join(f"{kind} {cell(use)}" for kind, use in kinds[:SHOWN_THREADS])
            lost = samples[-1]["udp"]["RcvbufErrors"] - samples[0]["udp"]["RcvbufErrors"]
            print(f"  {node}: {cell(machine(samples))}; {lost} datagrams lost; {busiest}")
        else:
            sites.append(machine(samples))
    if sites:
        busiest = min(sites, key=lambda use: use[-1])
        print(f"  sites' hosts: {cell(map(mean, zip(*sites)))}; the busiest {cell(busiest)}")


def main():
    events, *hosts = map(read, sys.argv[1:])
    print(machine.__doc__, threads.__doc__, sep="\n")
    for event in events:
        name, began = event["event"], event["began"]
        for wave in event.get("waves", []):
            title = f"{name}: done at {wave['done_s']} s; last tenth {wave['last_tenth_by_rate']}"
            show(title, hosts, wave["began"], wave["began"] + wave["done_s"][1])
        if "stream_began" in event:
            title = f"{name}, the stream: {event['acknowledged_ms']}"
            show(title, hosts, event["stream_began"], event["stream_ended"])
        elif "waves" not in event:
            show(f"{name}: {event['seconds']} s", hosts, began, began + event["seconds"])


main()
