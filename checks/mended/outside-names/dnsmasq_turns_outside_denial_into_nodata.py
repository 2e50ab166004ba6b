"""Input: Earth has a resolver for `.`, and Mars asks it. dnsmasq and Unbound forward everything to each gateway, and BIND forwards
  shop.example. Hosts ask them for absent names, absent types, aliases to those and an overridden name, and then for the SOAs there and above.
Fault: A cache takes a denial's made-up SOA for a real one. It then says that an absent name exists, or answers with that SOA.
Right: Each forwarder gives what the resolver or the override would.
Run from the root of a checkout, with dnsmasq, Unbound and BIND installed. Exits 1 while the fault is there."""
from reports_rig import *
import dns.rdatatype
import dns.rrset
import socket
import threading

RESOLVER, ZONE = "127.0.9.1", "shop.example."
SOA = f"ns.{ZONE} admin.{ZONE} 1 3600 600 86400 300"
RECORDS = {
    ZONE: {"SOA": SOA},
    f"www.{ZONE}": {"A": "192.0.2.1"},
    f"lost.{ZONE}": {"CNAME": f"gone.{ZONE}"},
    f"alias.{ZONE}": {"CNAME": f"www.{ZONE}"},
}
# In the order in which they are asked: a label, a type, and the rcode with the answer's data.
CASES = [
    ("typo", "A", "NXDOMAIN"),
    ("typo", "A", "NXDOMAIN"),
    ("typo", "SOA", "NXDOMAIN"),
    ("deep.none", "A", "NXDOMAIN"),
    ("none", "A", "NXDOMAIN"),
    ("none", "SOA", "NXDOMAIN"),
    ("www", "AAAA", "NOERROR"),
    ("www", "SOA", "NOERROR"),
    ("www", "A", "NOERROR 192.0.2.1"),
    ("lost", "A", f"NXDOMAIN gone.{ZONE}"),
    ("gone", "A", "NXDOMAIN"),
    ("lost", "A", f"NXDOMAIN gone.{ZONE}"),
    ("alias", "AAAA", f"NOERROR www.{ZONE}"),
    ("www", "SOA", "NOERROR"),
    ("time", "AAAA", "NOERROR"),
    ("time", "SOA", "NOERROR"),
    ("", "SOA", f"NOERROR {SOA}"),
]


def resolve(server):
    while True:
        wire, client = server.recvfrom(4096)
        query = dns.message.from_wire(wire)
        reply = dns.message.make_response(query, recursion_available=True)
        name, asked = query.question[0].name.to_text().lower(), dns.rdatatype.to_text(
            query.question[0].rdtype
        )
        held = RECORDS.get(name, {})
        rtype = "CNAME" if "CNAME" in held else asked
        if rtype in held:
            reply.answer.append(dns.rrset.from_text(name, 300, "IN", rtype, held[rtype]))
        else:
            reply.set_rcode(dns.rcode.NOERROR if held else dns.rcode.NXDOMAIN)
            reply.authority.append(dns.rrset.from_text(ZONE, 300, "IN", "SOA", SOA))
        server.sendto(reply.to_wire(), client)


def seen(ip, label, rtype):
    reply = ask(ip, f"{label}.{ZONE}".lstrip("."), rtype, timeout=5)
    data = [each.to_text() for records in reply.answer for each in records]
    return " ".join([dns.rcode.to_text(reply.rcode()), *data])


def dnsmasq(ip, gateway):
    must(f"ip addr add {ip}/32 dev lo")
    bg(
        f"dnsmasq -k -C /dev/null --no-resolv --no-hosts --listen-address={ip} --bind-interfaces"
        f" --server={gateway} --user=root --group= --pid-file=",
        f"{ip}.log",
    )


def plain_unbound(ip, gateway):
    open(f"{ip}.conf", "w").write(
        f'server:\n interface: {ip}\n username: ""\n chroot: ""\n directory: "{D}"\n pidfile: ""\n use-syslog: no\n do-ip6: no\n'
        f' do-not-query-localhost: no\n module-config: "iterator"\nforward-zone:\n name: "."\n forward-addr: {gateway}\n'
    )
    bg(f"unbound -d -c {ip}.conf", f"{ip}.log")


def narrow_bind(ip, gateway):
    forward = f"forward only; forwarders {{ {gateway}; }};"
    bind(ip, f"dnssec-validation no; {forward}", f'zone "{ZONE}" {{ type forward; {forward} }};')


tools("dnsmasq", "unbound")
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind((RESOLVER, 53))
threading.Thread(target=resolve, args=(port,), daemon=True).start()
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")
order(f"resolver add . {RESOLVER}")
wrong, number = [], 1
for island, gateway in (("earth", EARTH), ("mars", MARS)):
    order(f"override set time.{ZONE} 'A 10.4.0.1'", island, gateway)
    for label, rtype, right in CASES:
        assert wait(lambda: seen(gateway, label, rtype) == right), (island, label, rtype)
    for forwarder in (dnsmasq, plain_unbound, narrow_bind):
        number += 1
        ip = f"127.0.9.{number}"
        forwarder(ip, gateway)
        assert wait(lambda: addresses(ip, f"www.{ZONE}")), f"{forwarder.__name__} does not answer"
        for label, rtype, right in CASES:
            if (got := seen(ip, label, rtype)) != right:
                wrong.append(f"{forwarder.__name__} at {island}: {label} {rtype} gives {got}")
verdict(not wrong, f"{len(wrong)} wrong answers: {wrong}")
