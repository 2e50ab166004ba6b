"""A steady load on idle servers, and the CPU time that it takes from them."""

from harness.load import Figures, threads_for
from harness.machine import Failure, Server
from harness.network import Network

THREADS = 12
OUTSTANDING = 128
WARM_UP_S = 10


def measure(
    servers: list[Server],
    cpus: list[int],
    rate: int,
    seconds: int,
    asked: Figures,
    warm_up_s: int = WARM_UP_S,
    network: Network = Network(),
) -> Figures:
    """Asks each lookup once. A rate of 0 saturates the servers in a closed loop."""
    closed = {"outstanding": OUTSTANDING, "threads": len(cpus)}
    pace = {"rate": rate, "threads": min(len(cpus), threads_for(rate))} if rate else closed
    with network.load(cpus, target=[server.dns for server in servers], **asked, **pace) as load:
        load.start()
        cpu = []
        for second in (warm_up_s, warm_up_s + seconds):
            load.sleep_until(second)
            cpu.append(sum(server.cpu_seconds() for server in servers))
        tally = load.stop(warm_up_s)
    del tally.seconds[warm_up_s + seconds :]
    figures = tally.figures()
    if figures["wrong_answers"] or figures["older_serials"]:
        raise Failure(f"{servers[0].name} or its neighbours gave wrong answers")
    answers = max(1, figures["answered_per_s"]) * seconds
    return figures | {"cpu_us": (cpu[1] - cpu[0]) * 1e6 / answers}
