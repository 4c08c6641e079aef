# The replicas have no data files, so no step runs and no read fails.
duration: 1s
scenarios:
  - name: corrupt
    steps:
      - kill feature
      - expect-error feature STORE_UNAVAILABLE
      - corrupt-disk feature 1
      - start feature
