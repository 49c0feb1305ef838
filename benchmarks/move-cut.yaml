# The same across three sites. Every region is tied to a site, so `move` takes one part at a time, as the balancer does.
deploy:
  - name: hot-cut
    connector: ../examples/quaymark/manifest.treo
    placement:
      - {nodes: customs, site: a}
      - {nodes: audit, site: a}
      - {nodes: berth, site: b}
      - {nodes: carrier, site: c}
load:
  - {put: hot-cut/in, share: 1, bytes: 512, fields: {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}}
  - {take: hot-cut/customs, site: a}
  - {take: hot-cut/audit, site: a}
  - {take: hot-cut/berth, site: b}
  - {take: hot-cut/carrier, site: c}
rate: 50000
