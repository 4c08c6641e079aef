package entry

// maxBoundaryBytes is above the size of an entry whose header has only a history, a byte count and an erasure generation.
const maxBoundaryBytes = 48

// IsBoundary reports whether data is the entry that marks a round of erasure.
func IsBoundary(data []byte) bool {
	if len(data) > maxBoundaryBytes {
		return false
	}
	var decoded Entry
	return decoded.Decode(data) == nil && decoded.Header.ErasureGeneration != 0
}
