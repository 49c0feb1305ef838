# Every one-place buffer lies between two machines.
deploy:
  - name: spread
    connector: chain.treo
    params: {n: 6}
    placement: [{nodes: "link[*]", spread: true}]
load:
  - {put: "spread/link[0]", window: 1, bytes: 512}
  - {take: "spread/out"}
