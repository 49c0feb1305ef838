# Each of three subscribers gets every item.
deploy:
  - {name: topic, connector: topic.treo, params: {time: 10s}}
load:
  - {put: topic/in, clients: 4, share: 1, bytes: 1024}
  - {take: topic/out, clients: 3}
rate: 20000
