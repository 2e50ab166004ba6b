"""Input: Three gateways that know each other by host names are stopped. The names get other addresses, and they start again.
Fault: [members] takes no host name.
Right: They answer and save an update within 40 s, with no edit of [members].
Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

NUMBERS = 1, 2, 3
init("earth", 1, ",".join(f"127.0.1.{i}" for i in NUMBERS), {"earth.": ""})
must(r"sed -i -E 's/127\.0\.1\.(.):7053/gateway-\1.test:705\1/' earth/earth-?.toml")
os.environ["INTERISLAND_JAVA_OPTIONS"] = f"-Djdk.net.hosts.file={D}/hosts"
epoch = re.search(r"--epoch \d+", sh(f"{II} form earth/earth-1.toml"))[0]
for i in NUMBERS[1:]:
    must(f"{II} form earth/earth-{i}.toml {epoch}")

for net in 1, 2:
    with open("hosts", "w") as hosts:
        hosts.writelines(f"127.0.{net}.{i} gateway-{i}.test\n" for i in NUMBERS)
    must(rf"sed -i 's/127\.0\.1\./127.0.{net}./' earth/earth-?.toml")
    nodes = [bg(f"{II} node earth/earth-{i}.toml", f"earth-{i}.log") for i in NUMBERS]
    addresses = [f"127.0.{net}.{i}" for i in NUMBERS]
    if not wait(lambda: all(serial(ip, "earth.") == net for ip in addresses), 40):
        verdict(False, sh("tail earth-?.log"))
    print(order(f"update --zone earth. --add 'n{net}.earth. 60 IN A 10.0.0.1'", ip=addresses[0]))
    saved = all(serial(ip, "earth.") == net + 1 for ip in addresses)
    for node in nodes:
        node.terminate()
        node.wait()
verdict(saved, f"the update at the new addresses is {'shown' if saved else 'not shown'}")
