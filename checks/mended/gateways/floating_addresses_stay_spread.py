"""Input: Three gateways, each with the floating address and the keepalived.conf that `init --floating` wrote. Hosts ask the three
addresses 20,000 times a second in all, once each. The leader is killed and started again, a gateway is frozen, and a standby stops hearing VRRP.
Fault: With one address all the load was on one gateway, and a failure cost up to 1.6 s of it. A deaf standby took the address for 6 s.
Right: At most 1% of lookups lack the right answer within 50 ms in any 10 s, and each address returns to its own gateway.
--rate=N sets the lookups a second. With --control no fault strikes. Needs root, cc, nft and keepalived.
Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

tools("keepalived")
FLOATING = ["10.4.0.53", "10.4.0.54", "10.4.0.55"]
RATE = next((int(word[7:]) for word in sys.argv if word.startswith("--rate=")), 20_000)


def held():
    shown = [sh(f"{g.inside} ip addr show eth0") for g in gateways]
    return [[address for address in FLOATING if address + "/" in each] for each in shown]


def kill(gateway):
    gateway.process.kill()
    gateway.process.wait()
    time.sleep(3)
    gateway.start()


def freeze(gateway):
    gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    gateway.process.send_signal(signal.SIGCONT)


def deafen(gateway):
    gateway.drop("ip protocol vrrp")
    time.sleep(3)
    gateway.mend()


def late_percent(seconds, during):
    pipes = [multiprocessing.Pipe() for _ in FLOATING]
    hosts = [
        multiprocessing.Process(target=udp_client, args=([address], RATE / 3, 0, seconds, there))
        for address, (_, there) in zip(FLOATING, pipes)
    ]
    for host in hosts:
        host.start()
    time.sleep(2)
    during()
    seen = Seen([row for here, _ in pipes for row in here.recv()])
    assert len(seen.rows) >= 0.99 * seconds * RATE, f"only {len(seen.rows)} lookups were sent"
    assert seen.unsafe() == (0, 0), "an answer was wrong"
    began = min(row[2] for row in seen.rows)
    late = collections.Counter(
        (int(sent - began), ip, outcome)
        for _, ip, sent, got, outcome, _ in seen.rows
        if outcome != "ok" or got - sent > 0.05
    )
    print("late, by second and address:", *sorted(late.items()), sep="\n  ")
    return seen.late("lookup")


gateways = island(options="--floating " + ",".join(FLOATING))
for g in gateways:
    files = f"-f {D}/mars/{g.name}.keepalived.conf -p {D}/{g.name}.pid -r {D}/{g.name}.vrrp"
    bg(f"{g.inside} keepalived -nlP {files}", f"{g.name}.keepalived")
HOME = [[address] for address in FLOATING]
assert wait(lambda: held() == HOME), (held(), sh("tail mars-?.keepalived"))
late_percent(8, lambda: None)

worst = {}
for fault in kill, freeze, deafen:
    victim = roles(gateways)[0]
    worst[fault.__name__] = round(late_percent(16, lambda: CONTROL or fault(victim)), 2)
    assert wait(lambda: held() == HOME), (held(), sh("tail mars-?.keepalived"))
verdict(max(worst.values()) <= 1, f"the percentage of late lookups in the worst 10 s: {worst}")
