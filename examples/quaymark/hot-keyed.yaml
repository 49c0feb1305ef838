# One hot connector, in eight partitions by key.
deploy:
  - {name: manifest, connector: manifest.treo, partitions: 8, key: key}
load:
  - {put: "manifest/in", share: 1.0, keys: 100000, keyZipf: 0.7, bytes: 512, fields: {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}}
  - {take: "manifest/customs"}
  - {take: "manifest/berth"}
  - {take: "manifest/carrier"}
  - {take: "manifest/audit"}
rate: 100000
