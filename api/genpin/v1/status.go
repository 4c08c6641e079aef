package genpinv1

// FindLeader returns the status of the coordinator that leads, or nil. A deposed leader may still report a publication,
// so the highest term takes precedence.
func (x *ClusterStatus) FindLeader() (leader *CoordinatorStatus) {
	for _, coordinator := range x.GetCoordinators() {
		if coordinator.Publication != nil && coordinator.Group.GetTerm() >= leader.GetGroup().GetTerm() {
			leader = coordinator
		}
	}
	return leader
}

// FindStoreShards returns the number of shards of store, or nil unless x is the leader's status. x may be nil.
func (x *CoordinatorStatus) FindStoreShards(store Store) *StoreShards {
	for _, shards := range x.GetStoreShards() {
		if shards.Store == store {
			return shards
		}
	}
	return nil
}
