# K469: YAML numbers were misread

The decoder truncates a float into an integer field, reads a leading zero as octal, and drops null list elements. The token file and the benchmark's files had decoders of
their own, which also ignored a second document. `internal/yamlfile` now decodes them all, and walks the nodes beside the target's type.

- Reading `012` as 12 was rejected: an existing cluster with `partition_count: 012` has 10 partitions, so the file must be refused, not reinterpreted.
- Refusing such scalars whatever their target would refuse a node named `012`, which the decoder reads correctly. Hence the walk over types.
- `30.000` is refused in a float field too. `1.125` is not: only a trailing zero shows that the point is probably a thousands separator.
