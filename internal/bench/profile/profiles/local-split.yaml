# No process holds more than 3 of the 12 graph shards, or half of the features or documents.
extends: local
shape:
  feature_shards_per_host: 1
  graph_shards_per_host: 3
  document_shards_per_host: 1
