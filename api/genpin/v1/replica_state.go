package genpinv1

// GetTombstoneFloor returns the generation through which the replica needs neither superseded versions nor deletes.
func (s *ReplicaState) GetTombstoneFloor() uint64 {
	if backfillGeneration := s.GetControl().GetBackfillGeneration(); backfillGeneration != 0 {
		return min(s.Floor, backfillGeneration)
	}
	return s.GetFloor()
}
