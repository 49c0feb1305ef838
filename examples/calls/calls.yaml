# 1,200 firms call one service, a few of them far more than the rest. 100,000 more have called once, and left their replies.
deploy:
  - {name: calls, connector: calls.treo}
load:
  - {call: calls/ask, from: reply, clients: 1200, callerZipf: 0.7, idle: 100000, share: 1, bytes: 256}
  - {work: calls/work, to: result, clients: 8}
rate: 20000
