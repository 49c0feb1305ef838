# As jobs.yaml, but benchmarks/keyed starts sixteen workers of the Java library beside it.
deploy:
  - {name: jobs, connector: tasks.treo, copies: 3, params: {key: ""}}
load:
  - {put: "jobs-*/in", share: 1.0, bytes: 1024, clients: 2}
  - {take: "jobs-*/out"}
  - {take: "jobs-*/failed"}
rate: 80000
