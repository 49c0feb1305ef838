# Sixteen workers, and order within each of 100,000 keys.
deploy:
  - {name: ordered, connector: tasks.treo, copies: 3, params: {key: value.key}}
load:
  - {put: "ordered-*/in", share: 1.0, bytes: 1024, clients: 2, keys: 100000}
  - {work: "ordered-*/work", to: result, clients: 5}
  - {work: "ordered-1/work", to: result}
  - {take: "ordered-*/out"}
  - {take: "ordered-*/failed"}
rate: 80000
