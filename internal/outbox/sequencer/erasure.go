package sequencer

import genpinv1 "github.com/bilmora/genpin/api/genpin/v1"

// SetErasureSchedule records schedule in a draft without entries. The stores learn of a round that it begins.
func (d *Draft) SetErasureSchedule(schedule *genpinv1.ErasureSchedule) {
	d.Cut.Erasure = schedule
	d.IsChanged = true
	if d.Cut.BeginsErasureRound() {
		d.changeControl(Stores...)
	}
}
