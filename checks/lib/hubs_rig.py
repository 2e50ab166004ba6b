"""Chains of real islands whose links have a real delay and can be cut, and a scripted resolver."""
from fleet_rig import *
import heapq
import select
import socket
import threading
import urllib.parse
import dns.rrset

SOCKETS, DELAYS, DOWN, PROGRAMS = {}, {}, set(), {}


def wire(a, b):
    """The address to which `a` sends its bundles for `b`."""
    return f"127.1.{IPS[a].split('.')[2]}.{IPS[b].split('.')[2]}"


def carry():
    ends, flying, count = {each: pair for pair, each in SOCKETS.items()}, [], 0
    while True:
        pause = max(0, min(0.05, flying[0][0] - time.monotonic())) if flying else 0.05
        for each in select.select(list(ends), [], [], pause)[0]:
            data, pair, count = each.recv(65536), ends[each], count + 1
            if frozenset(pair) not in DOWN:
                heapq.heappush(flying, (time.monotonic() + DELAYS[pair], count, pair, data))
        while flying and flying[0][0] <= time.monotonic():
            _, _, (a, b), data = heapq.heappop(flying)
            SOCKETS[b, a].sendto(data, (IPS[b], 4556))


def link_down(a, b):
    """What is on its way still arrives."""
    DOWN.add(frozenset((a, b)))


def link_up(a, b):
    DOWN.discard(frozenset((a, b)))


def launch(*names):
    for name in names:
        NODES[name] = bg(
            f"{PROGRAMS.get(name, II)} node {name}/{name}-1.toml --form", f"{name}.log"
        )
    for name in names:
        assert wait(
            lambda: "node" in str(get(name, "/v1/status"))
            and "14" not in look(name, "up.invalid.").codes,
            60,
        ), open(f"{name}.log").read()


def islands(each, links, configs={}):
    """Forms and starts islands of one gateway. Each is NAME: (zones, options of init), and the first is the authority.
    A link is (a, b, delay), then perhaps its bits a second, and more lines of its contact. `configs` has lines to add.
    """
    for name in each:
        address(name)

    def near(name):
        return "".join(
            f" --neighbour {other}={wire(name, other)}:4556"
            for pair in links
            if name in pair[:2]
            for other in pair[:2]
            if other != name
        )

    together(
        init_command(name, number, zones, [], more + near(name)).replace(II, PROGRAMS.get(name, II))
        for number, (name, (zones, more)) in enumerate(each.items(), 1)
    )
    text = "".join(open(f"{name}/party.toml").read() + "\n" for name in each)
    for a, b, delay, *more in links:
        text += link(a, b, more[0] if more else 2000000, delay) + "".join(
            line + "\n" for line in more[1:]
        )
        for pair in (a, b), (b, a):
            SOCKETS[pair], DELAYS[pair] = socket.socket(type=socket.SOCK_DGRAM), delay
            SOCKETS[pair].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            SOCKETS[pair].bind((wire(*pair), 4556))
    for name in each:
        open(f"{name}/federation.toml", "w").write(text)
        config = pathlib.Path(f"{name}/{name}-1.toml")
        config.write_text(configs.get(name, "") + "\n" + config.read_text())
    threading.Thread(target=carry, daemon=True).start()
    launch(*each)


def admin(name, path, body=b"", kind="application/json", **parameters):
    request = urllib.request.Request(
        f"http://{IPS[name]}:8053/v1/admin/{path}?" + urllib.parse.urlencode(parameters),
        body,
        method="POST",
        headers={
            "Authorization": "Bearer " + open(f"{name}/operator.token").read().strip(),
            "Content-Type": kind,
        },
    )
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30)
        )
    except urllib.error.HTTPError as error:
        raise AssertionError(f"{path} at {name}: {error.read()}")


def add_zone(name, origin, text, serial=1, **parameters):
    return admin(
        name,
        "zones/add",
        open(zone_file(origin, text, serial), "rb").read(),
        "text/dns",
        zone=origin,
        **parameters,
    )


def status(name):
    return get(name, "/v1/status")


def replicas(name):
    return {each["zone"]: each for each in status(name)["zones"]}


def source(name, origin):
    return next(
        (each["source"] for each in status(name)["misses"]["sources"] if each["origin"] == origin),
        None,
    )


def has(name, asked, value, seconds=30, rtype="A"):
    return wait(lambda: value in look(name, asked, rtype).values, seconds)


def resolver(records, ip="127.0.99.1"):
    """Answers from a table of (name, type): data, which may change. Gives its address."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((ip, 53))

    def serve():
        while True:
            data, client = server.recvfrom(4096)
            query = dns.message.from_wire(data)
            reply = dns.message.make_response(query, recursion_available=True)
            name, rtype = query.question[0].name.to_text().lower(), dns.rdatatype.to_text(
                query.question[0].rdtype
            )
            rtype = "CNAME" if (name, "CNAME") in records else rtype
            if (name, rtype) in records:
                reply.answer.append(dns.rrset.from_text(name, 1, "IN", rtype, records[name, rtype]))
            else:
                reply.set_rcode(
                    dns.rcode.NOERROR
                    if any(name == each[0] for each in list(records))
                    else dns.rcode.NXDOMAIN
                )
                reply.authority.append(
                    dns.rrset.from_text(
                        ".", 1, "IN", "SOA", "ns.invalid. admin.invalid. 1 3600 600 86400 1"
                    )
                )
            server.sendto(reply.to_wire(), client)

    threading.Thread(target=serve, daemon=True).start()
    return f"{ip}:53"
