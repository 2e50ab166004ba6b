"""Input: A link with a round trip of 2.6 s, as to the Moon, and `wait_for_reply_s = 4`. Hosts ask an Unbound that has the
config from "Through Unbound" in docs/guide/hosts.md. A host looks up three names that are not held yet, once each.
Fault: The gateway holds each query and answers it, but the host gets no reply at all, neither the answer nor SERVFAIL, and
waits out its own timeout. Unbound drops a reply that took over 1.9 s (`discard-timeout`, on by default since 1.20 and in Debian's
1.17). Straight from the gateway, or through BIND, the host has its answer at the first try.
Right: The host has a reply. `discard-timeout: 0` in the manual's config is enough, and this script reads that config.
Promises: "Waiting for a reply" in docs/reference/misses.md.
Cause: HeldMisses holds a query for up to 4 s, and the manual's config for Unbound does not allow for that.
With --control, the round trip is 1.2 s.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

tools("unbound")
CACHE, DELAY = "127.0.8.1", 0.6 if CONTROL else 1.3
manual = (PRODUCT.parents[1] / "docs/guide/hosts.md").read_text()
config = re.search(r"## Through Unbound.*?```yaml\n(.*?)```", manual, re.S)[1]
config = re.sub(r"( *forward-addr:.*\n)+", f"  forward-addr: {MARS}\n", config)
open("unbound.conf", "w").write(
    f'{config}server:\n interface: {CACHE}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n do-ip6: no\n do-not-query-localhost: no\n'
)

link = slow_link(DELAY)
federation(
    {"earth.": plain("earth.", "".join(f"h{i} A 192.0.2.{i}\n" for i in range(9)))},
    delay=DELAY,
    settings={
        "earth": link["earth"],
        "mars": lambda text: "wait_for_reply_s = 4\n" + link["mars"](text),
    },
)
assert wait(lambda: addresses(MARS, "h0.earth.")), "the link does not work"
time.sleep(3)
direct = outcome(MARS, "h1.earth.")
bg("unbound -d -c unbound.conf", "unbound.log")
assert wait(lambda: addresses(CACHE, "ns.mars."), 10), open("unbound.log").read()
got = [outcome(CACHE, f"h{i}.earth.", timeout=6) for i in (2, 3, 4)]
verdict(
    "silent" not in got,
    f"a first lookup gives {direct} at the gateway, and three through Unbound give {got}",
)
