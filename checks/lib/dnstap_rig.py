"""A lone gateway that logs its lookups as dnstap, and serves DNS over TLS and HTTPS too."""
from tls_rig import *

TAP = D / "lookups.tap"


def logging(setting=f'dnstap = "{TAP}"'):
    tools("dig", "kdig", "curl")
    server_certificate("IP:" + EARTH)
    with_tls("chain.pem", "gateway.key")
    config = pathlib.Path("earth/earth-1.toml")
    config.write_text(setting + "\n" + config.read_text())
    form("earth")
    return run()


def run():
    node = start("earth", EARTH)
    assert node.up, open("earth.log").read()
    return node


def is_logged(label, file=TAP, seconds=8):
    """Whether the manual's `kdig -G` comes to show a lookup of this name below earth."""
    return wait(lambda: f";; {label}.earth." in sh(f"kdig -G {file}"), seconds)


def goes_on(label):
    """Asks once a second, and says whether any of those lookups comes to be logged."""
    return any(ask(EARTH, f"{label}.earth.") and is_logged(label, seconds=1) for _ in range(12))


def dropped():
    return float(
        re.search(
            r"(?m)^interisland_dnstap_dropped_total (\S+)",
            sh(f"curl -s --noproxy '*' --cacert root.pem https://{EARTH}:8053/metrics"),
        )[1]
    )
