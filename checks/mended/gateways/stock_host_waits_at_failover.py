"""Input: Three gateways with the floating address of docs/guide/hosts.md, under packaging/keepalived.conf. A host asks that address 1,000 times
a second, once each, as a stock resolver does within its timeout. The holder of the address is hit in four ways, in turn and twice each, with all
gateways healthy in between: its gateway is killed; its gateway is stopped; its interface goes down; its TCP and UDP to and from the other gateways
are dropped, while hosts and VRRP still reach it. Each fault is mended after 5 s, and the host goes on for 2 s more.
Fault: That cost up to 1.6 s, as keepalived checked once a second, and waited for three adverts of 0.1 s.
Right: Each fault leaves at most 0.3 s of lookups without the right answer within 50 ms.
With --control each fault hits a gateway that does not hold the address. --conf=FILE tries another keepalived.conf, and --https has the gateways serve HTTPS. Each machine has a /run of its own,
but all share one table of processes. Needs root, cc, curl, nft and keepalived, and takes about two minutes.
Run from the root of a checkout. Exits 1 while the gap is there."""
import os

STARTED_IN = os.getcwd()  # the rig leaves it
from gray_rig import *  # noqa: E402

tools("keepalived", "curl")
FLOATING, RATE, IN_TIME_S, MOST_S = "10.4.0.53", 1000, 0.05, 0.3
FAULT_S, AFTER_S = 5, 2
CONF = next(
    (each[7:] for each in sys.argv if each.startswith("--conf=")), "packaging/keepalived.conf"
)


def prepare(gateway):
    path = pathlib.Path(f"mars/{gateway.name}.toml")
    path.write_text(re.sub(r"(?m)^dns = .*", 'dns = "0.0.0.0:53"', path.read_text()))
    machine = sp.Popen(
        [
            *gateway.inside.split(),
            "unshare",
            "-m",
            "sh",
            "-ec",
            "mount -t tmpfs none /run; echo up; exec sleep 3600",
        ],
        stdout=sp.PIPE,
    )
    assert machine.stdout.readline(), "no /run of its own"
    gateway.inside = f"nsenter -n -m -t {machine.pid} --wd={D}"


def holders():
    return [g for g in gateways if FLOATING + "/" in sh(f"{g.inside} ip addr show eth0")]


def settle():
    """Gives the holder, once all gateways are healthy and keepalived has had time to see that."""
    assert wait(lambda: all(g.healthy() for g in gateways), 90), sh("tail mars-?.log")
    time.sleep(3)
    assert wait(lambda: len(holders()) == 1 and ask(FLOATING, "h1.mars.", timeout=0.3).answer), sh(
        "tail mars-?.keepalived"
    )
    return holders()[0]


def restart(gateway):
    gateway.process.wait()
    gateway.start()


def cut(gateway):
    peers = "{ " + ", ".join(g.ip for g in gateways if g is not gateway) + " }"
    must(
        f"{gateway.inside} nft 'add table ip cut"
        + "".join(
            f"; add chain ip cut {hook} {{ type filter hook {hook} priority 0; }}; add rule ip cut {hook} ip {end} {peers} meta l4proto {{ tcp, udp }} drop"
            for hook, end in (("input", "saddr"), ("output", "daddr"))
        )
        + "'"
    )


FAULTS = {
    "killed": (lambda g: g.process.kill(), restart),
    "stopped": (
        lambda g: g.process.send_signal(signal.SIGSTOP),
        lambda g: g.process.send_signal(signal.SIGCONT),
    ),
    "silent": (
        lambda g: must(f"{g.inside} ip link set eth0 down"),
        lambda g: must(f"{g.inside} ip link set eth0 up"),
    ),
    "cut from peers": (cut, Gateway.mend),
}


def lookups(seconds, during):
    """The time of sending and the outcome of each lookup that had no right answer in time."""
    here, there = multiprocessing.Pipe()
    host = multiprocessing.Process(target=udp_client, args=([FLOATING], RATE, 0, seconds, there))
    host.start()
    during()
    rows = here.recv()
    host.join()
    assert len(rows) >= seconds * RATE, f"the host sent only {len(rows)} lookups"
    return [
        (sent, "late" if outcome == "ok" else outcome)
        for _, _, sent, got, outcome, _ in rows
        if outcome != "ok" or got - sent > IN_TIME_S
    ]


gateways = island(prepare=prepare)
shutil.copyfile(os.path.join(STARTED_IN, CONF), "keepalived.conf")
for g in gateways:
    bg(
        f"{g.inside} keepalived -nlP -f {D}/keepalived.conf -p {D}/{g.name}.pid -r {D}/{g.name}.vrrp",
        f"{g.name}.keepalived",
    )
settle()
phase("", gateways, 4, rate=1000, misses=0, updates=0)  # warms all three
quiet = len(lookups(3, lambda: None)) / RATE
assert quiet <= MOST_S / 3, f"with no fault, {quiet:.2f} s of lookups in 3 s had no answer in time"

costs = collections.defaultdict(list)
for turn in range(2):
    for title, (hit, mend) in FAULTS.items():
        holder = settle()
        # The control takes the leader first, unless that holds the address, and then a follower.
        victim = [g for g in roles(gateways) if g is not holder][turn] if CONTROL else holder
        role, mended = victim.status()["role"], []

        def fault():
            time.sleep(0.5 + turn / 2)
            hit(victim)
            time.sleep(FAULT_S)
            mended.append(now())
            mend(victim)

        bad = lookups(1 + FAULT_S + AFTER_S, fault)
        costs[title].append(len(bad) / RATE)
        kinds = (
            ", ".join(
                f"{count} {kind}"
                for kind, count in collections.Counter(kind for _, kind in bad).items()
            )
            or "none"
        )
        print(
            f"{victim.name} ({role}) {title}: {len(bad) / RATE:.2f} s ({kinds}; {sum(sent > mended[0] for sent, _ in bad)} of them after the mending)"
        )
verdict(
    max(map(max, costs.values())) <= MOST_S,
    "seconds of lookups with no right answer within 50 ms: "
    + "; ".join(f"{title} {first:.2f} and {second:.2f}" for title, (first, second) in costs.items())
    + f" (right: at most {MOST_S} each)",
)
