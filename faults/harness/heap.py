"""What is live in a server's heap, after a full collection."""

import subprocess
from pathlib import Path


def histogram(pid: int) -> bytes:
    jcmd = Path(f"/proc/{pid}/exe").readlink().with_name("jcmd")
    return subprocess.check_output([jcmd, str(pid), "GC.class_histogram"], timeout=120)


def live_bytes(pid: int) -> int:
    return int(histogram(pid).split()[-1])
