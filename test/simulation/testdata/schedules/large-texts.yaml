# A search for 1,000 documents without their text must not depend on their 70 MB of text, or on a cache.
duration: 1s
profile_overrides:
  - document_count=1100
  - min_text_bytes=70000
  - max_text_bytes=70000
  - read_mix.omit_text=true
  - reads_per_second=[50]
scenarios:
  - name: large-k
    steps:
      - misbehave large-k 1s
