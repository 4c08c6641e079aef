# Each store's shards are doubled under the load, after a period without a split. No read may fail.
duration: 30s
scenarios:
  - name: normal
    steps:
      - begin-measurement
      - wait 20s
  - name: split-$store
    for_each: {store: [feature, graph, document]}
    steps:
      - begin-measurement
      - split $store
      - await-splits
  - name: afterwards
    steps:
      - begin-measurement
      - wait 10s
