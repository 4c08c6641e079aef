# The replicas have no data files, so no step runs and no read fails.
duration: 1s
scenarios:
  - name: erase
    steps:
      - kill feature
      - expect-error feature STORE_UNAVAILABLE
      - erase-disk feature
      - start feature
