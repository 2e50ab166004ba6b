"""Input: An island follows a zone of BIND, whose IXFR leaves out a change of case in a PTR record. With --nsd: of NSD, where a set had two TTLs.
The regular comparison lets that pass. Later the operator gives the island another address of the same server.
Fault: The island raises `primary-behind`, and the zone goes stale, though the primary never went back.
Right: No alarm, and the zone stays fresh.
Promises: X1, X5. Cause: Check.replace lets the difference pass in an audit but never mends it, and every other comparison is exact.
With --control the edit only adds a name. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import socket
from lab import *

ZONE, NSD = "lab.earth.", "--nsd" in sys.argv
BEFORE = ["h 60 A 10.0.0.1", "h 300 A 10.0.0.2"] if NSD else ["_ipp._tcp PTR office._ipp._tcp"]
AFTER = (
    [*BEFORE, "new A 10.0.0.3"]
    if "--control" in sys.argv
    else BEFORE[1:]
    if NSD
    else ["_ipp._tcp PTR Office._ipp._tcp"]
)


def order(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
        text=True,
        timeout=60,
    )


with scratch() as f, lab_up(
    f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}, speed=600
) as lab:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        at = probe.getsockname()[1]
    with socket.create_server(("127.0.0.1", 0)) as probe:
        other = probe.getsockname()[1]
    node = lab.nodes("earth")[0]
    write_zone(f, ZONE, *BEFORE)
    (f / "conf").write_text(
        f'server:\n ip-address: 127.0.0.1@{at}\n ip-address: 127.0.0.1@{other}\n username: ""\n zonesdir: {f}\n database: ""\n pidfile: {f}/pid\n xfrdfile: {f}/xfrd\n'
        f" zonelistfile: {f}/list\n xfrdir: {f}\nremote-control:\n control-enable: no\n"
        f"zone:\n name: {ZONE}\n zonefile: {ZONE}zone\n provide-xfr: 127.0.0.1 NOKEY\n store-ixfr: yes\n create-ixfr: yes\n"
        if NSD
        else f'options {{ directory "{f}"; pid-file none; session-keyfile none; listen-on port {at} {{ 127.0.0.1; }}; listen-on port {other} {{ 127.0.0.1; }}; listen-on-v6 {{ none; }};\n'
        "  recursion no; dnssec-validation no; notify no; allow-transfer { any; }; ixfr-from-differences yes; max-ixfr-ratio unlimited; };\n"
        f'controls {{ }};\nzone "{ZONE}" {{ type primary; file "{ZONE}zone"; }};\n'
    )
    server = subprocess.Popen(
        [*(["nsd", "-d"] if NSD else ["named", "-g", "-n", "1"]), "-c", f / "conf"],
        stdout=(f / "primary.log").open("w"),
        stderr=subprocess.STDOUT,
    )
    try:
        wait_for(
            lambda: lab.serial({"dns": f":{at}"}, ZONE) == 1, 20, "no verdict: the primary's start"
        )
        need(
            order("primary", "add", ZONE, f"127.0.0.1:{at}", "--stale-after", 3600).returncode == 0,
            "no verdict: primary add failed",
        )
        time.sleep(1)
        write_zone(f, ZONE, *AFTER, serial=2)
        server.send_signal(signal.SIGHUP)
        wait_for(lambda: lab.serial(node, ZONE) == 2, 20, "no verdict: the island follows")
        time.sleep(9)
        need(
            "differ" not in order("primary", "list").stdout,
            "no verdict: the regular comparison raised the alarm",
        )
        moved = order("primary", "add", ZONE, f"127.0.0.1:{other}", "--stale-after", 3600)
        print((moved.stdout + moved.stderr).strip())
        time.sleep(9)
        listed, said = order("primary", "list").stdout, errors(lab.ask(node, "ns." + ZONE))
        print(listed.strip())
        need(
            "differ" not in listed,
            f"a primary that never went back is called behind, and a lookup 90 minutes later has {said}",
        )
        print(f"no alarm; a lookup has {said}")
    finally:
        server.terminate()
        server.wait()
