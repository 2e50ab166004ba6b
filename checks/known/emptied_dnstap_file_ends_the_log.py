"""Input: The dnstap file of a running gateway is emptied, as logrotate's `copytruncate` or `: >FILE` does. Later the gateway is restarted.
Fault: The gateway writes on at its old offset, so the file begins with zeros and no reader opens it. Nothing is counted as dropped. After the restart
it takes its own file for "something else", and logs nothing more until the file is deleted. The status says "healthy" throughout.
Right: `kdig -G FILE` shows the later lookups, as docs/guide/monitoring.md says.
Cause: FrameStream.write never compares the file's size with its position, and FrameStream.resume then finds no START frame.
--control leaves the file alone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from dnstap_rig import *

node = logging()
assert goes_on("before"), sh("tail earth.log")
if not CONTROL:
    os.truncate(TAP, 0)
running, lost = goes_on("after"), dropped()
node.terminate()
node.wait()
run()
restarted = goes_on("restarted")
print(sh("grep -i dnstap earth.log | cut -c26-").replace(f"{D}/", ""))
verdict(
    running and restarted,
    f"later lookups can be read: {running}, with {lost:.0f} counted as dropped; after a restart: {restarted}",
)
