"""A Knot primary that generates a catalog."""

from rig import *
import itertools

CONTROL = "--control" in sys.argv
KNOT = "127.0.9.3"
SERIALS = itertools.count(1)


def configure(members, signed):
    """Lets loopback addresses transfer, with Earth's key if `signed`. The members are labels below `earth.`.
    The control writes the catalog as an ordinary zone, which Knot lets anyone query."""
    algorithm, name, secret = keytext().split(":")
    with_key = f"    key: {name}\n" * signed
    text = (
        f"server:\n  listen: {KNOT}@53\n  rundir: {D}/knot\ndatabase:\n  storage: {D}/knot\n"
        f"key:\n  - id: {name}\n    algorithm: {algorithm}\n    secret: {secret}\n"
        f"remote:\n  - id: gateway\n    address: {EARTH}\n    via: {KNOT}\n{with_key}"
        f"acl:\n  - id: copy\n    address: 127.0.0.0/8\n    action: transfer\n{with_key}"
        f"template:\n  - id: default\n    storage: {D}/knot\n    acl: copy\n    notify: gateway\n"
        "zone:\n  - domain: catalog.invalid\n" + "    catalog-role: generate\n" * (not CONTROL)
    )
    if CONTROL:
        open("knot/catalog.invalid.zone", "w").write(
            HEAD.format("catalog.invalid.", next(SERIALS))
            + 'version TXT "2"\n'
            + "".join(f"{label}.zones PTR {label}.earth.\n" for label in members)
        )
    for label in members:
        open(f"knot/{label}.earth.zone", "w").write(HEAD.format(label + ".earth.", 1))
        text += (
            f"  - domain: {label}.earth\n"
            + "    catalog-role: member\n    catalog-zone: catalog.invalid\n" * (not CONTROL)
        )
    open("knot.conf", "w").write(text)


def follow_catalog(members, signed):
    """Starts Earth and Knot, and has the one follow the other's catalog. Gives a function that changes the members."""
    tools("knotd")
    one()
    os.mkdir("knot")
    must(f"ip addr add {KNOT}/32 dev lo")
    configure(members, signed)
    knot = bg("knotd -c knot.conf", "knot.log")
    assert wait(lambda: serial(KNOT, members[0] + ".earth.") == 1, 20), open("knot.log").read()
    time.sleep(1)
    said = order(
        f"primary add catalog.invalid. {KNOT} --catalog" + " --key-file earth/operator.key" * signed
    )
    assert wait(lambda: all(serial(EARTH, label + ".earth.") == 1 for label in members), 20), said

    def change(others):
        configure(others, signed)
        knot.send_signal(signal.SIGHUP)

    return change
