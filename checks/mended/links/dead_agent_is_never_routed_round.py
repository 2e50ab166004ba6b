"""Input: Earth and Mars are joined by two orbiters, each a bundle agent reached by STCP as docs/guide/ion.md says. All four links are always
open and lose nothing. The way through the first is a little shorter. All works. The first orbiter then dies. Earth takes an update,
and a host on Mars misses a name.
Fault: Not one bundle is given to the second orbiter. The update never arrives and the ticket is never answered, for as long as the plan
has the dead orbiter's contacts. The same follows if the first way is a direct link that is cut (--direct), or the agents use UDP (--udp).
Right: The failed link is routed round, as it is when the second orbiter is a relay.
Promises: F1 ("if some planned route works each way"), F8 ("a failed link is routed round"), B14, B17; docs/guide/ion.md ("can stand in for a relay").
Cause: Backlog finds the detour, but keeps only its next custodian, which is Mars either way. Link.sendOne takes the first hop from
Timing.window, whose Custodians.between knows nothing of failed links.
With --control, the second orbiter is a relay. With --spare, it is the second agent that dies. Both pass.
After the fault the script takes the first way out of the plan, to show that the second worked all along. WAIT_S sets the patience.
Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
from fleet_rig import *
import socket
import struct
from specs_rig import destination, spawn

DIRECT, UDP, SPARE = (flag in sys.argv for flag in ("--direct", "--udp", "--spare"))
PATIENCE = int(os.environ.get("WAIT_S", 180))
ROUTES = {1: address("earth"), 2: address("mars")}


class Agent:
    """Passes each bundle on to the island that it is for."""

    def __init__(self, name):
        self.ip, self.count, self.dead, self.sockets = address(name), 0, False, []
        spawn(self.datagrams if UDP else self.listen)

    def datagrams(self):
        port = socket.socket(type=socket.SOCK_DGRAM)
        port.bind((self.ip, 4556))
        while (bundle := port.recv(65535)) and not self.dead:
            if bundle[0] == 0x9F:
                self.count += 1
                port.sendto(bundle, (ROUTES[destination(bundle)], 4556))

    def own(self, connection):
        self.sockets.append(connection)
        return connection

    def listen(self):
        server = self.own(socket.create_server((self.ip, 4456)))
        try:
            while True:
                spawn(self.read, self.own(server.accept()[0]).makefile("rb"))
        except OSError:
            pass

    def read(self, stream):
        out = None
        while len(head := stream.read(4)) == 4:
            bundle = stream.read(struct.unpack("!I", head)[0])
            self.count += bool(bundle)
            while bundle and not self.dead:
                try:
                    out = out or self.own(
                        socket.create_connection((ROUTES[destination(bundle)], 4456))
                    )
                    out.sendall(head + bundle)
                    break
                except OSError:
                    out = time.sleep(0.1)

    def die(self):
        self.dead = True
        for each in self.sockets:
            try:
                each.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


agents = {name: Agent(name) for name in ["first"] * (not DIRECT) + ["second"] * (not CONTROL)}
first_way = (
    link("earth", "mars")
    if DIRECT
    else link("earth", "first", delay=0) + link("first", "mars", delay=0.05)
)
second_way = link("earth", "second", delay=0) + link("second", "mars", delay=0.1)
together(
    [
        init_command(
            "earth",
            1,
            {"earth.": "", "far.earth.": "www A 192.0.2.7\nrare A 192.0.2.8"},
            ["mars" if DIRECT else "first", "second"],
        ),
        init_command(
            "mars",
            2,
            {"mars.": ""},
            ["earth" if DIRECT else "first", "second"],
            "--replicate earth.",
        ),
    ]
    + [
        f"{II} init second --relay --dir second --number 3 --host {address('second')} "
        f"--neighbour earth={IPS['earth']}:4556 --neighbour mars={IPS['mars']}:4556"
    ]
    * CONTROL
)
own = ["earth", "mars"] + ["second"] * CONTROL
parties = "".join(open(f"{name}/party.toml").read() + "\n" for name in own)
parties += "".join(
    f'[parties.{name}]\nnumber = {number}\nkind = "agent"\n'
    for number, name in enumerate(agents, 5)
)
for name in own:
    open(f"{name}/federation.toml", "w").write(parties + first_way + second_way)
for name in ("earth", "mars") * (not UDP):
    config = pathlib.Path(f"{name}/{name}-1.toml")
    text = f'link_stcp = "{IPS[name]}:4456"\n' + config.read_text()
    for agent in agents.values():
        text = text.replace(f'"{agent.ip}:4556"', f'"stcp://{agent.ip}:4456"')
    config.write_text(text)
if CONTROL:
    bg(f"{II} node {glob.glob('second/second*.toml')[0]}", "second.log")
run("earth", "mars")
update("earth", "earth.", "before.earth. 300 IN A 192.0.2.1")
assert wait(
    lambda: look("mars", "before.earth.").values and look("mars", "www.far.earth.").values, 60
), sh("tail *.log")
time.sleep(3)

if DIRECT and not SPARE:
    cut("earth", "mars")
else:
    agents["second" if SPARE else "first"].die()


def given():
    return agents["second"].count if "second" in agents else 0


before, began = given(), time.monotonic()
update("earth", "earth.", "after.earth. 300 IN A 192.0.2.2")


def state():
    return (look("mars", "after.earth."), look("mars", "rare.far.earth."))


def through():
    return time.sleep(0.5) or all(each.values for each in state())


right = wait(through, PATIENCE)
figure = f"after {time.monotonic() - began:.0f} s Mars gives {state()}; Earth's alarms: {alarms('earth')}"
if not right:
    figure += f"; the second agent was given {given() - before} bundles"
    open("plan.toml", "w").write(second_way)
    print(do("earth", "plan replace plan.toml").strip())
    began = time.monotonic()
    figure += f"; with the first way out of the plan, both arrive: {wait(through, 120)}, in {time.monotonic() - began:.0f} s"
verdict(right, figure)
