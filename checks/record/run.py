#!/usr/bin/python3
"""Runs a federation of three islands under load, faults and orders, records what its clients see, and judges that.
Run it as root from the root of a checkout. It keeps to namespaces of its own. Exits 0 if every promise held, 1 if not, 2 without a verdict."""
import argparse
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from functools import partial
from pathlib import Path

import judge
import machines
import world
from clients import READERS, REQUESTERS, SOURCES, Clients, now
from faults import LINK_FAULTS, NODE_FAULTS, Operator

HERE, PRODUCT = Path(__file__).resolve().parent, Path("bin/interisland").resolve()
PLANS = {
    "calm": "--faults=",
    "crashes": "--faults=kill,pause,cut,oneway,pair,killall,link,relay",
    "disks": "--faults=empty,old,full,fullall,kill",
    "members": "--faults=member,kill,pause,oneway",
    "gray": "--faults=slow,lossy,stop,kill",
    "drain": "--faults=drain,turns --strike=mars --rest=2,6",
    "overload": "--faults=kill --strike=mars --overload=150000 --seconds=60",
    "orders": "--faults=subscribe,refill,drop,preload,hide,move,calloff,remove,override,load,backup",
    "restore": "--faults=restore,restore-earth,kill",
    "switch": "--faults=switch,kill,hide,remove,preload --rest=3,10 --seconds=150",
    "all": "--faults=kill,pause,cut,oneway,pair,killall,empty,old,member,link,relay,subscribe,refill,drop,preload,hide,move,calloff,remove,override,load,backup",
    "machines": "--faults=power,powerall,slow,slowall,clock,clockall,full,kill --xdp=1 --at-once=1",
    "size": f"--faults={','.join(NODE_FAULTS + LINK_FAULTS)} --names=2000000 --backlog=30000 --xdp=1 --at-once=1"
    " --loss=0.05 --delay=1.5 --rest=1,5 --seconds=600 --settle=240",
    "timed": "--faults=kill,pause,cut,oneway --strike=mars --earth=1 --own-cores=1 --workers=1 --rest=6,9",
}


def arguments():
    def words(text):
        return [word for word in text.split(",") if word]

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "plan", choices=PLANS, help="a set of the options below, which may be overridden"
    )
    parser.add_argument("--keep", type=Path, help="keep the record and the logs in this new folder")
    parser.add_argument(
        "--faults", type=words, help="faults and orders, from the lists in faults.py"
    )
    parser.add_argument(
        "--strike",
        type=words,
        default=["mars", "mars", "earth"],
        help="the islands whose gateways fail",
    )
    parser.add_argument(
        "--rest",
        type=lambda text: list(map(float, words(text))),
        default=[0, 3],
        help="least and most seconds between faults",
    )
    parser.add_argument(
        "--delay",
        type=float,
        default=0.6,
        help="the light time from earth to the relay; luna's is a third of it",
    )
    parser.add_argument(
        "--loss",
        type=float,
        default=0.01,
        help="the share of a long link's datagrams that is lost, and as many repeated and reordered",
    )
    parser.add_argument("--hub", default="earth", help="the party that luna is linked to")
    for option, default, text in (
        ("seconds", 100, "of load"),
        ("rate", 20_000, "peak UDP lookups a second at mars"),
        ("overload", 0, "their rate in the middle fifth"),
        ("bits", 2_000_000, "a second on each link"),
        ("seed", 1, "of the faults and the mix"),
        ("earth", 3, "its gateways"),
        ("mars", 3, "its gateways"),
        ("workers", 2, "UDP threads a gateway"),
        ("names", 10, "static names in the zone of the drain"),
        ("xdp", 0, "1 sends the UDP lookups at mars over veth pairs, to AF_XDP"),
        ("at-once", 0, "1 strikes every island by itself, in place of --strike"),
        ("backlog", 10_000, "transactions of 100 edits for a drain"),
        ("settle", 90, "seconds to wait for the islands to agree"),
        ("confirms", 1, "0 leaves out confirm=true, so that requests can be counted"),
        ("large", 8, "seconds between large transactions, or 0"),
        ("own-cores", 0, "cores for each gateway of mars alone; times are judged only with these"),
    ):
        parser.add_argument("--" + option, type=int, default=default, help=text)
    plan = parser.parse_known_args()[0].plan
    return parser.parse_args(PLANS[plan].split() + sys.argv[1:])


def side_by_side(clients, jobs):
    def guarded(job):
        try:
            job()
        except Exception:
            clients.note("harness", error=traceback.format_exc())

    threads = [threading.Thread(target=guarded, args=(job,)) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def settle(clients, operator, seconds):
    """Until every whole copy has its origin's serial and no ticket is open."""
    began = now()
    while True:
        states = {
            node: clients.status(node) for members in operator.members.values() for node in members
        }
        lacking = [
            f"{node}: {s['tickets_open']} tickets open"
            for node, s in states.items()
            if s["tickets_open"] != 0
        ]
        for zone in world.ZONES:
            origin = clients.origin[zone].value.decode()
            newest = states[operator.members[origin][0]]["zones"].get(zone, [None])[0]
            for node, state in states.items():
                held = state["zones"].get(zone, [None, False, None])
                if (zone in world.WHOLE[node[:-2]] or node[:-2] == origin) and held[:3] != [
                    newest,
                    True,
                    origin,
                ]:
                    lacking.append(f"{node}: {zone} is {held}, and {newest} at {origin}")
        if not lacking or now() > began + seconds * 1e6:
            full = (
                {node: clients.call(node, "/v1/status")["reply"] for node in states}
                if lacking
                else {}
            )
            return clients.note(
                "settle", lacking=lacking, seconds=(now() - began) / 1e6, states=states, full=full
            )
        time.sleep(0.5)


def read_back(clients, operator, island):
    members = operator.members[island]
    questions = [
        (f"{label}.{zone}", "TXT" if label[0] == "m" else "A")
        for zone in world.LIVE
        for label in [f"n{n}" for n in range(world.DYNAMIC)] + ["m0", "m1", "m2", "q0.w", "e", "s3"]
    ]
    began, preloads = (
        now(),
        json.dumps([f"last{n}.{zone}" for n in range(5) for zone in world.LIVE]).encode(),
    )
    while clients.call(members[0], "/v1/admin/preload", preloads)["reply"].get("pending") != []:
        if now() > began + 30e6:
            clients.note("stuck", what=f"{island} never got its preloaded names")
            break
        time.sleep(0.5)
    began = now()
    while questions and now() < began + 30e6:
        questions = [
            q
            for n, q in enumerate(questions)
            if clients.ask(members[n % len(members)], "r0", *q, final=True)["status"] != 200
        ]
        time.sleep(0.5)
    if questions:
        clients.note("stuck", what=f"{island} never answered {questions[:5]} of {len(questions)}")
    for zone in world.ZONES:
        for node in members:
            clients.transfer(node, zone, final=True)


def read_inboxes(clients, operator, island):
    clients.nodes = {node: clients.nodes[node] for node in operator.members[island]}
    for who in (
        [f"r{n}" for n in range(REQUESTERS)] + SOURCES + machines.HOSTS * operator.options.xdp
    ):
        after = 0
        for _ in range(1000):
            if (place := clients.read_inbox(island, who, after)) == after:
                break
            after = after if place is None else place


def record(folder, options):
    out, lab = folder / "record", folder / "lab"
    out.mkdir()
    cores = sorted(os.sched_getaffinity(0))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["cc", "-O2", "-o", folder / "lookups", HERE / "lookups.c"], check=True)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", folder / "slow.so", HERE / "slow.c"], check=True
    )
    world.grow(options.names)
    world.write_scenario(folder, options)
    world.write_questions(out, options.seed, "drain" in options.faults)
    # Nine JVMs that keep restarting would spend a few shared cores on compiling.
    os.environ.setdefault(
        "INTERISLAND_JAVA_OPTIONS", "-Xmx1g" + " -XX:TieredStopAtLevel=1" * (not options.own_cores)
    )
    share = 3 * options.own_cores
    if share:
        os.sched_setaffinity(0, cores[share + 1 :])
    program = ["last-0.4"] if "switch" in options.faults else []
    subprocess.run(
        [PRODUCT, *program, "lab", "up", folder / "scenario.toml", "--dir", lab],
        check=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    endpoints = json.loads((lab / "endpoints.json").read_text())
    clients = Clients(out, endpoints)
    clients.confirms = options.confirms
    operator = Operator(clients, lab, PRODUCT, options)
    for n, node in enumerate(operator.members["mars"] if share else []):
        operator.cpus[node] = ",".join(
            map(str, cores[n * options.own_cores :][: options.own_cores])
        )
    operator.take_over()
    first = {
        zone: clients.transfer(operator.members[origin][0], zone)
        for zone, (origin, *_) in world.ZONES.items()
    }
    clients.begin = now()
    clients.end = clients.begin + options.seconds * 1_000_000
    clients.note(
        "begin",
        options={k: str(v) if k == "keep" else v for k, v in vars(options).items()},
        end=clients.end,
        unix=time.time(),
        nodes={island: clients.island(island) for island in world.WHOLE},
    )

    def look_up(island, rate, overload=0):
        world.write_rates(folder / f"{island}.rates", options.seed, options.seconds, rate, overload)
        own = ["taskset", "-c", str(cores[share])] if share and island == "mars" else []
        wiring = operator.wiring if island == "mars" else None
        addresses = (
            wiring.addresses if wiring else dict.fromkeys(clients.island(island), "127.0.0.1")
        )
        subprocess.run(
            [
                *(wiring.enter if wiring else []),
                *own,
                "nice",
                "-n",
                "-10",
                folder / "lookups",
                out / "questions.bin",
                out / f"{island}.mix",
                folder / f"{island}.rates",
                out / island,
                (machines.HOSTS if wiring else SOURCES)[0],
                *(f"{address}:{clients.port(node)}" for node, address in addresses.items()),
            ],
            check=True,
        )

    def process(jobs):
        started = multiprocessing.Process(target=side_by_side, args=(clients, jobs))
        started.start()
        return started

    load = [
        process(
            [
                partial(look_up, "mars", options.rate, options.overload),
                partial(look_up, "earth", 500),
                partial(look_up, "luna", 300),
            ]
        ),
        process(
            [
                partial(clients.write, zone, w, 0.15 if zone == "mars." else 0.4)
                for zone in world.LIVE
                for w in range(world.WRITERS)
            ]
        ),
        process(
            [
                partial(clients.write_large, zone, options.large)
                for zone in ("big.mars.", "big.earth.")
                if options.large
            ]
        ),
        process(
            [
                partial(clients.ask_http, island, period, fresh)
                for island, period in (
                    ("mars", 0.04),
                    ("mars", 0.04),
                    ("luna", 0.1),
                    ("earth", 0.2),
                )
                for fresh in (0.03, 0.7)
            ]
            + [
                partial(clients.revisit, island, 0.05)
                for island in ("mars", "mars", "luna", "earth")
            ]
        ),
        process(
            [partial(clients.ask_tcp, island, 0.1) for island in ("mars", "mars", "earth", "luna")]
            + [partial(clients.watch, node) for node in clients.nodes]
        ),
    ]
    # A backlog takes long to read, so its zone has secondaries of its own.
    drained = {"big.earth.": first.pop("big.earth.")}
    followers = [
        process([partial(clients.follow_zones, island, drained)]) for island in ("earth", "mars")
    ] + [
        process(
            [partial(clients.follow_zones, island, dict(first))]
            + [
                partial(clients.follow_inbox, island, f"r{n}")
                for n in range(READERS if island == "mars" else 1)
            ]
        )
        for island in world.WHOLE
    ]
    side_by_side(clients, operator.jobs())
    for each in load:
        each.join()
    if operator.wiring:
        clients.note("xdp", by_socket=operator.wiring.replies_by_socket())
        operator.wiring.stand_for_hosts()
    for node in list(operator.processes):
        operator.await_health(node)
    operator.subscribe_again()
    settle(clients, operator, options.settle)
    time.sleep(3 + 3 * options.delay)
    for each in [
        process([partial(read_back, clients, operator, island)]) for island in world.WHOLE
    ]:
        each.join()
    settle(clients, operator, 20)
    clients.over.value = 1
    for each in followers:
        each.join()
    clients.note("over")
    with urllib.request.urlopen(endpoints["emulator"] + "/v1/links") as links:
        clients.note("links", reply=json.load(links))
    for each in [
        process([partial(read_inboxes, clients, operator, island)]) for island in world.WHOLE
    ]:
        each.join()
    for node in list(operator.processes):
        operator.kill(node)
    subprocess.run([PRODUCT, "lab", "down", "--dir", lab], capture_output=True)
    for log in [*lab.glob("*.log"), *lab.glob("orbiter/node.log")]:
        shutil.copy(log, out)
    os.sched_setaffinity(0, cores)
    if options.keep:
        shutil.copytree(out, options.keep)
    return out


if __name__ == "__main__":
    options = arguments()
    if "RECORD_FOLDER" not in os.environ:
        subprocess.run([PRODUCT, "--help"], stdout=subprocess.DEVNULL, check=True)
        if "switch" in options.faults:
            for last in ("last-0.4", "last-0.6", "last-0.7"):
                subprocess.run([PRODUCT, last, "--help"], stdout=subprocess.DEVNULL, check=True)
        with tempfile.TemporaryDirectory() as folder:
            command = [
                "unshare",
                "-nmpf",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-u",
                *sys.argv,
            ]
            code = subprocess.run(command, env=os.environ | {"RECORD_FOLDER": folder}).returncode
            time.sleep(0.5)
        sys.exit(code)
    assert os.getpid() == 1, "RECORD_FOLDER is set outside the namespaces"
    try:
        code = judge.report(judge.Judge(record(Path(os.environ["RECORD_FOLDER"]), options)))
    except Exception:
        traceback.print_exc()
        code = 2
    sys.stdout.flush()
    os._exit(code)
