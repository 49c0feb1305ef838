# One hot connector, whose writers at three sites contend for one reader.
deploy:
  - name: gate
    connector: gate.treo
    placement:
      - {nodes: "east*", site: a}
      - {nodes: "west*", site: b}
      - {nodes: "north*", site: c}
load:
  - {put: "gate/east[*]", share: 0.34, zipf: 0.99, bytes: 512, fields: &cargo {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}, site: a}
  - {put: "gate/west[*]", share: 0.33, zipf: 0.99, bytes: 512, fields: *cargo, site: b}
  - {put: "gate/north[*]", share: 0.33, zipf: 0.99, bytes: 512, fields: *cargo, site: c}
  - {take: "gate/yard"}
rate: 20000
