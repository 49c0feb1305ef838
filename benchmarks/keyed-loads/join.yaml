deploy:
  - {name: join, connector: pairs.treo, copies: 3}
load:
  - {put: "join-*/in[*]", share: 1.0, bytes: 1024, keys: 1000000000}
  - {take: "join-*/*"}
rate: 100000
