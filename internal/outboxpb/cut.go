package outboxpb

// GetCoveredOffset returns the offset of a partition's last entry that cut holds whole.
func GetCoveredOffset(cut *Cut, partition int) uint64 {
	if cut.PartialEntry != nil && int(cut.PartialEntry.Partition) == partition {
		return cut.Offsets[partition] - 1
	}
	return cut.Offsets[partition]
}
