# Half of the reads use a lease of any age up to 59 s. Memory is sampled after the first retention window.
duration: 10m
profile_overrides: [read_mix.lease_share=0.5, read_mix.max_lease_age=59s]
scenarios:
  - name: first-window
    steps:
      - take-lease
      - read-lease 0.5
      - read-lease 0.983
      - await-lease-expiry
      - measure-memory
  - name: part-$index
    for_each: {index: [1, 2, 3, 4]}
    steps:
      - wait 105s
      - measure-memory
  # Every read is granted a lease, so this has a tenth as many.
  - name: few-leases
    steps:
      - scale-reads 0.1
      - wait 105s
      - measure-memory
