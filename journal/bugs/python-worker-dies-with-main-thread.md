# A Python worker dies with the main thread

- **Found by** an independent model tester of the clients. The main thread returned while another waited for the worker, which then did 0 of 20 jobs.
- **Cause.** `ThreadPoolExecutor` takes no work from then on.
- **Fix.** Handlers run on plain threads, which end with their worker.
- **Tests.** `python_worker_dies_with_main_thread`, and `test_a_python_worker_outlives_the_main_thread`.
