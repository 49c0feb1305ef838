# A small Quaymark, which `tidelock demo` runs. Every step of a clearance is negotiated between three sites.
deploy:
  - {name: manifest, connector: quaymark/manifest.treo, copies: 3}
  - name: clearance
    connector: quaymark/manifest.treo
    copies: 2
    placement:
      - {nodes: customs, site: a}
      - {nodes: berth, site: b}
      - {nodes: carrier, site: c}
  - {name: dispatch, connector: quaymark/dispatch.treo}
  - {name: berthing, connector: quaymark/berthing.treo}
load:
  - {put: "manifest-*/in", share: 0.45, bytes: 256, fields: &cargo {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}}
  - {put: "clearance-*/in", share: 0.35, bytes: 256, fields: *cargo}
  - {put: "dispatch/in", share: 0.15, bytes: 256}
  - {put: "berthing/in", share: 0.05, bytes: 256}
  - {take: "manifest-*/customs"}
  - {take: "manifest-*/berth"}
  - {take: "manifest-*/carrier"}
  - {take: "manifest-*/audit"}
  - {take: "clearance-*/customs", site: a}
  - {take: "clearance-*/berth", site: b}
  - {take: "clearance-*/carrier", site: c}
  - {take: "clearance-*/audit"}
  - {take: "dispatch/crane[*]"}
  - {take: "berthing/berth[*]"}
rate: 200
