"""Input: Five gateways, with no updates. A follower's disk hangs (fsfreeze), and it goes on answering. Another gateway is refilled.
Fault: From then on the first refuses every lookup until its disk is back, though its view is current. On 0.5.0 it goes on answering.
Its /healthz fails, and the other four answer, so this is minor.
Right: It answers.
Promises: N6 and A6, loosely.
Cause: SenderFolders.admits drops every peer that knows of a later refill, and only the raft loop, which waits for the disk, tells the fence of one.
--control restarts the other gateway on its folder.
Run as root, with loop devices, from the root of a checkout. Exits 1 while the fault is there."""
from core_rig import *

earth = Island(5, {"earth.": ""}, disk_mib=900)
earth.start(*earth.members)
assert earth.well(*earth.members, seconds=120)
time.sleep(3)
leader = earth.leader()
hung, other = [i for i in earth.members if i != leader][:2]
must(f"fsfreeze -f disk{hung}")
try:
    time.sleep(3)
    earth.kill(other)
    if "--control" not in sys.argv:
        shutil.rmtree(earth.data(other))
    earth.start(other)
    assert earth.well(other)
    time.sleep(3)
    right = wait(lambda: serial(address(hung), "earth.") == 1, 10)
finally:
    must(f"fsfreeze -u disk{hung}")
verdict(right, f"the gateway whose disk hangs {'answers' if right else 'refuses every lookup'}")
