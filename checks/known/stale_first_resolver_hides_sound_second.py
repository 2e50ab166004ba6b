"""Input: Earth fetches outside names from a resolver with two addresses, both Unbound with serve-expired and Extended
Errors. A name is held. The first resolver loses its uplink, and goes on answering from its cache, marked as stale. The
second is sound. The name then moves to another address.
Fault: The gateway knows that a stale answer confirms nothing, but keeps asking the first address and never the second.
The name keeps its old address, and the zone goes stale on every island, for as long as the first has it in its cache.
Right: The new address is served within seconds, as it is when the first resolver fails in any other way.
Promises: "A second address" in docs/guide/existing-dns.md: a request that fails at the first goes to the second.
Cause: Inquiry.read returns a stale reply as a success, so Failover.ask is content with it. It is judged only afterwards.
With --control, the first resolver does not serve expired answers.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

SERVER, FIRST, SECOND, NAME = "127.0.9.9", "127.0.9.1", "127.0.9.2", "www.shop.example."


def publish(number):
    open("shop.zone", "w").write(
        plain("shop.example.", f"www A 192.0.2.{number}\n", number).replace("300", "2")
    )


def resolver(ip, expired):
    open(f"{ip}.conf", "w").write(
        f'server:\n interface: {ip}\n outgoing-interface: {ip}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n'
        f' do-ip6: no\n do-not-query-localhost: no\n module-config: "iterator"\n ede: yes\n ede-serve-expired: yes\n serve-expired: {expired}\n'
        f' serve-expired-client-timeout: 500\nforward-zone:\n name: "."\n forward-addr: {SERVER}\n'
    )
    bg(f"unbound -d -c {ip}.conf", f"{ip}.log")
    assert wait(lambda: addresses(ip, NAME), 10), open(f"{ip}.log").read()


tools("unbound", "nft")
publish(1)
server = bind(
    SERVER, body=f'zone "shop.example." {{ type primary; file "{D}/shop.zone"; notify no; }};'
)
resolver(FIRST, "no" if CONTROL else "yes")
resolver(SECOND, "yes")
one(more="--suffix earth.,.")
print(order(f"resolver add . {FIRST},{SECOND} --min-ttl 2 --types A --stale-after 30"))
assert wait(lambda: addresses(EARTH, NAME) == ["192.0.2.1"]), "the name never came"

must(
    f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip saddr {FIRST} ip daddr {SERVER} drop'"
)
publish(2)
server.send_signal(signal.SIGHUP)
assert wait(
    lambda: addresses(SECOND, NAME) == ["192.0.2.2"]
), "the second resolver never saw the move"
began = time.monotonic()
right = wait(lambda: addresses(EARTH, NAME) == ["192.0.2.2"], 60)
marks = [option.to_text() for option in ask(EARTH, NAME).options]
print(order("status"))
verdict(
    right,
    f"{time.monotonic() - began:.0f} s after the move the gateway gives {addresses(EARTH, NAME)} {marks}, and the second resolver {addresses(SECOND, NAME)}",
)
