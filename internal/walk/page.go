package walk

import (
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// appendStep appends the WalkStep from source to target.
func appendStep(page []byte, source, target *vertex) []byte {
	page, start := wire.BeginField(page, fieldnumber.WalkSteps)
	page = wire.AppendVarint(page, fieldnumber.WalkStepHop, uint64(target.hop))
	page = wire.AppendBytes(page, fieldnumber.WalkStepSourceID, source.id)
	page = appendUnlessEmpty(page, fieldnumber.WalkStepEdgeProperties, target.edge)
	page = wire.AppendVarint(page, fieldnumber.WalkStepEdgeWrittenGeneration, target.edgeGeneration)
	page = appendNode(page, fieldnumber.WalkStepTarget, target)
	return wire.EndField(page, start)
}

// appendNode appends v as a Node field. The stored value already is a Node with type and properties.
func appendNode(destination []byte, number byte, v *vertex) []byte {
	destination, start := wire.BeginField(destination, number)
	destination = wire.AppendBytes(destination, fieldnumber.NodeID, v.id)
	destination = wire.AppendVarint(destination, fieldnumber.NodeWrittenGeneration, v.nodeGeneration)
	destination = append(destination, v.node...)
	return wire.EndField(destination, start)
}

func appendUnlessEmpty(destination []byte, number byte, value []byte) []byte {
	if len(value) == 0 {
		return destination
	}
	return wire.AppendBytes(destination, number, value)
}
