deploy:
  - {name: sorter, connector: sorter.treo, params: {n: 200}}
load:
  - {put: "sorter/in", share: 1.0, bytes: 512, fields: {bin: [1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 200]}}
  - {take: "sorter/out"}
rate: 2000
