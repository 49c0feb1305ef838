# Each request books one of 33,334 resources in each of three pools, at one of 100 terminals and with at least its size.
deploy:
  - {name: booking, connector: booking.treo, params: {stored: 1}}
load:
  - {put: booking/ask, share: 1, keys: 100, keyZipf: 0.7, fields: {size: [20, 30, 40, 45]}}
  - book: booking/booked
    to: ["add[1]", "add[2]", "add[3]"]
    resources: 33334
    keys: 100
    keyZipf: 0.7
    fields: {size: [20, 30, 40, 45, 50]}
rate: 20000
