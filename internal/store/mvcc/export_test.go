package mvcc

// NewStressedMemoryEngine returns a memory engine with tiny nodes and only the
// hash bits of hashMask, so that small tests build deep trees and collisions.
func NewStressedMemoryEngine(hashMask uint64) Engine { return newMemoryEngine(48, hashMask) }
