"""Input: Earth is the way out, by an Unbound with `serve-expired: yes`. Earth overrides time.example. for its own hosts, with a TTL of 5 s, and
  Unbound forwards that name to the gateway, so that its own clients get the override too. One asks for it. The operator then removes the
  override and the forward. A host on Mars keeps asking for the name, which Earth looks at each minute.
Fault: Mars gets Earth's private override, as a fresh answer.
Right: Mars never gets it, as with a9d8a9de7. "No other island hears of" an override (docs/reference/dns.md).
Promises: A9, B1.
Cause: OverrideFilter.judge now takes a witnessed repeat of an ended override for REAL once its TTL has passed. The witness is another type's
  reply, and says nothing of this one. FormerOverrides.GRACE_MS was there for just such caches, and Unbound sends no EDE 3 by default.
With --min-ttl Unbound has `cache-min-ttl: 70` instead. With --control it has neither.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from hubs_rig import *

tools("unbound", "unbound-control")
NAME, REAL, OURS, UNBOUND = "time.example.", "192.0.2.1", "10.4.0.123", "127.0.98.1"
islands(
    {"earth": ({"earth.": ""}, "--suffix earth.,."), "mars": ({"mars.": ""}, "")},
    [("earth", "mars", 0.05)],
)
world = resolver({(NAME, "A"): REAL, ("www.example.", "A"): REAL}).split(":")[0]
option = "" if CONTROL else "cache-min-ttl: 70" if "--min-ttl" in sys.argv else "serve-expired: yes"
open("unbound.conf", "w").write(
    f'server:\n interface: {UNBOUND}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n'
    f' do-not-query-localhost: no\n module-config: "iterator"\n do-ip6: no\n {option}\n'
    f'remote-control:\n control-enable: yes\n control-interface: "{D}/control"\n'
    f'forward-zone:\n name: "."\n forward-addr: {world}\n'
)
bg("unbound -d -c unbound.conf", "unbound.log")
assert wait(lambda: ask(UNBOUND, "www.example.").answer), sh("cat unbound.log")
do("earth", f"resolver add . {UNBOUND} --min-ttl 60")
assert has("mars", "www.example.", REAL, 60)
do("earth", f"override set {NAME} 'A {OURS}' --ttl 5")
time.sleep(10)
must(
    f"unbound-control -c unbound.conf forward_add {NAME} {IPS['earth']}; unbound-control -c unbound.conf flush_zone {NAME}"
)
assert wait(lambda: OURS in str(ask(UNBOUND, NAME))), ask(UNBOUND, NAME)
do("earth", f"override remove {NAME}")
must(f"unbound-control -c unbound.conf forward_remove {NAME}")
given, end = {}, time.monotonic() + 100
while time.monotonic() < end and OURS not in str(given):
    given.setdefault(str(look("mars", NAME)), round(100 - end + time.monotonic()))
    time.sleep(0.3)
verdict(OURS not in str(given), f"Mars gave, from these seconds on: {given}")
