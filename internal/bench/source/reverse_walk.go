package source

import genpinv1 "github.com/bilmora/genpin/api/genpin/v1"

var (
	reverseEdgeTypes = []string{DeviceEdgeType, ContractEdgeType}
	reverseHops      = []uint32{1, 2}
)

// listReversibleEdgeTypes returns Schema.reversible_edge_types.
func (d *Dataset) listReversibleEdgeTypes() []*genpinv1.ReversibleEdgeType {
	if d.Profile.ReadMix.ReverseShare == 0 {
		return nil
	}
	return []*genpinv1.ReversibleEdgeType{{Name: DeviceEdgeType}, {Name: ContractEdgeType}}
}

// DrawReverseQuery returns a query for the features of customer, and the walk to it from one of its possible devices.
func (d *Dataset) DrawReverseQuery(customer uint32, random *Random) Query {
	contract := random.IntN(MaxContractCount)
	device := NewKey(KindDevice, customer, contract, random.IntN(d.GetMaxDeviceCount(customer, contract)))
	return Query{Customer: customer, HasFeatures: true, StartDevice: device}
}

// GetStartNode returns the node at which the walk of q starts.
func (q *Query) GetStartNode() Key {
	if q.StartDevice != 0 {
		return q.StartDevice
	}
	return NewKey(KindCustomer, q.Customer, 0, 0)
}
