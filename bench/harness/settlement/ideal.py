"""Gateways that do as well as any could, which give the limits."""

import lzma

from harness.settlement.world import DAY, Question, Used, Values, World


class Ideal:
    """Whatever any island asks for is held by all of them one round trip later, with all that DNS
    links to it, for ever."""

    def __init__(self, world: World, given: list[str]) -> None:
        self.world, self.held, self.asked, self.now, self.sizes = (
            world,
            world.linked(given, {}),
            set(),
            0,
            {},
        )

    def ask(self, _: str, questions: list[Question]) -> list[Values]:
        self.asked.update(name for name, _ in questions)
        return [self.values(name, kind) if name in self.held else None for name, kind in questions]

    def values(self, name: str, kind: str) -> list[str]:
        while "CNAME" in (found := self.world.records(name, self.now) or {}):
            name = found["CNAME"][0]
        return sorted(found.get(kind, ()))

    def move(self, _: int, end: int, contact: bool) -> None:
        self.world.linked(self.asked if contact else (), self.held)
        self.now, self.asked, self.sizes[end] = (
            end,
            set() if contact else self.asked,
            len(self.held),
        )

    def settle(self, _: float) -> None:
        pass

    def meter(self, start: int, _: Used) -> None:
        """Each change to a held name costs 8 bytes, an index and an address. Those of a night cross
        as one. New names cross by xz."""
        world, self.now = self.world, start + DAY
        night = sum(
            bool(world.changes(name, start - DAY + world.contact_s, start)) for name in self.held
        )
        self.upkeep = 8 * (
            night
            + sum(len(world.changes(name, start, start + world.contact_s)) for name in self.held)
        )
        new = [
            (name, world.records(name, start))
            for name in list(self.held)[self.sizes[start - world.measured_days * DAY] :]
        ]
        self.daily = self.upkeep + len(lzma.compress(repr(new).encode())) // world.measured_days


class Alone:
    """As Ideal, but an island pools its names only with the outposts behind it."""

    def __init__(self, world: World) -> None:
        self.hub = {
            name: name if upstream == "earth" else upstream
            for name, (_, _, upstream, _) in world.islands.items()
        }
        self.pools = {hub: Ideal(world, []) for hub in set(self.hub.values())}
        self.main = self.pools[world.main]

    def ask(self, island: str, questions: list[Question]) -> list[Values]:
        return self.pools[self.hub[island]].ask(island, questions)

    def move(self, *step: int) -> None:
        for pool in self.pools.values():
            pool.move(*step)

    def settle(self, _: float) -> None:
        pass

    def meter(self, *day: int | Used) -> None:
        self.main.meter(*day)
        self.daily, self.upkeep = self.main.daily, self.main.upkeep
