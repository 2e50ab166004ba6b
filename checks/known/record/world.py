"""The federation, its zones and the mix of questions.

Names in a zone: sN never change; nN, *.w and x.e change at random, also into aliases across zones; mN is writer N's mark;
gN is bulk, known only by digests; kN is the sample of the bulk that the model follows."""
import itertools
import random
import re
from array import array

import wire

BOUND_S, WRITERS, DYNAMIC = 12, 3, 24
# apex: origin, static names, first serial
ZONES = {
    "mars.": ("mars", 60_000, 2**32 - 300),
    "big.mars.": ("mars", 10, 1),
    "earth.": ("earth", 20_000, 1),
    "big.earth.": ("earth", 10, 1),
    "part.earth.": ("earth", 50_000, 2**32 - 500),
    "flip.earth.": ("earth", 2_000, 1),
    "secret.earth.": ("earth", 200, 1),
    "move.earth.": ("earth", 200, 1),
    "gone.earth.": ("earth", 200, 1),
    "luna.": ("luna", 200, 1),
}
WHOLE = {
    "earth": ["mars.", "big.mars.", "luna.", "move.earth."],
    "mars": ["earth.", "big.earth.", "flip.earth.", "secret.earth.", "move.earth.", "gone.earth."],
    "luna": ["mars.", "earth."],
}
LIVE = [zone for zone in ZONES if not zone.startswith("big.")]
OVERRIDE = "override.invalid."
OVERRIDDEN = [f"s{n}.{zone}" for n in (0, 1) for zone in ("earth.", "part.earth.", "mars.")]
BACKGROUND = re.compile(r"[sg]\d+\.")


def zone_of(name, among=ZONES):
    while name and name not in among:
        name = name.partition(".")[2]
    return name or None


def static(name, zone):
    found = re.fullmatch(r"s(\d+)\.", name[: -len(zone)])
    if found and (n := int(found[1])) < ZONES[zone][1]:
        return name, "A", f"10.{list(ZONES).index(zone)}.{n >> 8}.{n & 255}"


def owned(zone, writer):
    return [f"n{n}.{zone}" for n in range(writer, DYNAMIC, WRITERS)] + [
        f"{label}.{zone}" for label in (("*.w",), ("x.e",), ())[writer]
    ]


def random_records(rng, name):
    """An alias leads only to a higher number, so there are no loops."""
    kind, number = rng.random(), int(name[1 : name.index(".")]) if name[0] == "n" else DYNAMIC // 2
    if kind < 0.22 and number + 6 < DYNAMIC:
        return [(name, "CNAME", f"n{rng.randrange(number + 6, DYNAMIC)}.{rng.choice(LIVE)}")]
    if kind < 0.25:
        return [(name, "CNAME", f"s{rng.randrange(2, 200)}.{rng.choice(LIVE)}")]
    if kind < 0.35:
        return []
    if kind < 0.45:
        return [(name, "TXT", f'"{rng.getrandbits(40):x}"')]
    return sorted(
        {(name, "A", "172.%d.%d.%d" % tuple(rng.randbytes(3))) for _ in range(rng.randint(1, 3))}
    )


def random_question(rng, fresh=0.03):
    zone, kind = rng.choice(LIVE), rng.random()
    if kind < fresh:
        zone = rng.choice(
            [
                "part.earth.",
                "part.earth.",
                "flip.earth.",
                "move.earth.",
                "luna.",
                "secret.earth.",
                "gone.earth.",
            ]
        )
        return (
            rng.choice([f"s{rng.randrange(50_000)}.{zone}", f"q{rng.randrange(300)}.w.{zone}"]),
            "A",
        )
    if kind < 0.35:
        return f"n{rng.randrange(DYNAMIC)}.{zone}", "A" if rng.random() < 0.8 else "TXT"
    if kind < 0.45:
        return f"m{rng.randrange(WRITERS)}.{zone}", "TXT"
    if kind < 0.50:
        return rng.choice([f"q{rng.randrange(5)}.w.", "e.", "x.e.", "w.", "none."]) + zone, "A"
    if kind < 0.55:
        return f"k{rng.randrange(20)}.big.{rng.choice(['mars.', 'earth.'])}", "TXT"
    if kind < 0.60:
        return f"s{rng.randrange(20)}.{zone}", "A"
    zone = rng.choice(["mars.", "mars.", "earth."])
    return f"s{int(ZONES[zone][1] ** rng.random()) - 1}.{zone}", "A"


def write_questions(folder, seed):
    rng = random.Random(seed)
    mix = [random_question(rng, 0.003) for _ in range(400_009)]
    numbers = {question: n for n, question in enumerate(dict.fromkeys(mix))}
    (folder / "questions.txt").write_text("".join(f"{name} {kind}\n" for name, kind in numbers))
    (folder / "questions.bin").write_bytes(
        b"".join(bytes([len(p)]) + p for p in itertools.starmap(wire.query, numbers))
    )
    (folder / "mix.bin").write_bytes(array("I", map(numbers.get, mix)).tobytes())


def write_rates(path, seed, seconds, peak, overload=0):
    """Spells of 0.1 to 6 s at 2% to 100% of the peak. An overload takes the middle fifth."""
    rng, rates = random.Random(seed), []
    while len(rates) < seconds * 10:
        rates += [max(1, int(peak * rng.choice([0.02, 0.2, 0.5, 1, 1, 1])))] * rng.choice(
            [1, 5, 20, 60]
        )
    rates = [
        overload if overload and 4 * seconds <= n < 6 * seconds else rate
        for n, rate in enumerate(rates[: seconds * 10])
    ]
    path.write_bytes(array("I", rates).tobytes())


def write_scenario(folder, options):
    for zone, (_, count, serial) in ZONES.items():
        lines = [
            f"$ORIGIN {zone}",
            "$TTL 300",
            f"@ SOA ns.mars. admin {serial} 3600 600 2419200 300",
            "@ NS ns.invalid.",
        ]
        (folder / f"{zone}zone").write_text(
            "\n".join(lines + [" ".join(static(f"s{n}.{zone}", zone)) for n in range(count)]) + "\n"
        )
    text = 'speed = 1\nrelays = ["orbiter"]\n'
    for island, nodes in (("earth", options.earth), ("mars", options.mars), ("luna", 1)):
        files = [f"{zone}zone" for zone in ZONES if ZONES[zone][0] == island]
        spares = int(nodes > 1 and "member" in options.faults)
        text += (
            f'[islands.{island}]\nnodes = {nodes}\nspares = {spares}\nsuffixes = ["{island}."]\nzones = {files}\n'
            f"replicate = {WHOLE[island]}\nstale_after_s = {BOUND_S}\nworkers = {options.workers}\n"
        )
    for a, b, delay, loss in (
        ("earth", "orbiter", options.delay, 0.01),
        ("orbiter", "mars", 0.05, 0),
        (options.hub, "luna", options.delay / 3, 0.01),
    ):
        text += (
            f'[[contacts]]\nfrom = "{a}"\nto = "{b}"\nboth_ways = true\nstart_s = 0\nend_s = 86400\nbits_per_s = {options.bits}\n'
            f"delay_s = {delay}\nloss = {loss}\nduplicate = {loss}\nreorder = {loss}\n"
        )
    (folder / "scenario.toml").write_text(text)
