#!/usr/bin/env python3
"""A backup that caught a change half installed gives every item once, when a later release restores it.

`--old` is the bin/tidelock of 0.4.0 or 0.5.0, which makes the backup. `--control` restores it on that release too.
"""

import gzip
from pathlib import Path

from harness import cluster as library
from harness.cluster import Cluster, Verdict, options, require, run
from harness.half_changed import HalfChanged


def content(file: Path) -> bytes:
    stored = file.read_bytes()
    return gzip.decompress(stored) if stored.startswith(b"\x1f\x8b") else stored


def case() -> Verdict:
    args = options(old="", control=False)
    with HalfChanged(args.old) as source:
        near, far = source.others(source.catalog_leader())
        source.prepare(near, far)
        source.begin(near)
        backup = source.root / "backup"
        source.cli("backup", backup).check()
        caught = source.stages_in(b"".join(content(file) for file in backup.rglob("*") if file.is_file()))
        require(set(caught.values()) == {"REPLACING"}, caught)
        source.down().check()
        library.TIDELOCK = source.old if args.control else source.new
        with Cluster(heap="768m") as target:
            target.cli("restore", backup).check()
            return source.verdict(target)


if __name__ == "__main__":
    run(case)
