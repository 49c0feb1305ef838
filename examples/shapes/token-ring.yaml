# Each step needs the token from another site, so the links and commits set the rate.
deploy:
  - name: token
    connector: token.treo
    placement: [{nodes: "*[1]", site: a}, {nodes: "*[2]", site: b}, {nodes: "*[3]", site: c}]
load:
  - {put: "token/in[1]", window: 1, bytes: 512, site: a}
  - {put: "token/in[2]", window: 1, bytes: 512, site: b}
  - {put: "token/in[3]", window: 1, bytes: 512, site: c}
  - {take: "token/out[*]"}
