package local

import "github.com/bilmora/genpin/storekit"

// OpenAllKeys returns a snapshot of the same state as s, a result of OpenChanges, that has the unchanged keys too.
// s must be open, because it holds the floor.
func (s *snapshot) OpenAllKeys() (storekit.Snapshot, error) {
	exporter, err := s.data.diskEngine.Export(s.state.Floor, s.state.Generation)
	if err != nil {
		return nil, err
	}
	all := *s
	all.Exporter = exporter
	return &all, nil
}
