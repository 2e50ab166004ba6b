"""Input: The way out is Unbound with serve-expired, which gives an expired answer (EDE 3) and refreshes behind it. www.example.com. has a TTL
of 3 s, below --min-ttl 8, as 60 s is below the default of 300 s. Its server is down for 25 s, and returns with a new address.
Fault: the gateway's retries have slowed to --min-ttl. Each makes Unbound refresh, and the next comes when that has expired again.
So the old address is served for good, as fresh until the bound, though the resolver has the new one and the server is up.
Right: the new address arrives.
Promise: B1, T6. Cause: Fetcher.Look.take asks again soon after an expired answer only if it is the name's first failure.
With --control the address changes with no outage. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *

tools("named", "unbound")
WORLD, RESOLVER, NAME = "127.0.2.1", "127.0.2.2", "www.example.com."
one(more="--suffix earth.,.")


def write(address):
    open("example.zone", "w").write(
        HEAD.format("example.com.", 1).replace("192.0.2.53", WORLD) + f"www 3 A {address}\n"
    )


write("192.0.2.80")
world = named(WORLD, 'zone "example.com." { type primary; file "example.zone"; notify no; };')
open("unbound.conf", "w").write(
    f'server:\n interface: {RESOLVER}\n username: ""\n chroot: ""\n pidfile: ""\n use-syslog: no\n do-ip6: no\n do-not-query-localhost: no\n'
    f' module-config: "iterator"\n infra-host-ttl: 2\n serve-expired: yes\n ede: yes\n ede-serve-expired: yes\n local-zone: "." refuse\n'
    f' local-zone: "example.com." transparent\nstub-zone:\n name: "example.com."\n stub-addr: {WORLD}\n'
)
bg("unbound -d -c unbound.conf", "unbound.log")
assert wait(lambda: ask(RESOLVER, NAME).answer, 20), sh("tail unbound.log")
order(f"resolver add . {RESOLVER} --types A --min-ttl 8")
assert wait(lambda: ask(EARTH, NAME).answer, 20)
world.kill()
time.sleep(0.2 if "--control" in sys.argv else 25)
write("192.0.2.81")
bg(f"named -g -n 1 -c {D}/named.conf", "named.log")


def at(ip):
    return str(ask(ip, NAME).answer[0][0])


right = wait(lambda: at(EARTH) == "192.0.2.81", 70)
verdict(
    right,
    f"after the server's return the gateway gives {at(EARTH)}, and the resolver {at(RESOLVER)}",
)
