# The read rate rises until the cluster is saturated, and then to three times its capacity.
duration: 30s
scenarios:
  - name: overload
    steps:
      - tolerate OVERLOADED
      - overload 3 20s
