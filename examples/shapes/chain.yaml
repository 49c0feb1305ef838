deploy:
  - {name: chain, connector: chain.treo, params: {n: 1000}}
load:
  - {put: "chain/link[0]", share: 1.0, bytes: 512}
  - {take: "chain/out"}
rate: 20000
