"""Input: A gateway has the new package, and its island has not been switched. The operator adds `wait_for_reply_s`, a key
that is new in 0.5, runs `interisland check`, and restarts the gateway.
Fault: `check` passes the file. The gateway then stops with "unknown key", since the last 0.4 runs its data.
Right: `check` refuses the key until the switch, or the gateway starts. Promise: docs/reference/commands.md.
With --control the key is `workers`, which 0.4 knows. Run from the root of a checkout. Exits 1 while the fault is there."""
import subprocess
import sys

from lab import PRODUCT, need, scratch


def run(*words):
    return subprocess.run(words, capture_output=True, text=True)


with scratch() as folder:
    site = folder / "earth"
    config = site / "earth-1.toml"
    run(PRODUCT, "last-0.4", "init", "earth", "--dir", site, "--number=1", "--host=127.0.0.1")
    need(run(PRODUCT, "last-0.4", "form", config).returncode == 0, "no verdict: no island of 0.4")
    key = "workers" if "--control" in sys.argv else "wait_for_reply_s"
    config.write_text(f"{key} = 1\n" + config.read_text())
    passed = run(PRODUCT, "check", config).returncode == 0
    alone = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    node = run(*alone, "timeout", "20", PRODUCT, "node", config)
    ran = node.returncode == 124
    need(ran or key in node.stderr, f"no verdict: {node.stderr}")
    print(f"check passes: {passed}; the gateway runs: {ran}")
    sys.exit(passed and not ran)
