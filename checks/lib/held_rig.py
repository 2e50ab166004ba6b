"""Islands of one or three gateways that may run 4e555b16f, a quick resolver, and a quick checker of many names."""
import sys
from fleet_rig import *
import socket
import threading  # noqa: F401
import collections  # noqa: F401
import random  # noqa: F401
import select

OLD, RESOLVER, T0 = (
    os.path.expanduser("~/.cache/interisland/releases/4e555b16f/bin/interisland"),
    "127.0.9.1",
    time.time(),
)
G, P = {}, {}


def say(*words):
    print(f"{time.time() - T0:4.0f}", *words, flush=True)


def quick_resolver(txt=0):
    open("resolver.py", "w").write(
        f"""
import socket
server = socket.socket(type=socket.SOCK_DGRAM); server.bind(("{RESOLVER}", 53))
SOA = b"\\0\\0\\6\\0\\1\\0\\0\\x0e\\x10\\0\\x1a\\1a\\0\\1b\\0" + (3600).to_bytes(4, "big") * 5
while True:
    query, client = server.recvfrom(4096)
    question = query[12:query.index(0, 12) + 5]
    found = question[-4:-2] == b"\\0\\1"
    rest = b"\\xc0\\x0c\\0\\1\\0\\1\\0\\0\\x0e\\x10\\0\\4\\xc0\\0\\2\\1" if found else SOA
    if {txt} and question[-4:-2] == b"\\0\\x10":
        found, rest = True, b"\\xc0\\x0c\\0\\x10\\0\\1\\0\\0\\x0e\\x10\\4\\0" + (b"\\xff" + b"v" * 255) * 4
    server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, found, 0, not found, 0, 0]) + question + rest, client)
"""
    )
    return bg(f"{sys.executable} resolver.py", "resolver.log")


def build(each, program, bits=2000000, delay=0.05):
    for name, (count, *_) in each.items():
        G[name] = [address(name)[:-1] + str(i + 1) for i in range(count)]
    commands = []
    for number, (name, (count, zones, more)) in enumerate(each.items(), 1):
        near = " ".join(
            f"--neighbour {o}=" + ",".join(ip + ":4556" for ip in G[o]) for o in each if o != name
        )
        commands.append(
            init_command(name, number, zones, [], more + " " + near)
            .replace(II, program)
            .replace(f"--host {IPS[name]}", "--host " + ",".join(G[name]))
        )
    together(commands)
    text = "".join(open(f"{name}/party.toml").read() + "\n" for name in each) + (
        link(*each, bits, delay) if len(each) == 2 else ""
    )
    for name in each:
        open(f"{name}/federation.toml", "w").write(text)
        if len(G[name]) > 1:
            epoch = re.search(r"--epoch \d+", sh(f"{program} form {name}/{name}-1.toml"))[0]
            together(
                f"{program} form {name}/{name}-{i + 1}.toml {epoch}" for i in range(1, len(G[name]))
            )
        for i in range(len(G[name])):
            up(name, i, program, "--form" * (len(G[name]) == 1))
    for name in each:
        assert ready(name, 120), sh(f"tail {name}-*.log")


def up(name, i, program=II, more=""):
    P[name, i] = bg(f"{program} node {name}/{name}-{i + 1}.toml {more}", f"{name}-{i + 1}.log")


def down(name, i):
    P[name, i].kill()
    P[name, i].wait()


def answers(name, i):
    return ask(G[name][i], name + ".", "SOA", timeout=1).rcode() == 0


def ready(name, seconds=90):
    return wait(lambda: all(answers(name, i) for i in range(len(G[name]))), seconds)


def st(name, i=0):
    request = urllib.request.Request(
        f"http://{G[name][i]}:8053/v1/status",
        None,
        {"Authorization": "Bearer " + open(f"{name}/operator.token").read().strip()},
    )
    return json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10)
    )


def leader(name):
    for _ in range(100):
        for i in range(len(G[name])):
            try:
                if st(name, i)["role"] == "leader":
                    return i
            except Exception:
                pass
        time.sleep(0.2)


def switched(name):
    return all(st(name, i)["cluster"]["format"] >= 8 for i in range(len(G[name])))


def lacking(ip, names, source=None):
    """The names that get no address, in three tries."""
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.connect((ip, 53))
    bad = []
    for at in range(0, len(names), 50):
        out = dict(enumerate(names[at : at + 50]))
        for _ in range(3):
            for n, name in out.items():
                s.send(
                    (n + at % 60000).to_bytes(2, "big")
                    + b"\1\0\0\1\0\0\0\0\0\0"
                    + b"".join(bytes([len(line)]) + line.encode() for line in name.split("."))
                    + b"\0\1\0\1"
                )
            left = len(out)
            while left and select.select([s], [], [], 0.5)[0]:
                r = s.recv(4096)
                n = int.from_bytes(r[:2], "big") - at % 60000
                if n in out:
                    left -= 1
                    if r[3] & 15 == 0 and r[7]:
                        del out[n]
            if not out:
                break
        bad += out.values()
        if len(bad) > 300:
            return bad + ["..."]
    return bad


def sever():
    must(
        "nft add table ip cut; nft add chain ip cut c '{ type filter hook input priority 0; }'; nft add rule ip cut c udp dport 4556 drop"
    )


def rejoin():
    must("nft delete table ip cut")


def preload(name, names, seconds=110):
    open("names.txt", "w").write("\n".join(names) + "\n")
    return attempt(name, f"preload names.txt --wait {seconds}")


def troubles():
    return sh("grep -hiE 'astray|differ|exception|OutOfMem|ERROR' *-?.log | cut -c1-260 | head -12")
