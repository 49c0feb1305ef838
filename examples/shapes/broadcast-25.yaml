# Each put flows into all 25 channels, and a tenth of them pass it on.
deploy:
  - {name: broadcast-25, connector: ../hard/broadcast.treo, params: {n: 25}}
load:
  - {put: "broadcast-25/in", share: 1.0, bytes: 128}
  - {take: "broadcast-25/out[*]", rate: 2000}
rate: 20000
