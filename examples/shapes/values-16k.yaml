deploy:
  - {name: medium, connector: ../hard/handoff.treo, copies: 6}
load:
  - {put: "medium-*/in", share: 1.0, bytes: 16384}
  - {take: "medium-*/out[*]"}
rate: 2000
