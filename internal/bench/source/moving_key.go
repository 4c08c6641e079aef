package source

import (
	"strconv"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	// lineKeyName is the unique key that has one value for each customer index. Live writes move it between customers.
	lineKeyName = "line"
	// lineMoveShare of the transactions also move a line, if the profile has reads by line.
	lineMoveShare = 0.2
)

func (d *Dataset) hasLines() bool { return d.Profile.ReadMix.MovingKeyShare > 0 }

// FormatLineValue returns the value of the unique key of a Key of KindLine.
func FormatLineValue(line Key) string { return strconv.Itoa(int(line.Index())) }

// GetLineOwner returns the customer that a version of a line names.
func (d *Dataset) GetLineOwner(line Key, stamp Stamp) uint32 {
	return uint32(d.GetRevision(line, stamp) % uint64(d.Profile.CustomerCount))
}

func (d *Dataset) setLinePut(event *genpinv1.Event, line Key, stamp Stamp) {
	ownerID := NewKey(KindCustomer, d.GetLineOwner(line, stamp), 0, 0).FormatID()
	event.Change = &genpinv1.Event_PutKey{PutKey: &genpinv1.PutKey{Name: lineKeyName, Value: FormatLineValue(line), EntityId: ownerID}}
}

// NewLineQuery returns the query for the walk and the features of the owner of the line with index, and for the
// features of the customer with that index.
func NewLineQuery(index uint32) Query {
	return Query{Customer: index, HasFeatures: true, Line: NewKey(KindLine, index, 0, 0)}
}

// replaceIDsByLine makes request name its customer by line, and adds the customer with the line's index to its features.
func replaceIDsByLine(request *genpinv1.GetContextRequest, line Key) {
	request.Walk.StartNodeId = ""
	request.Walk.StartKey = &genpinv1.UniqueKey{Name: lineKeyName, Value: FormatLineValue(line)}
	if request.Features != nil {
		request.Features.EntityId = ""
		request.Features.Entities = []*genpinv1.EntityReference{
			{Key: request.Walk.StartKey}, {Id: NewKey(KindCustomer, line.Index(), 0, 0).FormatID()},
		}
	}
}
