# Ten times the mean rate for a tenth of each second.
deploy:
  - {name: bursty, connector: ../hard/handoff.treo, copies: 12}
load:
  - {put: "bursty-*/in", share: 1.0, bytes: 512, burst: {onMs: 100, offMs: 900}}
  - {take: "bursty-*/out[*]"}
rate: 10000
