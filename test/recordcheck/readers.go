package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/row"
	"github.com/bilmora/genpin/test/audit/history"
)

// recentGrantCount is the number of sampled responses from about one lease of service.
const recentGrantCount = 600

func (c *clients) runReader(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, drawDuration(random, 20*time.Millisecond)) == nil {
		request := c.drawQueries(random)
		isDefault := false
		switch random.IntN(7) {
		case 0:
			request.SessionToken = c.drawGrant(random).GetSessionToken()
		case 1:
			// An older token must not be hidden by a newer one.
			request.SessionToken = c.lastReceipt.Load().GetSessionToken()
			if token := c.drawGrant(random).GetSessionToken(); token != "" && request.SessionToken != "" {
				request.SessionToken += "." + token
			}
		case 2:
			request.MaxStaleness = durationpb.New(pickElement(random, 200*time.Millisecond, 3*time.Second, time.Minute))
			request.SessionToken = pickElement(random, "", c.drawGrant(random).GetSessionToken())
		case 3, 4:
			request.LeaseToken = c.drawGrant(random).GetLeaseToken()
		default:
			isDefault = true
		}
		response := &genpinv1.GetContextResponse{}
		sent := c.writer.GetTime()
		if c.call(history.GetContext, request, response) != nil {
			continue
		}
		if isDefault && request.Features != nil && request.Walk != nil && request.Documents != nil {
			c.lastReadTime.Store(int64(sent))
		}
		if request.LeaseToken == "" && random.IntN(30) == 0 {
			c.mutex.Lock()
			c.grants = append(c.grants, response)
			c.mutex.Unlock()
		}
	}
}

// drawGrant returns an earlier response, mostly a recent one, or nil if there is none.
func (c *clients) drawGrant(random *rand.Rand) *genpinv1.GetContextResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := min(len(c.grants), pickElement(random, 10, 100, recentGrantCount, recentGrantCount, len(c.grants)))
	if count == 0 {
		return nil
	}
	return c.grants[len(c.grants)-1-random.IntN(count)]
}

func (c *clients) drawAddedName(random *rand.Rand) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.addedNames) == 0 {
		return wideGroup
	}
	return c.addedNames[len(c.addedNames)-1-random.IntN(min(len(c.addedNames), 5))]
}

func (c *clients) drawQueries(random *rand.Rand) *genpinv1.GetContextRequest {
	owner := formatOwner(pickElement(random, 0, random.IntN(ownerCount)))
	request := &genpinv1.GetContextRequest{}
	// Bit i selects part i.
	parts := min(1+random.IntN(12), 7)
	if parts&1 != 0 {
		groups := pickElement(
			random,
			nil,
			[]string{baseGroup},
			[]string{baseGroup, markedGroup},
			[]string{baseGroup, wideGroup},
			[]string{baseGroup, featureSource},
			[]string{baseGroup, c.drawAddedName(random)},
		)
		request.Features = &genpinv1.FeatureQuery{EntityId: owner, Groups: groups, Packed: random.IntN(3) == 0}
	}
	if parts&2 != 0 {
		edgeTypes := pickElement(random, nil, []string{ownerEdgeType}, []string{ownerEdgeType}, []string{edgeSource})
		request.Walk = &genpinv1.WalkQuery{StartNodeId: owner, EdgeTypes: edgeTypes}
	}
	if parts&4 != 0 {
		filters := []*genpinv1.LabelFilter{{Name: "owner", Values: []string{owner}}}
		request.Documents = &genpinv1.DocumentQuery{Vector: queryVector, Filters: filters}
	}
	return request
}

// unpackRows replaces packed rows with their values, as docs/api.md describes. It reports whether it had their schema.
func (c *clients) unpackRows(response *genpinv1.GetContextResponse) bool {
	for _, group := range response.Features {
		if len(group.PackedRow) == 0 {
			continue
		}
		schema := c.fetchSchema(group)
		if schema == nil {
			return false
		}
		var columns []*genpinv1.Column
		for _, candidate := range schema.FeatureGroups {
			if candidate.Name == group.Name {
				columns = candidate.Columns
			}
		}
		cells, err := row.Decode(nil, columns, group.PackedRow)
		if err != nil {
			c.writer.Write(
				history.Record{
					Failure: fmt.Sprintf("decode {%v} of generation %d: %v", group, response.Generation, err),
				},
			)
			return false
		}
		group.PackedRow = nil
		group.Values = &structpb.Struct{Fields: map[string]*structpb.Value{}}
		for index, cell := range cells {
			if cell.State != row.Missing {
				group.Values.Fields[columns[index].Name] = structpb.NewStringValue(cell.String)
			}
		}
	}
	return true
}

func (c *clients) fetchSchema(group *genpinv1.FeatureGroup) *genpinv1.Schema {
	request := &genpinv1.GetSchemaRequest{HistoryId: group.HistoryId, Generation: group.SchemaGeneration}
	if request.Generation == 0 {
		request.Generation = group.WrittenGeneration
	}
	key := [2]uint64{request.HistoryId, request.Generation}
	if schema, isCached := c.schemas.Load(key); isCached {
		return schema.(*genpinv1.Schema)
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	schema, err := genpinv1.NewReadServiceClient(c.drawConnection(cluster.RoleGateway)).GetSchema(addToken(ctx, c.administratorToken), request)
	if err == nil {
		c.schemas.Store(key, schema)
	}
	return schema
}
