# Large values in steps that cross three sites.
deploy:
  - name: large-cut
    connector: ../hard/handoff.treo
    placement: [{nodes: "out[1]", site: a}, {nodes: "out[2]", site: b}, {nodes: "out[3]", site: c}]
load:
  - {put: "large-cut/in", share: 1.0, bytes: 1048576}
  - {take: "large-cut/out[*]"}
rate: 15
