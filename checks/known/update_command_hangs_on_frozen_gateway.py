"""Input: `interisland update --server URL` is run against a gateway that is frozen, as in a paused machine. Its kernel
still accepts connections.
Fault: The command never ends, and prints nothing. `interisland lookup` gives up after 5 s, with status 4. With several
servers, the same happens if the gateway freezes just after its health check, or is the last of the list.
Right: It ends in a bounded time, with status 4, or with 1 and a word that the outcome is not known.
Promise: O9, and "an update goes to the first healthy node" in docs/reference/commands.md.
Cause: ApiClient.healthyFirst does not check the last or only server, and ApiClient.post sets no read timeout and does
not look at the server's health again while it waits.
With --control, the gateway is killed in place of being frozen.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]
        os.kill(node["pid"], signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
        command = [
            PRODUCT,
            "update",
            "--server",
            node["http"],
            "--zone",
            "earth.",
            "--add",
            "www.earth. 300 IN A 10.0.0.1",
        ]
        began, code = time.monotonic(), None
        with suppress(subprocess.TimeoutExpired):
            code = subprocess.run(
                command, env=os.environ | {"INTERISLAND_TOKEN": lab.endpoints["token"]}, timeout=120
            ).returncode
        took = time.monotonic() - began
        with suppress(ProcessLookupError):
            os.kill(node["pid"], signal.SIGCONT)
        print(
            f"after {took:.0f} s the command "
            + ("was still waiting" if code is None else f"exited with {code}")
        )
        sys.exit(0 if code in (1, 4) else 1)
