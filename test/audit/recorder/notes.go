package recorder

import (
	"crypto/sha256"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// Notes are documents, own or shared, whose named vectors other transactions write. They have few texts, so a vector
// often precedes its text, stops matching it and matches it again. A label identifies each version.
const (
	noteCount      = 12
	noteTextCount  = 2
	noteOwnerCount = 3
)

// usesNotes is false during an upgrade, because a read of an earlier generation would lack the named vector.
func (r *Recorder) usesNotes() bool { return r.Upgraded == nil }

// getNoteClient returns c with the source of randomness that draws notes.
func (c *client) getNoteClient() *client {
	return &client{Recorder: c.Recorder, random: c.predicateRandom, predicateRandom: c.predicateRandom, entityRandom: c.predicateRandom}
}

func formatNoteID(index int) string { return fmt.Sprint("note-", index) }

// drawOwnerID returns "" for half of the calls.
func (c *client) drawOwnerID() string {
	if c.drawChance(0.5) {
		return ""
	}
	return c.getSharedSpace().formatNodeID(0, c.random.IntN(noteOwnerCount))
}

// addNoteEvents appends changes of notes whose keys are not in sentKeys, and adds those. The notes of a space other
// than the shared one belong to its first customer, so that no other client writes them.
func (c *client) addNoteEvents(events []*genpinv1.Event, space keySpace, m marker, sentKeys map[string]bool) []*genpinv1.Event {
	if !c.usesNotes() {
		return events
	}
	c = c.getNoteClient()
	for range c.random.IntN(3) {
		id := formatNoteID(c.random.IntN(noteCount))
		ownerID := c.drawOwnerID()
		if space != c.getSharedSpace() {
			ownerID = space.formatNodeID(0, 0)
		}
		isVector := c.drawChance(0.5)
		key := fmt.Sprint(id, "/", ownerID, "/", isVector)
		if sentKeys[key] {
			continue
		}
		sentKeys[key] = true
		c.addNoteScans(ownerID)
		text := fmt.Sprint("text ", c.random.IntN(noteTextCount))
		if isVector {
			events = append(events, c.drawVectorEvent(id, ownerID, text))
		} else {
			events = append(events, c.drawNoteEvent(id, ownerID, text, m))
		}
	}
	return events
}

func (c *client) drawNoteEvent(id, ownerID, text string, m marker) *genpinv1.Event {
	isDelete := c.drawChance(0.15)
	event := c.addTestedProperties(c.buildPutDocument(id, "notes", m))
	document := event.GetPutDocument()
	document.Text = text
	document.Labels = append(document.Labels, "version="+m.id)
	if c.drawChance(0.3) {
		document.Vector = nil
	}
	switch {
	case isDelete && ownerID == "":
		event.Change = &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: id}}
	case isDelete:
		event.Change = &genpinv1.Event_RetractOwnDocument{RetractOwnDocument: &genpinv1.RetractOwnDocument{OwnerId: ownerID, Id: id}}
	case ownerID != "":
		event.Change = &genpinv1.Event_PutOwnDocument{PutOwnDocument: &genpinv1.PutOwnDocument{OwnerId: ownerID, Document: document}}
	}
	return event
}

func (c *client) drawVectorEvent(id, ownerID, text string) *genpinv1.Event {
	if c.drawChance(0.15) {
		deleted := &genpinv1.DeleteVector{Id: id, OwnerId: ownerID, Name: history.VectorName}
		return &genpinv1.Event{Change: &genpinv1.Event_DeleteVector{DeleteVector: deleted}}
	}
	put := &genpinv1.PutVector{Id: id, OwnerId: ownerID, Name: history.VectorName, Vector: c.drawVector()}
	put.ComputedFrom = &genpinv1.PutVector_Text{Text: text}
	if c.drawChance(0.5) {
		put.ComputedFrom = &genpinv1.PutVector_TextSha256{TextSha256: fmt.Sprintf("%x", sha256.Sum256([]byte(text)))}
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutVector{PutVector: put}}
}

// addNoteScans makes the final scan read every note of ownerID, and every usable vector.
func (c *client) addNoteScans(ownerID string) {
	fetch := &genpinv1.DocumentQuery{OwnerId: ownerID}
	for index := range noteCount {
		fetch.Ids = append(fetch.Ids, formatNoteID(index))
	}
	c.addScan(c.keyScans, "notes "+ownerID, &genpinv1.GetContextRequest{Documents: fetch})
	search := &genpinv1.DocumentQuery{OwnerId: ownerID, VectorName: history.VectorName, Vector: c.prototypes[0], K: 2 * noteCount}
	c.addScan(c.keyScans, "vectors "+ownerID, &genpinv1.GetContextRequest{Documents: search})
}

// addNoteQuery makes a fifth of the searches use an owner or the named vector, or fetch notes instead.
func (c *client) addNoteQuery(request *genpinv1.GetContextRequest) {
	c = c.getNoteClient()
	query := request.Documents
	if query == nil || !c.usesNotes() || !c.drawChance(0.2) {
		return
	}
	switch c.random.IntN(4) {
	case 0:
		query = &genpinv1.DocumentQuery{OmitText: query.OmitText}
		for range 1 + c.random.IntN(4) {
			query.Ids = append(query.Ids, formatNoteID(c.random.IntN(noteCount+1)))
		}
	case 1:
		// The other documents would fill the top k.
		query.Filters = append(query.Filters, &genpinv1.LabelFilter{Name: "bucket", Values: []string{"notes"}})
	default:
		query.VectorName = history.VectorName
	}
	switch draw := c.random.IntN(4); {
	case draw == 0:
		query.Owner = &genpinv1.EntityReference{Key: c.drawUniqueKey()}
	case draw == 1 && request.Walk != nil:
		query.Owner = &genpinv1.EntityReference{WalkHop: new(uint32(0))}
	default:
		query.OwnerId = c.drawOwnerID()
	}
	request.Documents = query
}
