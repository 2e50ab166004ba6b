"""Input: An island follows two catalogs of one BIND primary that sends no NOTIFY. The first, which has the shorter REFRESH, drops one
member for good. About a second later another member moves to the second, in the order of RFC 9432, 4.3.1. Nothing fails.
Fault: The moved zone is removed from every island with its history, and denied until the second catalog's next check, an hour later.
Right: "If another followed catalog lists that member, it passes to that catalog and stays served" (docs/guide/existing-dns.md).
Promise: X3. Cause: CatalogRounds.mayRemove asks only whether the others were checked since the catalog first waited. The retry reads
a newer version of the catalog, and also removes members that left after the others were checked.
With --control the move comes 5 s later. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import re
import socket
from lab import *

CONTROL = "--control" in sys.argv


def order(lab, *words):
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
def bind(f, at, body):
    (f / "named.conf").write_text(
        f'options {{ directory "{f}"; pid-file none; session-keyfile none; listen-on port {at} {{ 127.0.0.1; }}; listen-on-v6 {{ none; }};\n'
        f"  recursion no; dnssec-validation no; notify no; }};\ncontrols {{ }};\n{body}\n"
    )
    log = f / "named.log"
    server = subprocess.Popen(
        ["named", "-g", "-n", "1", "-c", f / "named.conf"],
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
    )
    try:
        wait_for(lambda: " running\n" in log.read_text(), 20, "BIND's start")
        yield
    finally:
        server.terminate()
        server.wait()


with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}
) as lab:
    node, at = lab.nodes("earth")[0], free_port()
    members = {"first.cat.": [f"z{i}" for i in range(8)], "second.cat.": ["c"]}
    files = {
        f"{name}.earth.": write_zone(f, f"{name}.earth.")
        for names in members.values()
        for name in names
    }
    for catalog, names in members.items():
        files[catalog] = f / f"{catalog}zone"
        files[catalog].write_text(
            f'@ 0 SOA invalid. invalid. 1 {1 if catalog == "first.cat." else 3600} 600 2419200 0\n@ NS invalid.\nversion TXT "2"\n'
            + "".join(f"{name}.zones PTR {name}.earth.\n" for name in names)
        )

    def edit(catalog, how, *record):
        update = dns.update.UpdateMessage(catalog)
        getattr(update, how)(*record)
        need(lab.send({"dns": f":{at}"}, update) == 0, "no verdict: BIND refused the update")

    def missing(names):
        return [name for name in names if lab.serial(node, f"{name}.earth.") != 1]

    with bind(
        f,
        at,
        "\n".join(
            f'zone "{zone}" {{ type primary; file "{file}"; allow-transfer {{ any; }}; allow-update {{ any; }}; }};'
            for zone, file in files.items()
        ),
    ):
        for catalog in members:
            need(
                order(lab, "primary", "add", catalog, f"127.0.0.1:{at}", "--catalog").returncode
                == 0,
                "no verdict: primary add failed",
            )
        wait_for(
            lambda: not missing(members["first.cat."] + ["c"]),
            40,
            "no verdict: the members' first copies",
        )

        def move(name):
            edit("first.cat.", "add", f"coo.{name}.zones", 0, "PTR", "second.cat.")
            edit("second.cat.", "add", f"{name}.zones", 0, "PTR", f"{name}.earth.")
            edit("first.cat.", "delete", f"{name}.zones")

        def reads():
            return len(
                re.findall(r"transfer of 'first.cat/IN'.* ended", (f / "named.log").read_text())
            )

        time.sleep(2)
        before = reads()
        edit("first.cat.", "delete", "z0.zones")
        wait_for(lambda: reads() > before, 20, "no verdict: the first catalog's check")
        time.sleep(5 if CONTROL else 0.4)
        move("z1")
        time.sleep(15)
        gone = missing(["z1"])
        print(
            f"15 s after its move, ns.z1.earth. gives {lab.ask(node, 'ns.z1.earth.').rcode().name}"
        )
        sys.exit(1 if gone else 0)
