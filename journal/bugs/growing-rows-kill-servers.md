# Groups and jobs grew until the servers died

- **Found by** an independent model checker: `faults/isolation/growing_rows_kill_servers.py`. A heap of 256 MB ran out at about the 240th put of 1 MB, in three ways.
- **Cause.** A table without memory began no group or job, but let those that it had grow without bound, since they must grow before they can leave.
- **Fix.** That ends when the pool holds twice its limit. Then only a partner that completes its group gets in, and a job is not offered while
  its result might have to wait in its row for a reader. Twice lets a full `join` of three inputs take all its second items, if they are like the first.
- **A second cause** showed once the first was gone: taking the failed job moved all 139 MB behind it to `out` in one record. They now go 4 MiB at a time.
- **What that left.** Errors got in whatever their size, since shutting `result` would also shut out the values that free memory. Rows' items now
  [go to disk](../keyed-buffers.md#rows-on-disk), and results wait in their queue only while that lags. Leases do not run out meanwhile.
