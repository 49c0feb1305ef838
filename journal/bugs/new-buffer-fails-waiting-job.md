# A change that adds a buffer behind `work` fails the job that waited

A model that tested [the new search for attempts](../attempts-on-their-way.md) added a fifo behind `work` while a job with one try waited there. The job failed in that fifo.

Its offer had been marked to count at once, as on a direct way. A leader now withdraws offers that were made for another kind of way. `SilentWorkerTest` and `new_buffer_fails_waiting_job` show it.
