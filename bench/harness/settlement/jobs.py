"""Plays the jobs at a gateway, and counts their round trips."""

import sys

from harness.settlement.ideal import Alone, Ideal
from harness.settlement.lab import Lab
from harness.settlement.world import DAY, Question, Trace, Values, World

Gateway = Ideal | Alone | Lab
TRIPS_PER_DAY = 3


class Job:
    def __init__(
        self, world: World, phase: str, island: str, kind: str, domain: str, luck: int
    ) -> None:
        self.phase, self.island, self.group, self.what = (
            phase,
            island,
            world.islands[island][0],
            (kind, domain),
        )
        self.steps = getattr(world, kind)(domain, luck)
        self.questions, self.stopped, self.far, self.near, self.late = (
            next(self.steps),
            None,
            0,
            0,
            0,
        )


def advance(
    gateway: Gateway, jobs: list[Job], known: dict[str, dict[Question, Values]], trip: int
) -> bool:
    """Runs the jobs until each has ended or missed. `known` has the replies of this step. Says
    whether any got past a stop."""
    moved = False
    while jobs:
        for island in known:
            if new := list(
                dict.fromkeys(
                    q
                    for job in jobs
                    if job.island == island
                    for q in job.questions
                    if q not in known[island]
                )
            ):
                known[island].update(zip(new, gateway.ask(island, new)))
        running = []
        for job in jobs:
            answers = [known[job.island][question] for question in job.questions]
            if None in answers:
                job.stopped = trip if job.stopped is None else job.stopped
                continue
            if job.stopped is not None:
                waited, job.stopped, moved = trip - job.stopped, None, True
                job.near, job.far, job.late = (
                    job.near + (waited == 0),
                    job.far + (waited > 0),
                    job.late + (waited > 1),
                )
            try:
                job.questions = job.steps.send(answers)
                running.append(job)
            except StopIteration:
                job.questions = None
        jobs = running
    return moved


def play(world: World, trace: Trace, gateway: Gateway) -> list[Job]:
    """Day 0 is for the operator's orders. Then come the ordinary days, the metered day, the
    blackout, and up to six days to finish."""
    jobs, waiting, trip, known, dark = (
        [],
        [],
        0,
        {},
        range(world.days + 2, world.days + 2 + world.blackout_days),
    )
    for day in range(dark.stop + 6):
        if day == world.days + 1:
            gateway.meter(
                day * DAY + 60,
                {
                    island: [q for q, values in replies.items() if values is not None]
                    for island, replies in known.items()
                },
            )
            continue
        today = trace[day - 1] if 0 < day <= world.days else trace[day - 2] if day in dark else []
        phase = (
            "conjunction"
            if day in dark
            else "ordinary"
            if day > world.days - world.measured_days
            else "early"
        )
        # Early days go faster.
        count = (
            1 if day in dark or 0 < day < world.days - world.measured_days - 1 else TRIPS_PER_DAY
        )
        times = [day * DAY + 60 + step * world.contact_s // count for step in range(count)] + [
            (day + 1) * DAY + 60
        ]
        for step in range(count):
            if day >= dark.stop and not waiting:
                return jobs
            new = [Job(world, phase, *job) for job in today[step::count]]
            jobs, known = jobs + new, {island: {} for island in world.islands}
            advance(gateway, active := new if day in dark else waiting + new, known, trip)
            # What an island nearby can answer comes without a skip.
            while True:
                gateway.settle(0.35)
                known = {
                    island: {q: values for q, values in replies.items() if values is not None}
                    for island, replies in known.items()
                }
                if not advance(
                    gateway,
                    [job for job in active if job.questions is not None and job.stopped == trip],
                    known,
                    trip,
                ):
                    break
            waiting = [job for job in waiting + new if job.questions is not None]
            gateway.move(times[step], times[step + 1], day not in dark)
            trip += day not in dark
        if isinstance(gateway, Lab):
            print(f"day {day}: {len(waiting)} jobs wait", file=sys.stderr)
    return jobs


def share(flags: list[int]) -> float | None:
    return round(100 * sum(flags) / len(flags), 2) if flags else None


def figures(world: World, trace: Trace, gateway: Gateway) -> dict[str, float | None]:
    jobs = play(world, trace, gateway)
    found = {
        f"no_earth_trip_pct.{phase}.{group}": share(
            [
                not job.far and job.questions is None
                for job in jobs
                if (job.phase, job.group) == (phase, group)
            ]
        )
        for phase in ("ordinary", "conjunction")
        for group, *_ in world.islands.values()
    }
    # As if nobody tried a blocked job again.
    dark = [job for job in jobs if (job.phase, job.group) == ("conjunction", "main")]
    found["no_earth_trip_pct.conjunction.main_without_repeats"] = share(
        [1 for job in dark if not job.far] + [0] * len({job.what for job in dark if job.far})
    )
    far = sorted(job.far for job in jobs if job.phase == "ordinary")
    cold = [
        job.far + job.near
        for job in jobs
        if job.what[0] != "page" and job.phase != "early" and job.far + job.near
    ]
    return found | {
        "earth_trips.mean": round(sum(far) / len(far), 4),
        "earth_trips.p99": far[len(far) * 99 // 100],
        "earth_trips.max": far[-1],
        "near_trips.mean": round(
            sum(job.near for job in jobs if job.phase == "ordinary") / len(far), 4
        ),
        "linked_jobs_that_miss.one_trip_pct": share([trips == 1 for trips in cold]),
        "linked_jobs_that_miss.mean_trips": round(sum(cold) / max(1, len(cold)), 2),
        "linked_jobs_that_miss.max_trips": max(cold, default=0),
        "late_stops": sum(job.late for job in jobs if job.phase == "ordinary"),
        "unfinished_jobs": sum(job.questions is not None for job in jobs),
        "link_bytes_per_day": gateway.daily,
        "upkeep_bytes_per_day": gateway.upkeep,
        "upkeep_pct_of_link": round(
            100 * gateway.upkeep / (world.bits_per_s / 8 * world.contact_s), 4
        ),
    }
