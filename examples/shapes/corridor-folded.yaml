# With no placement rule the corridor's 40 hops fold into one automaton. Compare with channel.yaml.
deploy:
  - {name: folded, connector: ../hard/corridor.treo}
load:
  - {put: "folded/hop[0]", share: 1.0, bytes: 512}
  - {take: "folded/tap[*]"}
rate: 20000
