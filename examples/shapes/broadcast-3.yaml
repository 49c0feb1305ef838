# Each put flows into all 3 channels, and a tenth of them pass it on.
deploy:
  - {name: broadcast-3, connector: ../hard/broadcast.treo, params: {n: 3}}
load:
  - {put: "broadcast-3/in", share: 1.0, bytes: 128}
  - {take: "broadcast-3/out[*]", rate: 2000}
rate: 20000
