package confirmation

import "sync/atomic"

// LoopSet has the running loops of one gateway. Each has its own Confirmer, and the leader announces a source only once
// all of them know it. The zero value is empty. It is safe for concurrent use.
type LoopSet struct {
	// Incarnation is the field of ConfirmRequest. It is constant.
	Incarnation uint64
	mask        atomic.Uint64
}

// Loop identifies a Confirmer within its gateway. The zero value is a gateway's only loop.
type Loop struct {
	Set *LoopSet
	// Index is below 64, and unique among the running loops of Set.
	Index int
}

func (l Loop) getBit() uint64 { return 1 << l.Index }
