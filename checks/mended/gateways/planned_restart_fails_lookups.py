"""Input: Three gateways with the floating address of docs/guide/hosts.md, under packaging/keepalived.conf. A host with that page's
resolv.conf calls glibc's getaddrinfo 100 times a second, each on a thread of its own. The gateway that holds the address is restarted
as docs/guide/deployment.md says (SIGTERM, then a start), three times, each after the last is healthy again.
Fault: The process ends at once, while its machine keeps the address until keepalived's next check. Meanwhile the machine's kernel rejects
queries, glibc uses up its three attempts within a millisecond, and programs get EAI_AGAIN. The rest wait out a timeout.
Right: A planned stop fails no lookup.
Cause: A gateway has no handler for SIGTERM. It neither fails /healthz first nor goes on answering until the address has left.
With --control the address is moved off the gateway first, by stopping its keepalived. Needs root, cc, curl and keepalived.
Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

tools("keepalived", "curl")
FLOATING = "10.4.0.53"


def listen_everywhere(gateway):
    path = pathlib.Path(f"mars/{gateway.name}.toml")
    path.write_text(re.sub(r"(?m)^dns = .*", 'dns = "0.0.0.0:53"', path.read_text()))


def keep(gateway):
    gateway.keeper = bg(
        f"{gateway.inside} keepalived -nlP -f {D}/keepalived.conf -p {D}/{gateway.name}.pid -r {D}/{gateway.name}.vrrp",
        "keepalived.log",
    )


def holder():
    return next((g for g in gateways if FLOATING in sh(f"{g.inside} ip addr show eth0")), None)


gateways = island(prepare=listen_everywhere)
shutil.copy(PRODUCT.parents[1] / "packaging/keepalived.conf", D)
for gateway in gateways:
    # The kernel sends one address a rejection a second. This one host stands for many, so only the overall limit is kept.
    must(f"{gateway.inside} sysctl -qw net.ipv4.icmp_ratelimit=0")
    keep(gateway)
open("resolv.conf", "w").write(
    f"nameserver {FLOATING}\nsearch mars\noptions timeout:1 attempts:3\n"
)
must("mount --bind resolv.conf /etc/resolv.conf")  # in this script's own mount namespace
assert wait(lambda: ask(FLOATING, "h1.mars.", timeout=0.3).answer), sh("tail keepalived.log")
phase("", gateways, 5)


def look_up(n, results):
    began = now()
    try:
        socket.getaddrinfo(f"h{n % NAMES}.mars.", None, socket.AF_INET)
        results.append((began, now() - began, None))
    except socket.gaierror as error:
        results.append((began, now() - began, error.strerror))


failed = slow = 0
for turn in range(3):
    gateway, results = holder(), []

    def restart():
        time.sleep(1 + turn / 3)
        if CONTROL:
            gateway.keeper.terminate()
            time.sleep(1.5)
        gateway.process.terminate()
        gateway.process.wait()
        gateway.start()

    threads, began = [threading.Thread(target=restart)], now()
    threads[0].start()
    for n in range(700):
        time.sleep(max(0, began + n / 100 - now()))
        threads.append(threading.Thread(target=look_up, args=(n, results)))
        threads[-1].start()
    for thread in threads:
        thread.join()
    errors = [row for row in results if row[2]]
    waited = sum(not row[2] and row[1] > 0.5 for row in results)
    print(
        f"{gateway.name} restarted: {len(errors)} of {len(results)} calls failed {set(row[2] for row in errors) or ''}, and {waited} waited out a timeout"
    )
    failed, slow = failed + len(errors), slow + waited
    assert wait(gateway.healthy, 60)
    if CONTROL:
        gateway.keeper.wait()
        keep(gateway)
    time.sleep(4)
verdict(
    not failed,
    f"three planned restarts failed {failed} calls of getaddrinfo, at 100 a second; {slow} more waited out a timeout",
)
