"""Divides the Java tests into jobs, and reads what they report."""

import os
import re
from collections import Counter, defaultdict
from pathlib import Path
from xml.etree import ElementTree

from pool import Job

SOURCES = Path("src/test/java")
LONG_ONES = Path(__file__).with_name("long.txt")
CLASS_PATH = Path("target/test.classpath")
ROOT_PACKAGE = "interisland."

# The unit tests of these packages run on simulated time, on no socket, and await no other thread.
SIMULATED = re.compile(
    r"(simulation|replication|dtn\.(stream|directory)|origin|ticket|zone\.(delta|journal))\b"
)

# For so short a life, less inlining and a simpler collector than G1 take a third less CPU.
THRIFTY = "-XX:InlineSmallCode=700 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=9"


def find(patterns: list[str]) -> dict[str, Path]:
    """The test classes whose simple names match a pattern, by their full names."""
    return {
        ".".join(path.relative_to(SOURCES).with_suffix("").parts): path
        for path in sorted(SOURCES.rglob("*.java"))
        if path.stem.endswith(("Test", "IT"))
        and any(Path(path.stem).match(pattern) for pattern in patterns)
        and not re.search(rf"\babstract class {path.stem}\b", path.read_text())
    }


def jobs(classes: dict[str, Path], properties: list[str], reports: Path) -> list[Job]:
    """A class that starts processes or is long is a job. The others have one for each package."""
    options = ElementTree.parse("pom.xml").findtext("{*}properties/{*}argLine", "").split()
    java = [f"{os.environ['JAVA_HOME']}/bin/java", "-ea", *options, *properties]

    def job(name: str, selection: list[str], seconds: float, cores: int) -> Job:
        patient = bool(SIMULATED.match(name)) and not is_of_processes(name)
        cores = min(cores or (1 if patient else 2), len(os.sched_getaffinity(0)))
        collector = "-XX:+UseSerialGC" if cores == 1 else "-XX:+UseParallelGC"
        flags = (
            [*THRIFTY.split(), collector, f"-XX:ActiveProcessorCount={cores}"] if patient else []
        )
        console = ["org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests"]
        console += ["--disable-banner", "--disable-ansi-colors", "--details=summary"]
        console += ["--include-classname=.*", f"--reports-dir={reports / name}"]
        command = [*java, *flags, f"@{CLASS_PATH}", *console, *selection]
        return Job(name, command, cores, seconds, patient=patient)

    def dealt(name: str, selections: list[list[str]], seconds: float, cores: int) -> list[Job]:
        count = len(selections)
        return [
            job(f"{name}-{part}" if count > 1 else name, selection, seconds / count, cores)
            for part, selection in enumerate(selections, 1)
        ]

    rows = (line.split() for line in LONG_ONES.read_text().splitlines() if line[:1] not in "#")
    long_ones = {name: (*map(int, figures), 0)[:3] for name, *figures in rows}
    made, packages = [], defaultdict(list)
    for full_name, source in classes.items():
        name, selection = full_name.removeprefix(ROOT_PACKAGE), [f"--select-class={full_name}"]
        if name in long_ones or is_of_processes(name):
            seconds, parts, cores = long_ones.get(name, (20, 1, 0))
            made += dealt(
                name, [selection + each for each in _parts(source, parts)], seconds, cores
            )
        else:
            packages[full_name.rpartition(".")[0].removeprefix(ROOT_PACKAGE)] += selection
    for name, selection in packages.items():
        seconds, parts, cores = long_ones.get(name, (2 * len(selection), 1, 0))
        parts = min(parts, len(selection))
        made += dealt(name, [selection[part::parts] for part in range(parts)], seconds, cores)
    return made


def is_of_processes(job: str) -> bool:
    return bool(re.search(r"IT(-\d+)?$", job))


def _parts(source: Path, count: int) -> list[list[str]]:
    """Filters that deal out a class's methods. The first takes whatever the others do not."""
    methods = sorted(set(re.findall(r"^  void (\w+)\(", source.read_text(), re.M)))
    others = [f".*#({'|'.join(methods[part::count])})" for part in range(1, count)]
    first = [f"--exclude-methodname={pattern}" for pattern in others]
    return [first, *([f"--include-methodname={pattern}"] for pattern in others)]


def outcomes(reports: Path) -> tuple[Counter[str], dict[str, float]]:
    """How many tests passed, failed and were skipped, and the seconds that each class took."""
    counts: Counter[str] = Counter()
    seconds: dict[str, float] = defaultdict(float)
    for report in reports.glob("*/TEST-*.xml"):
        for case in ElementTree.parse(report).iter("testcase"):
            tags = {child.tag for child in case}
            failed, skipped = tags & {"failure", "error"}, "skipped" in tags
            counts["failed" if failed else "skipped" if skipped else "passed"] += 1
            name = case.attrib["classname"].removeprefix(ROOT_PACKAGE).partition("$")[0]
            seconds[name] += float(case.attrib["time"].replace(",", ""))  # JUnit writes 1,105.3
    return counts, seconds
