# A ring of fragments in which each step needs two neighbours, and has a rival on each side.
deploy:
  - name: ring
    connector: ring.treo
    params: {n: 12}
    placement: [{nodes: "door[*]", spread: true}]
load:
  - {put: "ring/quay[*]", window: 4, bytes: 512}
  - {take: "ring/store[*]"}
