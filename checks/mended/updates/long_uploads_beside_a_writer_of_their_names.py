"""Input: A gateway of 256 MiB gets 300,000 updates by `curl -T`, three times, while another client changes some of the same names. The first is from
  a file, the second by HTTP/2, and the third is killed. Then the other client changes the names that it had sent last.
Right: The first two are saved whole. The third undoes nothing, and the gateway keeps no part of any on its disk.
Run from the root of a checkout. Exits 1 if anything else happens."""
import glob
import random
from changes_rig import *

COUNT = 300_000
os.environ["INTERISLAND_JAVA_OPTIONS"] = "-XX:MaxRAM=256m"
node = one()
assert wait(lambda: call("/v1/updates", line(["warm.earth. 60 A 10.0.0.1"]))[0] == 200)
CURL = f"curl -sS --noproxy '*' -H 'Authorization: Bearer {tok()}' -X POST http://{EARTH}:8053/v1/updates"
writing = [True]


def record(i, host):
    return f"h{i}.earth. 60 A 10.0.0.{host}"


def write():
    while writing:
        call("/v1/updates", line([record(random.randrange(COUNT), 9)]))
        time.sleep(0.02)


def fill(host):
    open("body", "wb").writelines(
        line([record(i, host)], [record(i, host - 1)]) for i in range(COUNT)
    )


threading.Thread(target=write, daemon=True).start()
saved = []
for host, options in (1, ""), (2, "--http2-prior-knowledge"):
    fill(host)
    began = time.monotonic()
    saved.append(json.loads(sh(f"{CURL} {options} -T body", 300)).get("applied"))
    print(f"{saved[-1]} in {time.monotonic() - began:.1f} s")
writing.clear()

fill(3)
upload = bg(f"{CURL} -T body", "curl.log")
assert wait(lambda: "10.0.0.3" in seen("h0.earth."))
upload.kill(), upload.wait()
later = range(0, COUNT, 5000)
assert call("/v1/updates", line([], [record(i, 3) for i in later]))[0] == 200
time.sleep(10)
undone = [i for i in later if "10.0.0.3" in seen(f"h{i}.earth.")]
kept = [f for f in glob.glob(f"/proc/{node.pid}/fd/*") if "upload-" in os.path.realpath(f)]
verdict(
    saved == [COUNT, COUNT] and not undone and not kept,
    f"saved {saved}; the dead client undid {undone}; {len(kept)} files are kept",
)
