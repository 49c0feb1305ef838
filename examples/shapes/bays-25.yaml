# With its twin for another n, this shows whether a step's cost follows the region's size or the channels that flow.
deploy:
  - {name: bays-25, connector: ../hard/bays.treo, params: {n: 25}}
load:
  - {put: "bays-25/in", share: 1.0, bytes: 128}
  - {take: "bays-25/out", burst: {onMs: 20, offMs: 5}}
rate: 20000
