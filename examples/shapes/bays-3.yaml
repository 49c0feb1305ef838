# With its twin for another n, this shows whether a step's cost follows the region's size or the channels that flow.
deploy:
  - {name: bays-3, connector: ../hard/bays.treo, params: {n: 3}}
load:
  - {put: "bays-3/in", share: 1.0, bytes: 128}
  - {take: "bays-3/out", burst: {onMs: 20, offMs: 5}}
rate: 20000
