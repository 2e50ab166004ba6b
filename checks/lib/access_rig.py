"""One gateway of a given memory size, in rig.py's namespaces. Run scripts from a clone's root."""
import http.client

from fleet_rig import *


def gateway(mib, zones={"earth.": ""}):
    init("earth", 1, address("earth"), zones)
    form("earth")
    return launch(mib)


def launch(mib):
    NODES["earth"] = bg(
        f"env INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM={mib}m {II} node earth/earth-1.toml", "earth.log"
    )
    wait(
        lambda: NODES["earth"].poll() is not None
        or ask(EARTH, "earth.", "SOA", timeout=0.3).answer,
        60,
    )
    return NODES["earth"]


def call(path, body=None, seconds=100):
    try:
        c = http.client.HTTPConnection(EARTH, 8053, timeout=seconds)
        try:
            c.request(
                "GET" if body is None else "POST",
                path,
                body,
                {"Authorization": "Bearer " + open("earth/operator.token").read().strip()},
            )
        except (BrokenPipeError, ConnectionResetError):
            pass
        r = c.getresponse()
        return r.status, r.read()
    except Exception as e:
        return 0, repr(e).encode()


def lines(transactions):
    return "".join(json.dumps({"zone": "earth.", **t}) + "\n" for t in transactions).encode()


def show(what, reply):
    print(time.strftime("%T"), what, reply[0], len(reply[1]), reply[1][:200])
    if reply[0] == 0:
        time.sleep(1)
    if NODES["earth"].poll() is not None:
        verdict(
            False,
            f"the gateway ended with {NODES['earth'].poll()} at '{what}': "
            + sh("tail -n 2 earth.log"),
        )
    return reply[0]
