# A ring of fragments in which neighbours contend for each other's requests, which queue up.
deploy:
  - name: pairs
    connector: pairs.treo
    params: {n: 12}
    placement:
      - {nodes: "sit[*]", spread: true}
      - {nodes: "left[*]", spread: true}
      - {nodes: "right[*]", spread: true}
load:
  - {put: "pairs/sit[*]", window: 64, bytes: 128}
