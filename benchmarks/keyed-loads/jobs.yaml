# Sixteen workers, and no order among the jobs.
deploy:
  - {name: jobs, connector: tasks.treo, copies: 3, params: {key: ""}}
load:
  - {put: "jobs-*/in", share: 1.0, bytes: 1024, clients: 2}
  - {work: "jobs-*/work", to: result, clients: 5}
  - {work: "jobs-1/work", to: result}
  - {take: "jobs-*/out"}
  - {take: "jobs-*/failed"}
rate: 80000
