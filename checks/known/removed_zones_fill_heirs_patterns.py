"""Input: Luna hides 20 patterns of its own. Earth hides *.lab.earth., where 990 short-lived zones have come and gone and vault.lab.earth.
is left. The suffix moves to Luna, which adds vault.lab.earth. from its file. Earth is then taken out of the federation.
Fault: The dead zones take all of Luna's patterns and the live one gets none. `hide` is refused at Luna, for any zone, and once Earth has left
Tharsis reads the vault's records. Nobody ordered `publish`.
Right: "the old origin also names its hidden zones under it to the new one, which hides them" (docs/design/feeds.md).
Promises: G13, O4.
Cause: HiddenMoves.foremost puts live zones first, but HiddenMoves.hear sorts them among the removed ones, and Hiding.followMoves keeps
the first that fit. MAX_REMOVED = 990 leaves room only if the heir's own patterns and the live zones are ten at most.
With --control only 100 zones were removed. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from concurrent.futures import ThreadPoolExecutor
from lab import *


def order(at, *words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", at],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def step(done):
    need(done.returncode == 0, f"no verdict: {done.args[1:3]} failed: {done.stderr.strip()}")
    return done.stdout


def come_and_go(number):
    zone, token = f"job{number}.lab.earth.", {"Authorization": "Bearer " + lab.endpoints["token"]}
    for path, body in (
        (f"add?zone={zone}", Path(write_zone(f, zone)).read_bytes()),
        (f"remove?zone={zone}", b""),
    ):
        code, said = http(f"{earth['http']}/v1/admin/zones/{path}", body, **token)
        need(code == 200, f"no verdict: {path}: {code} {said}")


def leaks():
    seen = 0
    for _ in range(12):
        time.sleep(0.5)
        seen += "10.66.66.66" in values(lab.ask(tharsis, "db.vault.lab.earth."))
    return seen


with scratch() as f:
    islands = {
        name: island(name + ".", [write_zone(f, name + ".")], nodes=1)
        for name in ("luna", "earth", "tharsis")
    }
    with lab_up(
        f, islands, [contact(a, b, 0.05) for a in islands for b in islands if a < b]
    ) as lab:
        luna, earth, tharsis = (lab.nodes(name)[0] for name in islands)
        step(order("luna", "hide", *[f"own{n}.luna." for n in range(20)]))
        step(order("earth", "hide", "*.lab.earth."))
        vault = write_zone(f, "vault.lab.earth.", "db A 10.66.66.66")
        step(order("earth", "zone", "add", vault))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(come_and_go, range(100 if "--control" in sys.argv else 990)))
        (f / "party.toml").write_text(
            step(order("luna", "party", "export", "luna")).replace(
                '["luna."]', '["luna.", "lab.earth."]'
            )
        )
        step(order("luna", "party", "add", f / "party.toml"))
        time.sleep(8)
        step(order("luna", "zone", "add", vault))
        step(order("earth", "zone", "remove", "vault.lab.earth.", "--force"))
        before = leaks()
        print(
            "Luna's alarms:",
            [
                a["kind"]
                for a in http(
                    luna["http"] + "/v1/status", Authorization="Bearer " + lab.endpoints["token"]
                )[1]["alarms"]
            ],
        )
        hide = order("luna", "hide", "new.luna.")
        print("`hide` at Luna says:", hide.stderr.strip() or "done")
        step(order("luna", "party", "remove", "earth"))
        after = leaks()
        print(
            f"of 12 lookups at Tharsis, {before} got the hidden record after the move, and {after} once Earth had left"
        )
        sys.exit(1 if before or after else 0)
