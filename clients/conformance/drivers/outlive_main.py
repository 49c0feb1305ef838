"""outlive_main.py WORK RESULT: a worker that another thread waits for, while the main thread returns."""

import sys
import threading

import tidelock


def wait() -> None:
    threading.main_thread().join()
    print("returned", flush=True)
    worker.wait()


worker = tidelock.connect().worker(sys.argv[1], sys.argv[2], lambda job: job.attempt)
threading.Thread(target=wait).start()
