"""A seeded, synthetic Internet, and the jobs that a settlement's residents do in it.
journal/residents.md gives the sources of the numbers. Scale 1 is a three-hundredth of the real
thing: 50,000 domains for 15 million, and 1,333 jobs a day for 400,000. Both shrink together, so a
domain in the tail is used as rarely as at full size, and the share of first uses is kept."""

import bisect
import itertools
import math
import random
import zlib
from collections.abc import Generator, Iterable, Iterator
from typing import TypeVar

Item = TypeVar("Item")
Records = dict[str, tuple[str, ...]]
Question = tuple[str, str]
# The values of an answer, or None for a miss.
Values = list[str] | None
# For each island, the questions that its hosts repeat.
Used = dict[str, list[Question]]
Steps = Generator[list[Question], list[list[str]], bool | None]
Trace = list[list[tuple[str, str, str, int]]]

HOUR, DAY = 3600, 86400
# The share of all page loads that the most popular sites have, up to each rank.
COVERAGE = [(1, 0), (1e3, 0.50), (1e4, 0.70), (1e5, 0.87), (1e6, 0.95), (5e6, 0.99), (15e6, 1)]
# How often a hundred hosts' addresses change.
PERIODS = [HOUR] * 2 + [4 * DAY] * 3 + [12 * DAY] * 3 + [30 * DAY] * 7 + [None] * 85


def digest(*parts: object) -> int:
    return zlib.crc32(repr(parts).encode())


def address(number: int) -> str:
    return "10.%d.%d.%d" % tuple((number % 2**24).to_bytes(3, "big"))


def dkim_name(domain: str) -> str:
    return f"s{digest(domain) % 1000}._domainkey.{domain}"


def spf_terms(texts: Iterable[str]) -> list[str]:
    return next((text.split()[1:] for text in texts if text.startswith("v=spf1")), [])


class World:
    # name: (the group that it is reported in, its jobs as a share of the settlement's, its
    # neighbour, light seconds to that)
    islands = {
        "tharsis": ("main", 0.88, "earth", 750),
        "hellas": ("distant", 0.25, "earth", 750),
        "rover": ("outposts", 0.02, "tharsis", 0.005),
        "mine": ("outposts", 0.04, "tharsis", 0.1),
        "pole": ("outposts", 0.06, "tharsis", 1),
    }
    main, bits_per_s, contact_s = "tharsis", 2_000_000, 8 * HOUR
    days, measured_days, blackout_days = 35, 7, 14
    mix = {"page": 0.60, "verify": 0.22, "deliver": 0.12, "service": 0.06}
    # The share of jobs that repeat an earlier one. With it, 35 million visits reach 660,000 sites,
    # as Mozilla saw.
    revisits = 0.85
    # The shares of domains that are in Earth's own zones, and of ranks that change hands each day.
    on_earth, drift = 0.2, 0.01
    zones = [f"z{number}.earth." for number in range(8)]

    def __init__(self, seed: int, scale: float) -> None:
        self.random, self.fraction = random.Random(seed), scale / 300
        # Name: {type: values}; domain: the hosts of its page, in waves.
        self.names, self.pages = {}, {}
        # Name: the seconds between changes of its address; name: (a time, its records from then
        # on).
        self.periods, self.moves = {}, {}
        # Name: "servfail" or "silent", at the resolver.
        self.failing = {}
        self.build_providers(count := int(15e6 * self.fraction))
        self.domains = [self.build_domain(number) for number in range(count)]

    def host(self, name: str, period: int | None = None, **records: tuple[str, ...]) -> str:
        self.names[name] = {"A": (address(digest(name)),)} | records
        if period := period or self.random.choice(PERIODS):
            self.periods[name] = period
        return name

    def policy(self, name: str, *terms: str) -> str:
        """An SPF record with an address of its own."""
        self.names[name] = {
            "TXT": (" ".join(["v=spf1", f"ip4:{address(digest(name, 'spf'))}", *terms, "~all"]),)
        }
        return name

    def zipf(self, items: list[Item]) -> Item:
        return items[int((len(items) + 1) ** self.random.random()) - 1]

    def web_host(self, name: str) -> str:
        """A third of web hosts are aliases into a CDN: to a shared edge, or by way of a name of
        their own."""
        if self.random.random() > 0.35:
            return self.host(name)
        cdn, edges = self.zipf(self.cdns)
        chain = [name] + [name + cdn] * (self.random.random() < 0.5) + [self.random.choice(edges)]
        self.names |= {alias: {"CNAME": (target,)} for alias, target in itertools.pairwise(chain)}
        if self.random.random() < 0.03:
            self.moves[name] = (
                self.random.uniform(0, 50 * DAY),
                {"CNAME": (self.random.choice(self.zipf(self.cdns)[1]),)},
            )
        return name

    def build_providers(self, count: int) -> None:
        self.cdns = [
            (
                f"cdn{n}.example.",
                [self.host(f"e{e}.cdn{n}.example.", HOUR) for e in range(max(2, count // 5000))],
            )
            for n in range(8)
        ]
        self.third_parties = [
            self.web_host(f"t{digest(n):x}.party{n // 2}.example.") for n in range(count // 12)
        ]
        self.mailers, self.senders = [], []
        for n in range(max(4, count // 400)):
            apex = f"mail{n}.example."
            blocks = [
                f"include:{self.policy(f'_net{b}.{apex}')[:-1]}"
                for b in range(3 if n == 0 else self.random.choice([0, 0, 1, 2]))
            ]
            self.mailers.append(
                (
                    apex,
                    [self.host(f"mx{m}.{apex}") for m in range(5 if n == 0 else 2)],
                    self.policy(f"_spf.{apex}", *blocks),
                )
            )
            nested = [f"include:{self.policy(f'ab.bulk{n}.example.')[:-1]}"] * (
                self.random.random() < 0.3
            )
            self.senders.append(self.policy(f"spf.bulk{n}.example.", *nested))

    def mail_records(self, domain: str) -> Records:
        """Two providers have 41% and 20% of the domains, and the second gives each a host name of
        its own."""
        draw, terms = self.random.random(), []
        if draw < 0.85:
            apex, hosts, include = (
                self.mailers[0]
                if draw < 0.41
                else self.mailers[1]
                if draw < 0.61
                else self.zipf(self.mailers[2:])
            )
            hosts = (
                [self.host(f"{domain.replace('.', '-')}in.{apex}")]
                if 0.41 <= draw < 0.61
                else hosts
            )
            terms.append(f"include:{include[:-1]}")
        else:
            hosts, terms = [self.host(f"mx.{domain}")], ["a", "mx"]
        terms += dict.fromkeys(
            f"include:{self.zipf(self.senders)[:-1]}"
            for _ in range(self.random.choice([0, 0, 0, 1, 1, 2, 3]))
        )
        return {
            "MX": tuple(f"{10 + 10 * n} {host}" for n, host in enumerate(hosts)),
            "TXT": (f"site-verification={digest(domain):x}",)
            + (" ".join(["v=spf1", *terms, "~all"]),) * (self.random.random() < 0.8),
        }

    def build_domain(self, number: int) -> str:
        rand = self.random
        domain = f"d{digest(number):x}{number % 7}." + (
            rand.choice(self.zones) if rand.random() < self.on_earth else "example."
        )
        self.host(domain, **self.mail_records(domain))
        if rand.random() < 0.01:
            self.moves[domain] = (
                rand.uniform(0, 50 * DAY),
                self.names[domain] | self.mail_records(domain),
            )
        self.names[dkim_name(domain)] = {"TXT": ("v=DKIM1; p=" + rand.randbytes(108).hex(),)}
        if rand.random() < 0.5:
            self.names[f"_dmarc.{domain}"] = {
                "TXT": ("v=DMARC1; p=" + rand.choice(["none", "reject"]),)
            }
        self.names[f"_xmpp-server._tcp.{domain}"] = {
            "SRV": (
                f"0 0 5269 {self.web_host(f'chat.{domain}') if rand.random() < 0.3 else domain}",
            )
        }
        others = list(
            dict.fromkeys(
                self.zipf(self.third_parties)
                for _ in range(min(100, int(rand.lognormvariate(math.log(30), 0.7))))
            )
        )
        own = [self.web_host(f"static{number % 9}.{domain}")] if rand.random() < 0.4 else []
        self.pages[domain] = [
            [self.web_host(f"www.{domain}")],
            own + others[: len(others) * 2 // 3],
            others[len(others) * 2 // 3 :],
        ]
        return domain

    def records(self, name: str, time: float) -> Records | None:
        """What the name has at that time, or None if it does not exist."""
        found = (
            moved[1]
            if (moved := self.moves.get(name)) and time >= moved[0]
            else self.names.get(name)
        )
        if name in self.periods and "A" in found:
            return found | {
                "A": (
                    address(
                        digest(name) + 2654435761 * int((time + digest(name)) // self.periods[name])
                    ),
                )
            }
        return found

    def changes(self, name: str, start: float, end: float) -> list[float]:
        """The times after start, and up to end, at which the name changes."""
        period, moved = self.periods.get(name), self.moves.get(name)
        times = (
            list(
                range(
                    int(start) + period - (int(start) + digest(name)) % period, int(end) + 1, period
                )
            )
            if period
            else []
        )
        return sorted(times + [moved[0]]) if moved and start < moved[0] <= end else times

    def links(self, name: str) -> Iterator[str]:
        """The names to which DNS itself leads from this one, at any time: by its records, or by
        mail's fixed prefixes."""
        for records in [self.names.get(name, {}), self.moves.get(name, (0, {}))[1]]:
            yield from (
                value.split()[-1]
                for kind in ("CNAME", "MX", "SRV")
                for value in records.get(kind, ())
            )
            yield from (f"_25._tcp.{value.split()[-1]}" for value in records.get("MX", ()))
            yield from (f"{prefix}.{name}" for prefix in ("_dmarc", "_mta-sts") if "MX" in records)
            for term in spf_terms(records.get("TXT", ())):
                kind, _, target = term.replace("=", ":").partition(":")
                if (
                    kind in ("include", "redirect", "a", "mx", "exists")
                    and target
                    and "%" not in target
                ):
                    yield target + "."

    def linked(self, names: Iterable[str], known: dict[str, bool]) -> dict[str, bool]:
        """Adds the names to `known`, with all that they lead to."""
        stack = list(names)
        while stack:
            if (name := stack.pop()) not in known:
                known[name] = True
                stack += self.links(name)
        return known

    def popular(self, count: int) -> list[str]:
        """The names that jobs need most often, by the world's ranking on the first day."""
        known, jobs = {}, sorted(
            ((rank + 1) / share, kind, domain)
            for kind, share in self.mix.items()
            for rank, domain in enumerate(self.domains)
        )
        for _, kind, domain in itertools.takewhile(lambda _: len(known) < count, jobs):
            first = {
                "page": sum(self.pages[domain], []),
                "verify": [domain, dkim_name(domain)],
                "service": [f"_xmpp-server._tcp.{domain}"],
            }
            self.linked(first.get(kind, [domain]), known)
        return list(known)[:count]

    # The jobs. Each yields a list of questions, and is sent a list with the values of each answer.
    def page(self, domain: str, _: int) -> Steps:
        for wave in filter(None, self.pages[domain]):
            yield [(host, "A") for host in wave]

    def service(self, domain: str, _: int) -> Steps:
        [targets] = yield [(f"_xmpp-server._tcp.{domain}", "SRV")]
        yield [(target.split()[-1], "A") for target in targets[:5]]

    def deliver(self, domain: str, _: int) -> Steps:
        [exchangers] = yield [(domain, "MX")]
        hosts = [
            value.split()[1]
            for value in sorted(exchangers, key=lambda value: int(value.split()[0]))
        ][:5] or [domain]
        yield [(host, "A") for host in hosts]
        # DANE and MTA-STS, which no domain here has.
        yield [(f"_25._tcp.{hosts[0]}", "TLSA"), (f"_mta-sts.{domain}", "TXT")]

    def verify(self, domain: str, luck: int) -> Steps:
        """The mail comes from an address that the domain's policy allows, somewhere in its tree."""
        allowed = [
            term[4:]
            for name in self.linked([domain], {})
            for term in spf_terms(self.names.get(name, {}).get("TXT", ()))
            if term[:4] == "ip4:"
        ]
        yield [(domain, "TXT"), (dkim_name(domain), "TXT")]
        yield from self.spf(
            domain, allowed[luck % len(allowed)] if allowed else address(luck), [10]
        )
        yield [(f"_dmarc.{domain}", "TXT")]

    def spf(self, domain: str, sender: str, budget: list[int]) -> Steps:
        """RFC 7208's check_host: term by term, and ten lookups at most. Returns whether the check
        is over."""
        [texts] = yield [(domain, "TXT")]
        for term in spf_terms(texts):
            kind, _, value = term.replace("=", ":").partition(":")
            target = (
                (value + "." if value else domain)
                .replace("%{i}", sender)
                .replace("%{d}", domain[:-1])
            )
            budget[0] -= kind in ("include", "redirect", "a", "mx", "exists")
            if budget[0] < 0 or (kind, value) == ("ip4", sender):
                return True
            if kind in ("include", "redirect") and (yield from self.spf(target, sender, budget)):
                return True
            if kind in ("a", "mx", "exists"):
                hosts = (
                    [value.split()[1] for value in (yield [(target, "MX")])[0]]
                    if kind == "mx"
                    else [target]
                )
                if any(sender in found for found in (yield [(host, "A") for host in hosts[:10]])):
                    return True

    def draw(self, island: str, ranking: list[str]) -> str:
        """A domain by the world's popularity. A distant island has favourites of its own at three
        ranks in ten."""
        index = bisect.bisect([share for _, share in COVERAGE], luck := self.random.random())
        (low, below), (high, above) = COVERAGE[index - 1 : index + 1]
        rank = int(low * (high / low) ** ((luck - below) / (above - below)) * self.fraction)
        if self.islands[island][0] == "distant" and digest(island, rank) % 10 < 3:
            rank += digest(rank, island) % (9 * rank + 9)
        return ranking[rank % len(ranking)]

    def trace(self, revisits: float) -> Trace:
        """For each day, a list of (island, kind of job, domain, a random number)."""
        rand, ranking, days, history = (
            self.random,
            list(self.domains),
            [],
            {island: [] for island in self.islands},
        )
        for day in range(self.days + self.blackout_days):
            for _ in range(int(self.drift * len(ranking))):
                new = int((old := rand.randrange(len(ranking))) * rand.lognormvariate(0, 1.5))
                # The head stays, since each domain there stands for hundreds.
                if 1e4 * self.fraction <= min(old, new) and new < len(ranking):
                    ranking[old], ranking[new] = ranking[new], ranking[old]
            jobs = []
            for island, (_, share, _, _) in self.islands.items():
                past, today = history[island], []
                for _ in range(round(400_000 * self.fraction * share)):
                    if rand.random() >= revisits:
                        today.append(
                            (
                                rand.choices(list(self.mix), list(self.mix.values()))[0],
                                self.draw(island, ranking),
                            )
                        )
                        jobs.append((island, *today[-1], rand.getrandbits(24)))
                    elif day >= 2 and (
                        earlier := rand.choice(past[-8 if rand.random() < 0.5 else 0 : -1])
                    ):
                        # Half go back to the last week, half to any day; never to yesterday, whose
                        # jobs may still be under way.
                        jobs.append((island, *rand.choice(earlier), rand.getrandbits(24)))
                past.append(today)
            days.append(rand.sample(jobs, len(jobs)))
        return days
