"""Input: Three gateways take lookups, misses and updates. For 40 s the leader runs for only 9 ms in each 100, as under a CPU quota.
Fault: Most of its lookups are late. Yet it keeps the lead and passes /healthz, so a floating address stays there, and no alarm is raised.
Right: `short-of-cpu` names it, another gateway leads, and only its /healthz fails. It is healthy again within a minute of getting its CPU back.
With --control it is not starved. Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

gateways = island()
phase("", gateways, 10)
starved, *others = roles(gateways)
over = threading.Event()


def throttle():
    while not over.is_set():
        starved.process.send_signal(signal.SIGSTOP)
        time.sleep(0.091)
        starved.process.send_signal(signal.SIGCONT)
        time.sleep(0.009)


throttler = threading.Thread(target=(lambda: None) if CONTROL else throttle)
throttler.start()
phase(f"{starved.name} is starved", gateways, 40, rate=50, misses=1, updates=1)
alarms = [(a["kind"], a["subject"]) for a in others[0].status()["alarms"]]
leader, health = roles(gateways)[0], [get(g.ip, "/healthz")[0] for g in (starved, *others)]
over.set()
throttler.join()
seen = ("short-of-cpu", starved.name) in alarms and leader != starved and health == [503, 200, 200]
verdict(
    (CONTROL or seen) and wait(starved.healthy, 60),
    f"alarms: {alarms}; {leader.name} leads; /healthz gives {health}",
)
