"""Runs the script that imports it again, in new network, mount and PID namespaces and a temporary folder.
Nothing outside can be reached from there, and all its children end with it. An error of the rig's own exits 2."""
import os
import pathlib
import re
import shlex
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import traceback

PRODUCT = pathlib.Path("bin/interisland").resolve()


def broken(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print("no verdict:", kind.__name__, *str(error).splitlines()[-1:], flush=True)
    os._exit(2)


if "FAULT_FOLDER" not in os.environ:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped at the time limit"))
    # This builds the checkout if it needs that, while there is still a network.
    if not PRODUCT.exists() or sp.run([PRODUCT, "--help"], stdout=sp.DEVNULL).returncode:
        print("no verdict: bin/interisland does not run from here")
        sys.exit(2)
    with tempfile.TemporaryDirectory() as folder:
        unshare = [
            "unshare",
            "-nmpf" if os.geteuid() == 0 else "-rnmpf",
            "--kill-child",
            "--mount-proc",
        ]
        try:
            code = sp.run(
                [*unshare, sys.executable, "-B", "-u", *sys.argv],
                env=os.environ | {"FAULT_FOLDER": folder},
            ).returncode
        finally:
            time.sleep(0.5)  # after an interruption the children are still ending
    sys.exit(code)

sys.excepthook = broken
assert os.getpid() == 1, "FAULT_FOLDER is set outside the namespaces"
import dns.flags  # noqa: E402
import dns.message  # noqa: E402
import dns.query  # noqa: E402
import dns.rcode  # noqa: E402
import dns.tsig  # noqa: E402
import dns.update  # noqa: E402

sp.run("ip link set lo up", shell=True, check=True)
II = shlex.quote(str(PRODUCT))
D = pathlib.Path(os.environ["FAULT_FOLDER"])
os.chdir(D)
EARTH, MARS = "127.0.1.1", "127.0.4.1"
HEAD = "$ORIGIN {0}\n$TTL 300\n@ SOA ns admin {1} 3600 600 2419200 300\n@ NS ns\nns A 192.0.2.53\n"


def tools(*names):
    missing = [name for name in names if not shutil.which(name)]
    assert not missing, f"not on the PATH: {missing}"


def verdict(right, figure):
    print(figure)
    sys.exit(0 if right else 1)


def sh(command, seconds=120):
    try:
        return sp.run(
            command,
            shell=True,
            stdout=sp.PIPE,
            stderr=sp.STDOUT,
            text=True,
            timeout=seconds,
            errors="replace",
        ).stdout.strip()
    except sp.TimeoutExpired:
        return "TIMED OUT"


def must(command):
    sp.run(["sh", "-ec", command], check=True)


def bg(command, log):
    return sp.Popen("exec " + command, shell=True, stdout=open(log, "a"), stderr=sp.STDOUT)


def ask(ip, name, rtype="A", port=53, timeout=6, **more):
    return dns.query.udp_with_fallback(
        dns.message.make_query(name, rtype, use_edns=0, **more), ip, timeout, port
    )[0]


def wait(check, seconds=40):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            if check():
                return True
        except Exception:
            pass
        time.sleep(0.1)
    return False


def init(name, number, ip, zones, more=""):
    os.makedirs(f"{name}/z")
    for origin, text in zones.items():
        open(f"{name}/z/{origin}zone", "w").write(HEAD.format(origin, 1) + text)
    out = sh(f"{II} init {name} --dir {name} --number {number} --host {ip} --zone {name}/z {more}")
    assert os.path.exists(f"{name}/{name}-1.toml"), out


def form(name):
    out = sh(f"{II} form {name}/{name}-1.toml")
    assert "rror" not in out.replace(str(D), ""), out  # the folder has a random name


def start(name, ip, seconds=40):
    """Gives the node's process. Its `up` says whether it came to answer."""
    node = bg(f"{II} node {name}/{name}-1.toml", f"{name}.log")
    node.up = (
        wait(
            lambda: node.poll() is not None or ask(ip, name + ".", "SOA", timeout=0.3).rcode() == 0,
            seconds,
        )
        and node.poll() is None
    )
    return node


def start_and_resume(name, ip, config=None):
    """As `start`, for a gateway that was restored or rebuilt."""
    node = bg(f"{II} node {config or f'{name}/{name}-1.toml'}", f"{name}.log")
    node.up = wait(lambda: "Resumed" in order("resume --all", name, ip))
    return node


def one(zones={"earth.": ""}, more=""):
    init("earth", 1, EARTH, zones, more)
    form("earth")
    node = start("earth", EARTH)
    assert node.up, open("earth.log").read()
    return node


def two(earth, mars, delay=1, bits_per_s=2_000_000):
    init("earth", 1, EARTH, earth, f"--neighbour mars={MARS}:4556")
    init("mars", 4, MARS, mars, f"--neighbour earth={EARTH}:4556")
    federation = (
        open("earth/party.toml").read()
        + open("mars/party.toml").read()
        + (
            '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
            f"every_s=86400\nbits_per_s={bits_per_s}\ndelay_s={delay}\n"
        )
    )
    for name in ("earth", "mars"):
        open(f"{name}/federation.toml", "w").write(federation)
        form(name)
    nodes = start("earth", EARTH), start("mars", MARS)
    assert all(node.up for node in nodes), sh("tail earth.log mars.log")
    return nodes


def order(words, name="earth", ip=EARTH):
    return sh(f"{II} {words} --server http://{ip}:8053 --token-file {name}/operator.token")


def keytext(name="earth"):
    return re.search(r'key = "(hmac[^"]+)"', open(f"{name}/secrets.toml").read())[1]


def key(name="earth"):
    algorithm, owner, secret = keytext(name).split(":")
    return dns.tsig.Key(owner, secret, algorithm)


def serial(ip, zone):
    """The zone's serial there, or what came instead."""
    try:
        reply = ask(ip, zone, "SOA", timeout=1)
        return reply.answer[0][0].serial if reply.answer else dns.rcode.to_text(reply.rcode())
    except Exception:
        return "silent"


def named(ip, body):
    must(f"ip addr add {ip}/32 dev lo")
    open("named.conf", "w").write(
        f'options {{ directory "{D}"; pid-file none; session-keyfile none; listen-on {{ {ip}; }}; listen-on-v6 {{ none; }};\n'
        f"  dnssec-validation no; allow-query {{ any; }}; recursion no; }};\ncontrols {{ }};\n{body}\n"
    )
    return bg(f"named -g -n 1 -c {D}/named.conf", "named.log")
