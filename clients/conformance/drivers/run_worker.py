"""run_worker.py blocking|asyncio WORK RESULT CONCURRENCY: the worker of ../test_workers.py."""

import asyncio
import ctypes
import os
import sys
import threading
import time
from functools import partial

import tidelock
import tidelock.aio

style, work, result, concurrency = sys.argv[1:]
token = partial(os.environ.__getitem__, "TOKEN_BY_FUNCTION") if "TOKEN_BY_FUNCTION" in os.environ else None


class Unprintable(Exception):
    def __str__(self) -> str:
        raise NotImplementedError


def begin(job: tidelock.Job) -> str:
    os.write(1, b"started\n")
    return str((job.attempt == 3 and job.value.get("lastAwaits")) or job.value.get("awaits", "/"))


def end(job: tidelock.Job) -> object:
    if job.cancelled:
        os.write(1, b"cancelled\n")
    if "hogsMs" in job.value:
        ctypes.PyDLL(None).usleep(job.value["hogsMs"] * 1000)  # It keeps the interpreter's lock.
    if "kills" in job.value:
        os._exit(1)
    if "unprintable" in job.value:
        raise Unprintable
    if job.attempt <= job.value.get("failures", 0):
        message = f'attempt "{job.attempt}" på kaj'
        delay_millis = job.value.get("retryMs")
        raise OSError(message) if delay_millis is None else tidelock.RetryLater(message, delay_millis / 1000)
    if "letters" in job.value:
        return "x" * job.value["letters"]
    return tidelock.Payload.json(job.value["text"]) if "text" in job.value else job.attempt


def handle(job: tidelock.Job) -> object:
    awaited = begin(job)
    while not (os.path.exists(awaited) or job.cancelled):
        time.sleep(0.01)
    return end(job)


async def handle_on_loop(job: tidelock.Job) -> object:
    awaited = begin(job)
    while not (os.path.exists(awaited) or job.cancelled):
        await asyncio.sleep(0.01)
    return end(job)


def close_at_end_of_input(cluster: tidelock.Tidelock) -> None:
    os.read(0, 1)
    cluster.close()


def run() -> None:
    with tidelock.connect(token=token) as cluster:
        worker = cluster.worker(work, result, handle, concurrency=int(concurrency))
        threading.Thread(target=close_at_end_of_input, args=[cluster], daemon=True).start()
        worker.wait()


async def run_on_loop() -> None:
    async with tidelock.aio.connect(token=token) as cluster:
        worker = await cluster.worker(work, result, handle_on_loop, concurrency=int(concurrency))
        loop = asyncio.get_running_loop()
        loop.add_reader(0, lambda: loop.remove_reader(0) and loop.create_task(cluster.close()))
        await worker.wait()


try:
    run() if style == "blocking" else asyncio.run(run_on_loop())
except tidelock.TidelockError as error:
    print(f"{error.code.name}: {error}")
