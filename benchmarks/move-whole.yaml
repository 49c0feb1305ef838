# One of Quaymark's hottest connectors, alone.
deploy:
  - {name: hot-whole, connector: ../examples/quaymark/manifest.treo}
load:
  - {put: hot-whole/in, share: 1, bytes: 512, fields: {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}}
  - {take: hot-whole/customs}
  - {take: hot-whole/berth}
  - {take: hot-whole/carrier}
  - {take: hot-whole/audit}
rate: 50000
