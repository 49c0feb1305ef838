# The baseline

The baseline is commit 3806713, the first on which Quaymark ran end to end. Later versions are measured against it.

    bin/tidelock up --servers 9 --rtt a-b=4ms,a-c=10ms,b-c=12ms
    bin/tidelock bench examples/quaymark/workload.yaml --rate 5000

One run of 30 s, on a 32-core machine that was also running builds:

| Puts a second | p50 | p99 | max | Delivery p99 | Negotiated share | Violations |
|---|---|---|---|---|---|---|
| 4,998 of 5,000 | 18.8 ms | 81.9 ms | 151 ms | 89.1 ms | 0.320 | 0 |

Local steps (`manifest`) had a p50 of 15 ms and negotiated ones (`clearance`) 51 ms, against floors of about 7 and 23.
