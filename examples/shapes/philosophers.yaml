# A ring of fragments in which neighbours contend for one-place buffers, so that steps cannot be batched.
deploy:
  - name: philosophers
    connector: philosophers.treo
    params: {n: 12}
    placement:
      - {nodes: "sit[*]", spread: true}
      - {nodes: "rise[*]", spread: true}
      - {nodes: "grab[*]", spread: true}
      - {nodes: "used[*]", spread: true}
      - {nodes: "drop[*]", spread: true}
      - {nodes: "eating[*]", spread: true}
load:
  - {put: "philosophers/sit[*]", window: 1, bytes: 128}
  - {put: "philosophers/rise[*]", window: 1, bytes: 128}
