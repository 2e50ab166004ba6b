"""Runs the builds, the lints and every test from one queue. bin/test starts it."""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import classes
from pool import Job, Pool

REPORTS = Path("target/checks")
SHOWN_LINES = 150
FIRST_RELEASE = "276fc31"
OTHER_RELEASES = """9793e0a 60910a2 c1116320 185f5fcb 8884921d 4e555b16f
    69e18bea0f06f12c5975f91b90828d63a34063fb"""

# Nine JVMs may have to share two cores, which leaves no time for the optimising compiler,
# and says nothing about the time targets.
HISTORY = """INTERISLAND_JAVA_OPTIONS=-XX:TieredStopAtLevel=1
    checks/history run --faults 8 --rate 500 --slow 10 --names 2000 --doctor --no-timed"""

# The main job at a small size. The table names any fault but lateness, which is not judged here.
SMALL_DAY = r"""export INTERISLAND_BENCH_CACHE=$PWD/target/checks/small-worst-day
table=$(bench/versus interisland:500 --rounds 1 --scale 0.002 --link-rate 0)
echo "$table"
grep -qE '\| [01] of 1 \|' <<<"$table"
"""

# Java reads its class path from the last file, which does not exist yet when the jobs are made.
COMPILE = f"""mvn -B --no-transfer-progress test-compile dependency:build-classpath \
    -Dmdep.outputFile=target/libraries
echo "-cp '$PWD/target/test-classes:$PWD/target/classes:$(<target/libraries)'" >{classes.CLASS_PATH}
"""

# It compiles everything again, apart, since Maven would lint no class that a build has left.
LINT = """rm -rf target/lint
exec mvn -B --no-transfer-progress -Plint -Dbuild.folder=target/lint spotless:check test-compile
"""


def shell(script: str) -> list[str]:
    return ["bash", "-ec", script]


def earlier_releases() -> str:
    """The tests of upgrades skip themselves in a checkout that lacks the history, but not in CI."""
    known = subprocess.run(["git", "cat-file", "-e", FIRST_RELEASE], capture_output=True)
    if known.returncode and not os.environ.get("CI"):
        return ":"
    # No test may have to wait for a release's start-up cache, which can take minutes on busy cores.
    pins = re.findall(r"^LAST_(\d+)_(\d+)=", Path("bin/release").read_text(), re.M)
    lines = [f"bin/interisland last-{major}.{minor} --version" for major, minor in pins]
    releases = (FIRST_RELEASE, *OTHER_RELEASES.split())
    lines += [f'"$(bin/release {commit})/bin/interisland" --version' for commit in releases]
    side_by_side = r"xargs -d '\n' -n 1 -P $(($(nproc) / 2 + 1)) bash -ec <<'END'"
    return "\n".join([side_by_side, *lines, "END"])


def plan(patterns: list[str], properties: list[str]) -> list[Job]:
    # The launcher's build goes first, so that no two builds download the same library at once.
    launcher = Job("launcher", ["bin/interisland", "--version"], 8, 9000)
    compiled = Job("compile", shell(COMPILE), 8, 8000, [launcher])
    releases = Job("earlier-releases", shell(earlier_releases()), 6, 7000, [launcher])
    tests = classes.jobs(classes.find(patterns or ["*"]), properties, REPORTS)
    if not tests:
        sys.exit(f"interisland: no test class is called {' or '.join(patterns)}")
    for job in tests:
        job.after = [compiled, releases] if classes.is_of_processes(job.name) else [compiled]
    jobs = [launcher, compiled, *tests]
    if any(releases in job.after for job in tests):
        jobs.append(releases)
    if not patterns:
        bench = "python3 -m unittest discover --buffer --start-directory bench"
        jobs += [
            Job("format-and-lint-java", shell(LINT), 2, 6000, [compiled], patient=True),
            Job("lint-scripts", ["bin/lint"], 2, 6000),
            Job("benchmark-catches-faults", bench.split(), 4, 6000),
            Job("history-checker", ["env", *HISTORY.split()], 8, 5000, [launcher]),
            Job("small-worst-day", shell(SMALL_DAY), 4, 100, [launcher]),
        ]
    return jobs


def main() -> None:
    parser = argparse.ArgumentParser(prog="bin/test", description="Runs every check.")
    parser.add_argument("classes", nargs="*", help="only these, such as LabIT or '*Test'")
    parser.add_argument("-D", action="append", default=[], metavar="KEY=VALUE", help="for Java")
    options = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shutil.rmtree(REPORTS, ignore_errors=True)
    REPORTS.mkdir(parents=True)

    began, pool = time.monotonic(), Pool(REPORTS)
    jobs = plan(options.classes, [f"-D{each}" for each in options.D])
    pool.run(jobs)

    counts, seconds = classes.outcomes(REPORTS)
    by_time = sorted(seconds.items(), key=lambda each: -each[1])
    (REPORTS / "seconds.txt").write_text("".join(f"{name} {s:.0f}\n" for name, s in by_time))
    failed = [job for job in jobs if not job.passed and pool.log(job).exists()]
    for job in failed:
        lines = pool.log(job).read_text(errors="replace").splitlines()
        start = next((at for at, line in enumerate(lines) if line.startswith("Failures (")), None)
        shown = lines[-SHOWN_LINES:] if start is None else lines[start : start + SHOWN_LINES]
        print(f"== {job.name} failed. {pool.log(job)} has all its output.", *shown, sep="\n")
    print(f"{len(jobs)} jobs took {time.monotonic() - began:.0f} s.")
    print(", ".join(f"{counts[kind]} {kind}" for kind in ("passed", "failed", "skipped")))
    if not all(job.passed for job in jobs):
        sys.exit(f"interisland: a check has failed: {', '.join(job.name for job in failed)}")


main()
