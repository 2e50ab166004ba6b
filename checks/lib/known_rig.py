"""Restores, and BIND as a primary or a resolver, for the islands of fleet_rig."""
import glob
from fleet_rig import *


def restore(name, backup, keep_folder=False, more=""):
    """Restores a lone gateway and starts it. Gives what `restore` printed, or None if it refused."""
    stop(name)
    if not keep_folder:
        shutil.rmtree(f"{name}/data")
    done = sp.run(
        f"{II} restore {backup} {name}/{name}-1.toml {'--replace' * keep_folder} {more}",
        shell=True,
        stdin=sp.DEVNULL,
        stdout=sp.PIPE,
        stderr=sp.STDOUT,
        text=True,
        timeout=120,
    )
    print(done.stdout.strip())
    assert done.returncode == 0 or keep_folder and done.returncode == 1, done.stdout
    if done.returncode:
        return None
    run(name)
    return done.stdout


def watch(name, asked, rtype, wrong, seconds):
    """The first reply that is wrong, or else the last one in that time."""
    seen = []
    wait(lambda: seen.append(look(name, asked, rtype)) or wrong(seen[-1]), seconds)
    assert seen, f"{name} does not reply"
    return seen[-1]


def is_older(serial, than):
    return serial is not None and 0 < (than - serial) % 2**32 < 2**31


def bind(ip, files, options="recursion no;"):
    """Starts BIND with these zones, which anyone may transfer and update. It sends no NOTIFY."""
    tools("named")
    sh(f"ip addr add {ip}/32 dev lo")
    zones = "".join(
        f'zone "{zone}" {{ type primary; file "{file}"; allow-transfer {{ any; }}; allow-update {{ any; }}; }};\n'
        for zone, file in files.items()
    )
    open(f"{ip}.conf", "w").write(
        f'options {{ directory "{D}"; pid-file none; session-keyfile none; listen-on {{ {ip}; }}; listen-on-v6 {{ none; }}; notify no;\n'
        f"  dnssec-validation no; allow-query {{ any; }}; max-ixfr-ratio unlimited; {options} }};\ncontrols {{ }};\n{zones}"
    )
    server = bg(f"named -g -n 1 -c {D}/{ip}.conf", f"{ip}.log")
    assert wait(lambda: all(ask(ip, zone, "SOA", timeout=0.5).answer for zone in files)), open(
        f"{ip}.log"
    ).read()
    return server


def edit(ip, zone, how, *record):
    message = dns.update.UpdateMessage(zone)
    getattr(message, how)(*record)
    assert dns.query.tcp(message, ip, 10).rcode() == 0, "BIND refused the update"


def notify(name, zone, source):
    message = dns.message.make_query(zone, "SOA", flags=dns.flags.AA)
    message.set_opcode(4)
    dns.query.udp(message, IPS[name], 5, source=source)


def serials_after(ip, zone, serial, tsig=None):
    """The serials that an IXFR from this one steps through. A whole zone gives only its own."""
    out = sh(f"dig @{ip} {zone} IXFR={serial} +noall +answer " + (f"-y {tsig}" if tsig else ""))
    return sorted({int(each) for each in re.findall(r"\sSOA\s+\S+ \S+ (\d+)", out)} - {serial})


def set_clock(name, ahead_s):
    with open(f"{name}.clock.new", "w") as file:
        file.write(f"+{ahead_s}\n")
    os.replace(f"{name}.clock.new", f"{name}.clock")


def run_with_clock(name, ahead_s):
    """Starts a gateway under libfaketime, so that set_clock steps its wall clock. Its timers stay right."""
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert library, "libfaketime is not installed"
    must("mount -t tmpfs none /dev/shm")  # it leaves files there
    set_clock(name, ahead_s)
    more = {
        "LD_PRELOAD": library[0],
        "FAKETIME_TIMESTAMP_FILE": str(D / f"{name}.clock"),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    NODES[name] = sp.Popen(
        f"exec {II} node {name}/{name}-1.toml --form",
        shell=True,
        env=os.environ | more,
        stdout=open(f"{name}.log", "a"),
        stderr=sp.STDOUT,
    )
    assert wait(lambda: get(name, "/v1/status")["answering"], 90), open(f"{name}.log").read()
