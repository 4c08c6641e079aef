package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// Every item has one writing stream, and holds the stamp of its transaction: "stream/nanoseconds of the recording".
const (
	// baseGroup is never invalid, unlike markedGroup. The columns of wideGroup are added and dropped.
	baseGroup, markedGroup, wideGroup = "base", "marked", "wide"
	// featureSource declares that it writes the group of its name. edgeSource writes its edge type undeclared.
	featureSource, edgeSource = "crm", "links"
	ownerEdgeType             = "has"
	// addedPrefix begins the name of a group or column that the schema has only for a while.
	addedPrefix = "added_"
)

var queryVector = append([]float32{1}, make([]float32, dimension-1)...)

func formatOwner(index int) string { return fmt.Sprint("owner-", index) }

func formatTarget(owner string) string { return owner + "-target" }

func (c *clients) newStamp(stream string) string {
	return fmt.Sprint(stream, "/", int64(c.writer.GetTime()))
}

func buildColumns(name string) []*genpinv1.Column {
	return []*genpinv1.Column{{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_STRING}}
}

func (c *clients) createSchema(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	schema := &genpinv1.Schema{
		Documents:  &genpinv1.DocumentSchema{Dimension: dimension, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT},
		UniqueKeys: []*genpinv1.UniqueKeySchema{{Name: secretKeyName}},
	}
	for _, name := range []string{baseGroup, markedGroup, wideGroup, featureSource, scoreGroup, loadedGroup, kafkaSource} {
		schema.FeatureGroups = append(
			schema.FeatureGroups,
			&genpinv1.FeatureGroupSchema{Name: name, Columns: buildColumns("stamp")},
		)
	}
	if !c.repeatCall(ctx, history.ExtendSchema, schema, &genpinv1.Schema{}) {
		return errors.New("the schema was not created")
	}
	return c.waitForSchema(ctx, &genpinv1.DocumentQuery{Vector: queryVector})
}

// recordSchema makes an extension that changes nothing. Its response tells the model the generation of each earlier
// change whose own response was lost.
func (c *clients) recordSchema(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	schema := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: baseGroup, Columns: buildColumns("stamp")}}}
	if !c.repeatCall(ctx, history.ExtendSchema, schema, &genpinv1.Schema{}) {
		return errors.New("the final schema was not read")
	}
	return nil
}

// waitForSchema waits until every gateway accepts query, because ExtendSchema waits only 2 s for its publication.
func (c *clients) waitForSchema(ctx context.Context, query *genpinv1.DocumentQuery) error {
	return wait.Poll(ctx, retryDelay, recoveryTimeout, func() error {
		for _, gateway := range c.connections[cluster.RoleGateway] {
			_, err := genpinv1.NewReadServiceClient(gateway).GetContext(addToken(ctx, c.administratorToken), &genpinv1.GetContextRequest{Documents: query})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// buildValues returns the stamp, and a column that holds its own name for each of columnNames.
func buildValues(stamp string, columnNames ...string) *structpb.Struct {
	fields := map[string]*structpb.Value{"stamp": structpb.NewStringValue(stamp)}
	for _, name := range columnNames {
		fields[name] = structpb.NewStringValue(name)
	}
	return &structpb.Struct{Fields: fields}
}

func buildRow(entityID, group string, values *structpb.Struct) *genpinv1.Event {
	put := &genpinv1.PutFeatures{EntityId: entityID, Group: group, Values: values}
	return &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}}
}

func buildNode(id, stamp string) *genpinv1.Event {
	put := &genpinv1.PutNode{Id: id, Type: "node", Properties: buildValues(stamp)}
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: put}}
}

func buildEdge(owner, edgeType, stamp string) *genpinv1.Event {
	put := &genpinv1.PutEdge{
		SourceId:   owner,
		Type:       edgeType,
		TargetId:   formatTarget(owner),
		Properties: buildValues(stamp),
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: put}}
}

// buildMarker returns the row that only the transaction of stamp writes.
func (c *clients) buildMarker(stamp string) []*genpinv1.Event {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stamps = append(c.stamps, stamp)
	return []*genpinv1.Event{buildRow(stamp, baseGroup, buildValues(stamp))}
}

// drawOwnerEvents returns a write of each item of owner. Some are marks, and some documents have no vector.
func drawOwnerEvents(random *rand.Rand, owner, stamp string) []*genpinv1.Event {
	drawMark := func(put *genpinv1.Event, store genpinv1.Store, item *genpinv1.Item) *genpinv1.Event {
		if random.IntN(12) > 0 {
			return put
		}
		mark := &genpinv1.MarkInvalid{Store: store, Item: item, Row: stamp, Column: "stamp", Cause: "the value is NaN"}
		return &genpinv1.Event{Change: &genpinv1.Event_MarkInvalid{MarkInvalid: mark}}
	}
	document := &genpinv1.PutDocument{Id: owner, Text: stamp, Labels: []string{"owner=" + owner}}
	document.Vector = pickElement(random, queryVector, queryVector, queryVector, nil)
	target := formatTarget(owner)
	return []*genpinv1.Event{
		buildRow(owner, baseGroup, buildValues(stamp)),
		buildNode(owner, stamp),
		drawMark(buildRow(owner, markedGroup, buildValues(stamp)), genpinv1.Store_STORE_FEATURE,
			&genpinv1.Item{Id: owner, Group: markedGroup}),
		drawMark(buildNode(target, stamp), genpinv1.Store_STORE_GRAPH, &genpinv1.Item{Id: target, NodeType: "node"}),
		drawMark(buildEdge(owner, ownerEdgeType, stamp), genpinv1.Store_STORE_GRAPH,
			&genpinv1.Item{Id: owner, EdgeType: ownerEdgeType, TargetId: target}),
		drawMark(
			&genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: document}},
			genpinv1.Store_STORE_DOCUMENT,
			&genpinv1.Item{Id: owner},
		),
	}
}

// runStream appends the requests of buildRequest, each until it has a receipt. A refusal reopens the stream.
func (c *clients) runStream(ctx context.Context, open *genpinv1.OpenStreamRequest,
	buildRequest func(isFirst bool) *genpinv1.AppendRequest,
) {
	for ctx.Err() == nil {
		state := &genpinv1.StreamState{}
		isOpen := c.repeatCall(ctx, history.OpenStream, open, state)
		for sequence := state.NextSequence; isOpen && wait.Sleep(ctx, retryDelay) == nil; sequence++ {
			request := buildRequest(sequence == state.NextSequence)
			request.Stream = open.Stream
			request.Epoch = state.Epoch
			request.FirstSequence = sequence
			receipt := &genpinv1.AppendResponse{}
			sent := c.writer.GetTime()
			if isOpen = c.repeatCall(ctx, history.Append, request, receipt); isOpen {
				c.lastReceipt.Store(receipt)
				c.lastWriteTime.Store(int64(sent))
			}
		}
	}
}

// runOwner writes the items of one owner. The first owner also changes the schema, and writes what it has added.
func (c *clients) runOwner(ctx context.Context, random *rand.Rand, index int) {
	owner := formatOwner(index)
	var names []string
	c.runStream(ctx, &genpinv1.OpenStreamRequest{Stream: owner}, func(isFirst bool) *genpinv1.AppendRequest {
		if isFirst {
			names = nil // A rollback may have discarded them.
		}
		if index == 0 && random.IntN(25) == 0 {
			names = c.changeSchema(ctx, names)
		}
		stamp := c.newStamp(owner)
		events := append(c.buildMarker(stamp), drawOwnerEvents(random, owner, stamp)...)
		// These rows are rarely written, so that they outlast the drop of their columns.
		if random.IntN(10) == 0 {
			events = append(events, buildRow(owner, wideGroup, buildValues(stamp, names...)))
			for _, name := range names {
				events = append(events, buildRow(owner, name, buildValues(stamp)))
			}
		}
		return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
	})
}

// changeSchema adds or drops a group and a column of the same name, and returns the names that can then be written.
func (c *clients) changeSchema(ctx context.Context, names []string) []string {
	if len(names) >= 2 {
		request := &genpinv1.DropFromSchemaRequest{
			FeatureGroups: names[:1], Columns: []*genpinv1.ColumnReference{{Group: wideGroup, Name: names[0]}},
		}
		c.repeatCall(ctx, dropFromSchema, request, &genpinv1.Schema{})
		return names[1:]
	}
	name := fmt.Sprint(addedPrefix, int64(c.writer.GetTime()))
	c.mutex.Lock()
	c.addedNames = append(c.addedNames, name)
	c.mutex.Unlock()
	request := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{
		{Name: name, Columns: buildColumns("stamp")}, {Name: wideGroup, Columns: buildColumns(name)},
	}}
	if !c.repeatCall(ctx, history.ExtendSchema, request, &genpinv1.Schema{}) {
		return names
	}
	return append(names, name)
}

// runSource follows a source that commits continuously, so a stamp's time is its position. It sometimes stalls.
func (c *clients) runSource(ctx context.Context, random *rand.Rand, stream string) {
	open := &genpinv1.OpenStreamRequest{Stream: stream, FollowsSource: true, MaxSourceLag: durationpb.New(maxSourceLag)}
	if stream == featureSource {
		open.WriteSet = &genpinv1.WriteSet{FeatureGroups: []string{featureSource}}
	}
	c.runStream(ctx, open, func(bool) *genpinv1.AppendRequest {
		marker := &genpinv1.CreateSourceMarkerResponse{}
		c.repeatCall(ctx, history.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{}, marker)
		stamp := c.newStamp(stream)
		if random.IntN(120) == 0 {
			_ = wait.Sleep(ctx, drawDuration(random, 3*maxSourceLag))
		}
		// A marker row would add its group to the write set.
		var events []*genpinv1.Event
		for index := range ownerCount {
			if stream == featureSource {
				events = append(events, buildRow(formatOwner(index), stream, buildValues(stamp)))
			} else {
				events = append(events, buildEdge(formatOwner(index), stream, stamp))
			}
		}
		return &genpinv1.AppendRequest{
			Transactions: []*genpinv1.Transaction{{Events: events}},
			SourceMarker: marker.Marker,
		}
	})
}
