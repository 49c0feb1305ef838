# The yardstick for the other shapes: one channel, 512 bytes.
deploy:
  - {name: channel, connector: channel.treo}
load:
  - {put: "channel/in", share: 1.0, bytes: 512}
  - {take: "channel/out"}
rate: 20000
