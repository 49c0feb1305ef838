deploy:
  - {name: big, connector: big.treo}
load:
  - {put: "big/stage[0]", share: 1.0, bytes: 512, fields: {tonnes: [2, 6, 9, 14, 18, 21, 27, 30, 33]}}
  - {take: "big/party[*]"}
  - {take: "big/audit"}
rate: 2000
