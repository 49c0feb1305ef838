# An old log waited for a former member

**Found by** the Raft simulator's seed 16852.

**How it showed.** Two disks were empty, and the third had a log from before a change of members. The group neither served nor stopped.

**Cause.** The gate judges only once all the members of the newest log have answered. One of those had left long ago, and ran no copy.

**Fix.** A copy stops if it knows of a commit that no log has, all the servers that it was started with have answered, and the rest say that they run no copy. It goes on asking, as after any stop.

**Tests.** The script `gate-old-log-names-a-leaver.txt`.

**Area:** progress
