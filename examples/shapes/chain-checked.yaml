# Every put is a thousand steps.
deploy:
  - {name: stages, connector: stages.treo, params: {n: 1000}}
load:
  - {put: "stages/stage[0]", share: 1.0, bytes: 512, fields: {tonnes: [2, 14, 30]}}
  - {take: "stages/out"}
rate: 100
