"""Runs the cases of cases.txt side by side, each on four cores. It fails if a fixed bug's case does not pass."""

import argparse
import os
import queue
import re
import shlex
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

FOLDER = Path(__file__).parent
LOGS = FOLDER.parent / "target/faults"
SCRIPT = re.compile(r"^ *run\(", re.MULTILINE)
SCRIPTS = [path for path in FOLDER.glob("*/*.py") if SCRIPT.search(path.read_text())]
PATHS = {path.stem: path for path in SCRIPTS}
CORES_EACH = 4
SLOWEST = 10
CLEAN_UP_SECONDS = 30
SECONDS = {"open": 100, "fixed": 600}
# By state and exit code. An open bug may be a race, so it need not show.
VERDICTS = {("open", 0): "did not show", ("open", 1): "failed as expected", ("fixed", 0): "passed"}
OTHERWISE = {"open": "gave no verdict", "fixed": "FAILED"}


class Case(NamedTuple):
    state: str
    script: str
    arguments: tuple[str, ...]

    def __str__(self) -> str:
        return " ".join([self.script, *self.arguments])


def read_rows(name: str) -> list[list[str]]:
    return [row for line in (FOLDER / name).read_text().splitlines() if (row := shlex.split(line, comments=True))]


def read_cases() -> list[Case]:
    cases = [Case(row[0], row[1], tuple(row[2:])) for row in read_rows("cases.txt")]
    if twins := [path.stem for path in SCRIPTS if path != PATHS[path.stem]]:
        sys.exit(f"error: two folders have a script named {', '.join(twins)}")
    if strays := PATHS.keys() ^ {case.script for case in cases}:
        sys.exit(f"error: cases.txt and faults/*/*.py disagree on {', '.join(sorted(strays))}")
    return cases


def read_guards(cases: list[Case]) -> list[Case]:
    guards = [Case("fixed", row[0], tuple(row[1:])) for row in read_rows("guards.txt")]
    if strays := [str(guard) for guard in guards if guard not in cases]:
        sys.exit(f"error: guards.txt names what is no fixed case: {', '.join(strays)}")
    return guards


def exit_code(case: Case, cores: list[int], log: Path) -> int | None:
    """None if the script ran out of time. It is then asked to stop its servers, and killed if it does not."""
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, str(PATHS[case.script])]
    with log.open("w") as output:
        child = subprocess.Popen(
            [*command, *case.arguments],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    with suppress(subprocess.TimeoutExpired):
        return child.wait(SECONDS[case.state])
    child.terminate()
    with suppress(subprocess.TimeoutExpired):
        child.wait(CLEAN_UP_SECONDS)
    with suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("which", nargs="+", help="guards, open, fixed, or the names of scripts or cases")
    parser.add_argument("--except", nargs="+", default=[], dest="unwanted", metavar="WHICH", help="leaves these out")
    parser.add_argument("--jobs", type=int, help=f"cases at a time; by default one for each {CORES_EACH} cores")
    args = parser.parse_args()
    if args.jobs is not None and args.jobs < 1:
        parser.error("--jobs must be at least 1")
    runnable = [case for case in read_cases() if case.state in SECONDS]
    guards = read_guards(runnable)
    names = {case: {case.state, case.script, str(case), *["guards"] * (case in guards)} for case in runnable}
    if unknown := {*args.which, *args.unwanted}.difference(SECONDS, *names.values()):
        parser.error(f"no case has such a name or state: {', '.join(sorted(unknown))}")
    cases = [case for case in runnable if names[case] & {*args.which} and not names[case] & {*args.unwanted}]
    LOGS.mkdir(parents=True, exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    groups = max(1, len(cores) // CORES_EACH)
    places = args.jobs or groups
    free: queue.Queue[list[int]] = queue.Queue()
    for place in range(places):
        free.put(cores[place % groups :: groups])
    seconds: dict[str, float] = {}

    def judge(case: Case) -> str:
        log = LOGS / f"{str(case).replace(' ', '_')}.log"
        place, start = free.get(), time.monotonic()
        code = exit_code(case, place, log)
        free.put(place)
        seconds[str(case)] = time.monotonic() - start
        verdict = OTHERWISE[case.state] if code is None else VERDICTS.get((case.state, code), OTHERWISE[case.state])
        figure = "out of time" if code is None else log.read_text(errors="replace").strip().rpartition("\n")[2]
        print(f"{case}: {verdict} in {seconds[str(case)]:.0f} s ({figure[:160]})", flush=True)
        return verdict

    with ThreadPoolExecutor(places) as pool:
        verdicts = Counter(pool.map(judge, cases))
    if len(seconds) > SLOWEST:
        print("== the slowest fault cases")
        for name in sorted(seconds, key=seconds.__getitem__, reverse=True)[:SLOWEST]:
            print(f"{seconds[name]:.0f} s\t{name}")
    print(", ".join(f"{count} {verdict}" for verdict, count in verdicts.items()) + f". The logs are in {LOGS}.")
    return int(OTHERWISE["fixed"] in verdicts)


if __name__ == "__main__":
    sys.exit(main())
