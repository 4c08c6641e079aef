# One 32-core machine, with uniform keys and wide vectors.
extends: local
document_count: 200000
dimension: 768
reads_per_second: [10000]
read_skew: 0
write_skew: 0
