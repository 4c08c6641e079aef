package source

import (
	"strconv"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// phoneKeyName is the unique key that each customer has one value of, if the profile has reads by key. It never moves.
const phoneKeyName = "phone"

func (d *Dataset) hasPhoneKeys() bool { return d.Profile.ReadMix.KeyShare > 0 }

// NewPhoneKey returns the unique key that names customer.
func NewPhoneKey(customer uint32) *genpinv1.UniqueKey {
	return &genpinv1.UniqueKey{Name: phoneKeyName, Value: "+1" + strconv.FormatUint(5_000_000_000+uint64(customer), 10)}
}

// BuildInitialEvents is BuildEvents for the initial load, which also has the unique key of each customer in writes.
func (d *Dataset) BuildInitialEvents(writes []Write) []*genpinv1.Event {
	events := d.BuildEvents(writes)
	for _, write := range writes {
		if write.Key.Kind() == KindCustomer && d.hasPhoneKeys() {
			key := NewPhoneKey(write.Key.Index())
			put := &genpinv1.PutKey{Name: key.Name, Value: key.Value, EntityId: write.Key.FormatID()}
			events = append(events, &genpinv1.Event{Change: &genpinv1.Event_PutKey{PutKey: put}})
		}
	}
	return events
}

// replaceIDsByKey makes request name customer by its unique key.
func replaceIDsByKey(request *genpinv1.GetContextRequest, customer uint32) {
	request.Walk.StartNodeId = ""
	request.Walk.StartKey = NewPhoneKey(customer)
	if request.Documents.GetOwnerId() != "" {
		request.Documents.OwnerId = ""
		request.Documents.Owner = &genpinv1.EntityReference{Key: request.Walk.StartKey}
	}
	if request.Features != nil {
		request.Features.EntityId = ""
		request.Features.Entities = []*genpinv1.EntityReference{{Key: request.Walk.StartKey}}
	}
}
