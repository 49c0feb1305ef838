# A grid of fragments in which each step needs three, and has six rivals.
deploy:
  - name: grid
    connector: grid.treo
    params: {n: 12}
    placement:
      - {nodes: "door[*]", spread: true}
      - {nodes: "post[*]", spread: true}
load:
  - {put: "grid/quay[*]", window: 4, bytes: 512}
  - {take: "grid/store[*]"}
