"""Input: Three gateways write their standard error to pipes, as under a container runtime or a log shipper. The collector stops reading,
and its pipes fill. A little later the leader is killed and started again, with a log that works, as a new container has.
Fault: Each other gateway logs the new leader, and the thread that runs Raft waits in that write. So one restart stops all updates, and the
restarted gateway cannot come back, until the collector reads again. The two that are stuck pass /healthz, and /v1/status hangs there.
Right: A log that nobody reads costs log lines. Updates resume within 1 s of the kill (3 s is allowed), and lookups and tickets go on.
Cause: slf4j-simple writes to System.err on the caller's thread, under one lock. Participant logs "leads in term" in a step of the raft
loop, and Alarms.raise and clear log on whichever thread calls them.
With --control the collector goes on reading. --stacks prints the threads that wait. Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

reading = threading.Event()
reading.set()


def collect(gateway):
    outlet, gateway.stderr = os.pipe()

    def copy():
        while reading.wait():
            if select.select([outlet], [], [], 0.05)[0]:
                open(gateway.name + ".log", "ab").write(os.read(outlet, 65536))

    threading.Thread(target=copy, daemon=True).start()


def fill(gateway):
    """Stands for the 64 KiB that it would write in time."""
    inlet = os.open(f"/proc/self/fd/{gateway.stderr}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        for _ in range(1 << 20):
            os.write(inlet, b"\n")
    except BlockingIOError:
        pass


gateways = island(prepare=collect)
phase("", gateways, 5)
leader, *others = roles(gateways)
if not CONTROL:
    reading.clear()
    time.sleep(0.2)
    for gateway in others:
        fill(gateway)
phase("before the restart", gateways, 5)


def restart():
    leader.process.kill()
    leader.process.wait()
    leader.stderr = None
    time.sleep(1)
    leader.start()


seen = phase(f"{leader.name} restarts", gateways, 20, during=restart)
if "--stacks" in sys.argv:
    java = os.path.dirname(os.readlink(f"/proc/{others[0].process.pid}/exe"))
    for stack in sh(f"{java}/jcmd {others[0].process.pid} Thread.print", 20).split("\n\n"):
        if "slf4j" in stack:
            print(
                *[
                    line
                    for line in stack.splitlines()
                    if line.startswith('"') or "at interisland" in line
                ][:6],
                sep="\n",
            )
reading.set()
time.sleep(3)
phase("the collector reads again", gateways, 5)
updates, tickets, late = seen.gap("update"), seen.gap("miss"), seen.late("lookup", *others)
verdict(
    max(updates, tickets) < 3 and late < 5,
    f"of 20 s, {updates:.1f} had no update and {tickets:.1f} no ticket; at the two others {late:.1f}% of lookups were late or refused, "
    f"and /healthz failed {seen.failed('health', *others)} times; {lost_tickets(leader)} of {len(TICKETS)} tickets were lost",
)
