"""Input: Three gateways take 21 updates a second. One follower's syncs take 500 ms, as on a failing or throttled disk, which costs the
other two nothing. Then the sound follower is killed, and stays down for 40 s.
Fault: The leader steps down, and the two that run elect nobody, term after term. No update is saved until the third gateway is back.
Right: A majority runs, so updates go on at the slow disk's pace, as they do when both disks are slow.
Cause: RaftClock stretches timeouts only by a node's own syncs. The sound node leads, and then stands, with the timeouts of a fast disk.
It gives up each term before the slow voter has synced its vote. The slow node, whose log is shorter, cannot win.
With --control the leader's disk is made as slow as the follower's. --ms=N sets the sync time.
Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

MS = next((int(word[5:]) for word in sys.argv if word.startswith("--ms=")), 500)
gateways = island()
phase("", gateways, 5)
leader, slow, sound = roles(gateways)
slow.slow(MS)
phase(f"{slow.name}'s syncs take {MS} ms", gateways, 6)


def terms():
    return leader.status()["cluster"]["term"]


before = terms()


def strike():
    time.sleep(1)
    sound.process.kill()
    leader.slow(MS * CONTROL)


def watch():
    strike()
    for _ in range(38):
        time.sleep(1)
        led.append(any(g.status()["role"] == "leader" for g in (leader, slow)))


led = []
seen = phase(f"{sound.name} is killed", [leader, slow], 40, during=watch)
saved = sum(row[4] == "ok" and row[2] > seen.began + 1.5 for row in seen.of("update"))
passed = terms() - before
sound.start()
for gateway in gateways:
    gateway.mend()
assert wait(lambda: all(g.healthy() for g in gateways), 60)
time.sleep(3)
verdict(
    sum(led) > 30,
    f"in 39 s with a majority running, {saved} updates were saved and {passed} terms passed; "
    f"there was a leader at {sum(led)} of {len(led)} looks; {lost_tickets(sound)} of {len(TICKETS)} tickets were lost",
)
