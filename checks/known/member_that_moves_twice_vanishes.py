"""Input: An island follows four catalogs without NOTIFY. The primary of one is silent. A member moves from the first catalog to the second,
and five seconds later to a catalog that is checked hourly, each time added before it is deleted. Some catalog lists it at every moment.
Fault: The zone is removed from the island with its history, and denied until the hourly catalog's next check.
Right: "If another followed catalog lists that member, it passes to that catalog and stays served" (docs/guide/existing-dns.md).
Promise: X3. Cause: Check.enrol has each other catalog read once, at the start of its wait, and afterwards reads only its own again.
With --control the silent primary answers. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import socket
from lab import *


def order(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
        text=True,
        timeout=60,
    )


def free_port():
    while True:
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp, suppress(
            OSError
        ):
            tcp.bind(("127.0.0.1", 0))
            udp.bind(tcp.getsockname())
            return tcp.getsockname()[1]


@contextmanager
def bind(f, catalogs):
    at = free_port()
    files = {
        f"{name}.earth.": write_zone(f, f"{name}.earth.")
        for names in catalogs.values()
        for name in names
    }
    for catalog, names in catalogs.items():
        files[catalog] = f / f"{catalog}zone"
        files[catalog].write_text(
            f'@ 0 SOA invalid. invalid. 1 {3600 if catalog == "slow.cat." else 1} 600 2419200 0\n@ NS invalid.\nversion TXT "2"\n'
            + "".join(f"{name}.zones PTR {name}.earth.\n" for name in names)
        )
    (f / f"{at}.conf").write_text(
        f'options {{ directory "{f}"; pid-file none; session-keyfile none; listen-on port {at} {{ 127.0.0.1; }}; listen-on-v6 {{ none; }};\n'
        "  recursion no; dnssec-validation no; notify no; allow-transfer { any; }; allow-update { any; }; };\ncontrols { };\n"
        + "".join(
            f'zone "{zone}" {{ type primary; file "{file}"; }};\n' for zone, file in files.items()
        )
    )
    log = f / f"{at}.log"
    server = subprocess.Popen(
        ["named", "-g", "-n", "1", "-c", f / f"{at}.conf"],
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
    )
    try:
        wait_for(lambda: " running\n" in log.read_text(), 20, "no verdict: BIND's start")
        for catalog in catalogs:
            need(
                order("primary", "add", catalog, f"127.0.0.1:{at}", "--catalog").returncode == 0,
                "no verdict: primary add failed",
            )
        yield server, at
    finally:
        server.kill()
        server.wait()


def edit(at, catalog, how, *record):
    update = dns.update.UpdateMessage(catalog)
    getattr(update, how)(*record)
    need(lab.send({"dns": f":{at}"}, update) == 0, "no verdict: BIND refused the update")


with (
    scratch() as f,
    lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab,
    bind(
        f, {"first.cat.": ["z", "a", "b", "c"], "second.cat.": ["d", "e", "g"], "slow.cat.": ["k"]}
    ) as (_, at),
    bind(f, {"third.cat.": ["h"]}) as (third, _),
):
    node = lab.nodes("earth")[0]
    wait_for(lambda: lab.serial(node, "z.earth.") == 1, 30, "no verdict: the first copy")
    edit(at, "z.earth.", "add", "www", 60, "A", "10.0.0.1")
    time.sleep(1)
    if "--control" not in sys.argv:
        third.send_signal(signal.SIGSTOP)
    for old, new in ("first.cat.", "second.cat."), ("second.cat.", "slow.cat."):
        edit(at, new, "add", "z.zones", 0, "PTR", "z.earth.")
        edit(at, old, "delete", "z.zones")
        time.sleep(5)
    denied, end = [], time.monotonic() + (10 if "--control" in sys.argv else 50)
    while time.monotonic() < end:
        if not values(lab.ask(node, "ns.z.earth.")):
            denied.append(time.monotonic())
        time.sleep(0.02)
    removed = [
        line
        for log in lab.folder.rglob("*.log")
        for line in log.read_text(errors="replace").splitlines()
        if "z.earth. has left" in line
    ]
    print(*removed, sep="\n")
    need(
        not denied,
        f"ns.z.earth. was denied for {denied[-1] - denied[0]:.1f} s, though a catalog always listed its zone"
        if denied
        else "",
    )
    need(
        not any("is removed" in line for line in removed),
        "z.earth. was removed, though a catalog always listed it",
    )
    print("the member was served throughout")
