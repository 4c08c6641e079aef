# Three times the capacity, which is found with 2 clients, comes from more and more of them.
duration: 30s
scenarios:
  - name: clients-$count
    for_each: {count: [2, 64, 2000]}
    steps:
      - tolerate OVERLOADED
      - use-clients $count
      - overload 3 20s
