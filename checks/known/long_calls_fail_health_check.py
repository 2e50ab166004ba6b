"""Input: A gateway on two cores holds 2,000,000 names, and its zone is exported twice at once. Two backups or two
`zone load`s do the same, and on one core one is enough.
Fault: Calls run on virtual threads, which are never preempted and have one carrier a core. No other call is served
meanwhile, so the check in packaging/keepalived.conf fails, and a sound gateway gives up the floating address.
Right: /healthz answers within that check's 0.5 s throughout.
Run from the root of a checkout, on four free cores. Exits 1 while the fault is there."""
import sys
from lab import *

cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 4, "this needs four cores")
with scratch() as f:
    zone = write_zone(
        f, "earth.", *(f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(2_000_000))
    )
    with lab_up(
        f,
        {"earth": island("earth.", [zone], nodes=1)},
        prefix=["taskset", "-c", f"{cores[0]},{cores[1]}"],
    ) as lab:
        os.sched_setaffinity(0, cores[2:])
        node = lab.nodes("earth")[0]
        time.sleep(5)
        export = [
            "curl",
            "-sf",
            "--noproxy",
            "*",
            "-o",
            os.devnull,
            "-H",
            "Authorization: Bearer " + lab.endpoints["token"],
            node["http"] + "/v1/admin/zones/export?zone=earth.",
        ]
        exports, waits = [subprocess.Popen(export) for _ in range(2)], []
        while any(each.poll() is None for each in exports):
            start = time.monotonic()
            need(http(node["http"] + "/healthz")[0] == 200, "the gateway is not healthy")
            waits.append(time.monotonic() - start)
            time.sleep(0.05)
        need(not any(each.returncode for each in exports), "an export failed")
        print(f"the slowest of {len(waits)} health checks took {max(waits):.2f} s")
        sys.exit(1 if max(waits) > 0.5 else 0)
