"""Input: Earth's resolver is an Unbound that forwards earth. to the gateway. A cached alias is delegated away, and the child has another address.
  The echoed alias gets its stale mark. Earth's gateway is then restarted.
Fault: The mark is taken off on Earth and Mars, and the alias, which no zone has, is served as fresh until the next look (--min-ttl or more).
Right: It stays marked, as nothing has confirmed it.
Promises: B19, X9.
Cause: EchoWatch.echoed is the leader's memory, and check() answers from it before the probe's reply. So a new leader's first look confirms the echo.
With --control there is no restart. With --address the name is no alias.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *

NAME, RESOLVER, CHILD, OLD = "www.lab.earth.", "127.0.9.1", "10.9.0.1", "192.0.2.1"
open("lab.db", "w").write(plain("lab.earth.", "www 5 A 192.0.2.2\n").replace("192.0.2.53", CHILD))
bind(CHILD, body=f'zone "lab.earth" {{ type primary; file "{D}/lab.db"; }};')
before = (
    f"www.lab 15 A {OLD}\n"
    if "--address" in sys.argv
    else f"www.lab 15 CNAME old\nold 15 A {OLD}\n"
)
nodes = federation({"earth.": plain("earth.", before)}, earth_more="--suffix earth.,.")
open("unbound.conf", "w").write(
    f'server:\n interface: {RESOLVER}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n do-ip6: no\n use-caps-for-id: yes\n'
    f' do-not-query-localhost: no\n module-config: "iterator"\nforward-zone:\n name: "earth."\n forward-addr: {EARTH}\n'
)
bg("unbound -d -c unbound.conf", "unbound.log")
order(f"resolver add . {RESOLVER} --min-ttl 5")
order("zone set . --stale-after 40")
assert wait(lambda: addresses(MARS, NAME) == [OLD]) and wait(
    lambda: addresses(RESOLVER, NAME) == [OLD]
)
update = dns.update.UpdateMessage("earth.", keyring=key())
update.delete("www.lab")
update.add("lab", 300, "NS", "ns.lab.earth.")
update.add("ns.lab", 300, "A", CHILD)
assert dns.query.tcp(update, EARTH, 10).rcode() == 0


def state():
    reply = ask(MARS, NAME)
    return (
        "none"
        if not reply.answer
        else "stale"
        if any(getattr(o, "code", 0) == 3 for o in reply.options)
        else "fresh"
    )


assert wait(lambda: state() == "stale", 70), "never marked"
if not CONTROL:
    end(nodes["earth"])
    assert start("earth", EARTH).up
fresh, until = [], time.monotonic() + 35
while time.monotonic() < until:
    if state() == "fresh":
        fresh.append(time.monotonic())
    time.sleep(0.2)
verdict(
    not fresh,
    f"Mars gave the marked name as fresh for {fresh[-1] - fresh[0] if fresh else 0:.0f} s, and ends with it {state()}",
)
