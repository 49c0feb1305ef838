deploy:
  - {name: large, connector: ../hard/handoff.treo, copies: 6}
load:
  - {put: "large-*/in", share: 1.0, bytes: 1048576}
  - {take: "large-*/out[*]"}
rate: 30
