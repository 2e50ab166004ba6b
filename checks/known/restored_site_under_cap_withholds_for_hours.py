"""Input: A site holds headquarters' zone whole, over a short link that is always open, with `max_bytes_per_day = 16000`. It is
  restored, started at once, and resumed. Nothing changes at headquarters. The lab's clock runs fast; real time gives the same.
Fault: The two islands talk at once, and the cap has room. But every name of the replica gets a ticket for 109 minutes, and no such
  ticket is answered, though its `expected` is seconds away. It lasts until the next heartbeat has its turn under the cap.
Right: The replica answers within half an hour, which is thousands of round trips. With no cap it takes under a minute.
Cause (by reading): Recovery.confirm needs a heartbeat that was made after the restore. The feed, opened anew, gets the origin's last
  one, which is older if the site is back within a minute. The next ones are pulses, which PulseSender.takeScarceTurn drops.
  Partials.want sends no request for a name of a withheld zone.
With --control the link has no cap. With --measure the script waits to see how long it lasts.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from recovery_rig import *

SPEED = 4
cap = {} if CONTROL else {"max_bytes_per_day": 16000}
islands = {
    "hq": island("hq.", [write_zone(D, "hq.", "www A 192.0.2.1")], nodes=1),
    "site": island("site.", [write_zone(D, "site.")], ["hq."], nodes=1),
}


class FastLab(Lab):
    def do(self, *words, **more):
        if words[0] == "up":
            words[1].write_text(f"speed = {SPEED}\n" + words[1].read_text())
        super().do(*words, **more)


lab = FastLab(islands, [contact("hq", "site", 0.35, **cap)])
assert wait(lambda: values(lab.query("site", "www.hq.")), 30), "the site has no replica"
lab.order("site", "backup", D / "site.backup")


def age():
    return lab.get("site", "/v1/lookup?name=www.hq&type=A")[1]["age_s"]


# Two idle heartbeats come, and the restore follows the second. No other is made before the site is back.
for _ in range(2):
    assert wait(lambda: age() > 30, 30) and wait(lambda: age() < 20, 30), "no heartbeat came"
heard = time.monotonic()
lab.stop("site-1")
run("restore", D / "site.backup", lab.config("site"), "--replace")
lab.start("site-1")
lab.order("site", "resume", "--all")
assert (time.monotonic() - heard) * SPEED < 55, "the restore took longer than a heartbeat's pause"
lab.do("speed", 100)
began = time.monotonic()


def minutes():
    return round((time.monotonic() - began) * 100 / 60)


def served():
    return time.sleep(0.4) or values(lab.query("site", "www.hq."))


right = wait(served, 18)
alarms = lab.alarms("site") + lab.alarms("hq")
assert right or not {"link-silent", "link-capped"} & set(alarms), f"the link was not free: {alarms}"
late = right or ("--measure" in sys.argv and wait(served, 150))
verdict(
    right,
    f"after {minutes()} minutes the replica "
    + ("answers" if late else f"still misses: {errors(lab.query('site', 'www.hq.'))} {alarms}"),
)
