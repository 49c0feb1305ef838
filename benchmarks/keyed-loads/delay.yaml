# The delay's 100 ms count towards deliveryP99Ms.
deploy:
  - {name: delay, connector: delayed.treo, copies: 3}
load:
  - {put: "delay-*/in", share: 1.0, bytes: 1024, clients: 2}
  - {take: "delay-*/out", clients: 2}
rate: 100000
