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
