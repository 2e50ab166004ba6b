"""Islands of one gateway around a stand-in for a bundle agent, by STCP or with --tcpcl by TCPCL. The stand-in is specs_rig's, with any number of routes."""
from fleet_rig import *
import queue
import threading
import specs_rig

LAYER = "tcpcl" if "--tcpcl" in sys.argv else "stcp"
RARE = "".join(f"rare{i} A 192.0.2.7\n" for i in range(50))


class Agent(specs_rig.TcpclAgent if LAYER == "tcpcl" else specs_rig.StcpAgent):
    """It loses nothing, but for the bundles to and from the node numbers in `unreachable`. Those in `delays` are so many seconds away."""

    def __init__(self, routes):
        super().__init__(0)
        self.routes, self.unreachable, self.delays, self.connections = routes, set(), {}, 0
        for number in routes.keys() - self.queues.keys():
            self.queues[number], self.bytes[number] = queue.Queue(), 0
            specs_rig.spawn(self.forward, number)

    def keep(self, bundle):
        ends = {end[1][0] for end in specs_rig.item(bundle, 1)[0][3:5]}
        if self.unreachable & ends:
            return
        if delay := sum(self.delays.get(end, 0) for end in ends):
            threading.Timer(delay, super().keep, [bundle]).start()
        else:
            super().keep(bundle)

    def read(self, connection):
        self.connections += 1
        super().read(connection)


def around_agent(islands, plan, settings=""):
    """Starts the islands, numbered from 11 and each given as NAME: (zones, neighbours, options of init). The agent is `orbiter`."""
    agent = Agent({number: address(name) for number, name in enumerate(islands, 11)})
    IPS["orbiter"] = specs_rig.AGENT
    together(
        init_command(name, number, *rest) for number, (name, rest) in enumerate(islands.items(), 11)
    )
    text = (
        "".join(open(f"{name}/party.toml").read() + "\n" for name in islands)
        + '[parties.orbiter]\nnumber = 2\nkind = "agent"\n'
        + plan
    )
    for name in islands:
        open(f"{name}/federation.toml", "w").write(text)
        config = pathlib.Path(f"{name}/{name}-1.toml")
        config.write_text(
            f'{settings}\nlink_{LAYER} = "{IPS[name]}:4456"\n'
            + config.read_text().replace(
                f'"{specs_rig.AGENT}:4556"', f'"{LAYER}://{specs_rig.AGENT}:4456"'
            )
        )
    run(*islands)
    return agent


def seconds_until(name, asked, patience):
    """How long a host waits for a name, or None."""
    began = time.monotonic()
    return (
        round(time.monotonic() - began, 1)
        if wait(lambda: look(name, asked).values or time.sleep(0.2), patience)
        else None
    )
