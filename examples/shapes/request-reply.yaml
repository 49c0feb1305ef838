# Each request is two puts: the question and the service's answer.
deploy:
  - {name: quote, connector: quote.treo, copies: 12}
load:
  - {put: "quote-*/ask", share: 1.0, bytes: 512}
  - {relay: "quote-*/request", to: reply}
  - {take: "quote-*/answer"}
rate: 10000
