package simulation_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/simulation"
)

// rollbackModel has what clients have seen. Each write sets the node "value", and creates a node of its own.
type rollbackModel struct {
	rollbackTest
	receipts []*genpinv1.AppendResponse
	// responses has the first response of each generation.
	responses []*genpinv1.GetContextResponse
	values    map[uint64]string
}

func (m *rollbackModel) tryRead(request *genpinv1.GetContextRequest) *genpinv1.GetContextResponse {
	ctx, cancel := context.WithTimeout(m.T.Context(), 100*time.Millisecond)
	defer cancel()
	response, _ := m.Client.GetContext(ctx, request)
	return response
}

func (m *rollbackModel) tryWrite() {
	id := fmt.Sprint("write", len(m.receipts))
	var events []*genpinv1.Event
	for _, node := range []*genpinv1.PutNode{{Id: "value", Type: id}, {Id: id, Type: id}} {
		events = append(events, &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: node}})
	}
	ctx, cancel := context.WithTimeout(m.T.Context(), 2*time.Second)
	defer cancel()
	receipt, _ := m.Client.Append(ctx, events...)
	m.receipts = append(m.receipts, receipt)
}

// checkReads requires that a generation has one value, and that a session sees its write or fails.
func (m *rollbackModel) checkReads() {
	leaseTokens := []string{""}
	for _, response := range m.responses {
		leaseTokens = append(leaseTokens, response.LeaseToken)
	}
	for _, leaseToken := range leaseTokens {
		response := m.tryRead(newValueRequest("", leaseToken))
		if response == nil {
			continue
		}
		value := response.Walk.GetStart().GetType()
		if _, isKnown := m.values[response.Generation]; !isKnown {
			m.values[response.Generation] = value
			m.responses = append(m.responses, response)
		}
		require.Equal(m.T, m.values[response.Generation], value, "generation %d", response.Generation)
	}
	for index, receipt := range m.receipts {
		if receipt == nil {
			continue
		}
		walk := &genpinv1.WalkQuery{StartNodeId: fmt.Sprint("write", index)}
		if response := m.tryRead(&genpinv1.GetContextRequest{Walk: walk, SessionToken: receipt.SessionToken}); response != nil {
			require.NotNil(m.T, response.Walk.GetStart(), "generation %d lacks %d", response.Generation, receipt.Generation)
		}
	}
}

// Any nodes, and the location, get any earlier or discarded state. Most mixes are refused, and none is answered wrongly.
func TestRandomRollbacks(t *testing.T) {
	nodeSets := [][]string{
		nodesWithDisks, nodesWithDisks, nodesWithDisks, {"outbox"}, {"coordinator"}, {"graph"}, {"graph-0-0"},
		{"outbox", "coordinator"}, {"outbox-0", "outbox-1", "coordinator-0", "coordinator-1"},
		{"outbox", "coordinator", "feature", "document", "graph-0-1"},
	}
	runRollbackTest(t, simulation.Options{}, func(r rollbackTest) {
		random := rand.New(rand.NewPCG(r.Platform.Seed, 0))
		m := &rollbackModel{rollbackTest: r, values: map[uint64]string{}}
		r.writeValue("first")
		// Each of these was copied from a cluster that took writes.
		images := []machineImages{r.copyImages()}
		for range 10 {
			installed := images[random.IntN(len(images))]
			nodes := nodeSets[random.IntN(len(nodeSets))]
			r.installDisks(installed, nodes...)
			if random.IntN(3) > 0 {
				r.Platform.Bucket.SetObjects(installed.objects)
			}
			if random.IntN(3) == 0 {
				r.restartGateways()
			}
			r.Start("all")
			for range 2 {
				m.checkReads()
				time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
				m.tryWrite()
			}
			m.checkReads()
			if random.IntN(2) == 0 {
				r.rollBackEverything(images[random.IntN(len(images))])
				r.Start("all")
				r.writeValue(fmt.Sprint("images", len(images)))
				images = append(images, r.copyImages())
				m.tryWrite()
			}
		}
	})
}
