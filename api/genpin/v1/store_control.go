package genpinv1

import "math"

// FindFormat5Generation returns the first generation of format version 5, or math.MaxUint64 if x, which may be nil,
// precedes that.
func (x *StoreControl) FindFormat5Generation() uint64 {
	const formatVersion = 5
	if x.GetFormatVersion() < formatVersion {
		return math.MaxUint64
	}
	return x.Format_5Generation
}
