# Quaymark with its hot connectors in partitions, so order holds only by key, or by lane at a gate. `berthing` stays whole.
deploy:
  - {name: manifest, connector: manifest.treo, copies: 80, key: key, partitionEvery: 25000}
  - name: clearance
    connector: manifest.treo
    copies: 40
    key: key
    partitionEvery: 12000
    placement:
      - {nodes: customs, site: a}
      - {nodes: berth, site: b}
      - {nodes: carrier, site: c}
  - {name: dispatch, connector: dispatch.treo, copies: 20, key: key, partitionEvery: 25000}
  - name: gate
    connector: gate.treo
    copies: 6
    partitionEvery: 12000
    placement:
      - {nodes: "east*", site: a}
      - {nodes: "west*", site: b}
      - {nodes: "north*", site: c}
  - {name: berthing, connector: berthing.treo, copies: 10}
load:
  - {put: "manifest-*/in", share: 0.44, zipf: 0.99, keys: 100000, keyZipf: 0.7, bytes: 512, fields: &cargo {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}}
  - {put: "clearance-*/in", share: 0.24, zipf: 0.99, keys: 100000, keyZipf: 0.7, bytes: 512, fields: *cargo}
  - {put: "dispatch-*/in", share: 0.15, zipf: 0.99, keys: 100000, keyZipf: 0.7, bytes: 512}
  - {put: "gate-*/east[*]", share: 0.04, zipf: 0.99, bytes: 512, fields: *cargo, site: a}
  - {put: "gate-*/west[*]", share: 0.04, zipf: 0.99, bytes: 512, fields: *cargo, site: b}
  - {put: "gate-*/north[*]", share: 0.04, zipf: 0.99, bytes: 512, fields: *cargo, site: c}
  - {put: "berthing-*/in", share: 0.05, zipf: 0.99, bytes: 512}
  - {take: "manifest-*/customs"}
  - {take: "manifest-*/berth"}
  - {take: "manifest-*/carrier"}
  - {take: "manifest-*/audit"}
  - {take: "clearance-*/customs", site: a}
  - {take: "clearance-*/berth", site: b}
  - {take: "clearance-*/carrier", site: c}
  - {take: "clearance-*/audit"}
  - {take: "dispatch-*/crane[*]"}
  - {take: "gate-*/yard"}
  - {take: "berthing-*/berth[*]"}
rate: 60000
