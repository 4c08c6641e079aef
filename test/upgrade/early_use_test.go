package upgrade

import (
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// checkEarlyUseIsRefused sends fields that the release ignores, while upgradedOutbox is the only upgraded node. That
// node has just restarted, so it forwards appends to a leader of the release.
func (u *upgrade) checkEarlyUseIsRefused(upgradedOutbox *cluster.Node) {
	options := u.step.ClientOptions
	options.Outbox = []string{upgradedOutbox.Address}
	c, err := client.New(options)
	require.NoError(u.t, err)
	defer c.Close()
	current, err := c.GetSchema(u.ctx)
	require.NoError(u.t, err)
	vector := make([]float32, current.Documents.Dimension)
	vector[0] = 1
	properties, err := client.NewProperties(map[string]any{"price": 1})
	require.NoError(u.t, err)
	put := &genpinv1.Event{Change: &genpinv1.Event_PutDocument{
		PutDocument: &genpinv1.PutDocument{Id: "early", Vector: vector, Properties: properties},
	}}

	errorByCall := map[string]error{"ExtendSchema": u.declareEdgeTypes()}
	_, errorByCall["Append"] = c.Append(u.ctx, put)
	_, errorByCall["StageBackfillChunk"] = c.StageBackfillChunk(u.ctx, &genpinv1.BackfillChunk{
		Store: genpinv1.Store_STORE_DOCUMENT, BeginGeneration: 1, Sequence: 1, Events: []*genpinv1.Event{put},
	})
	_, errorByCall["GetContext"] = c.GetContext(u.ctx, &genpinv1.GetContextRequest{
		Documents: &genpinv1.DocumentQuery{Vector: vector, VectorName: "large"},
	})
	for call, err := range errorByCall {
		assert.Equal(u.t, apierror.UpgradeIncomplete, apierror.GetReason(err), "%s: %v", call, err)
	}
	u.checkReleasedOutboxRefuses(put)
}

// checkReleasedOutboxRefuses sends put, whose properties the release ignores, directly to one of its outbox nodes.
func (u *upgrade) checkReleasedOutboxRefuses(put *genpinv1.Event) {
	options := u.step.ClientOptions
	options.Outbox = []string{u.step.Supervisor.Config.ListOutboxNodes()[1].Address}
	c, err := client.New(options)
	require.NoError(u.t, err)
	defer c.Close()
	_, err = c.Append(u.ctx, put)
	assert.Equal(u.t, apierror.InvalidArgument, apierror.GetReason(err), "error: %v", err)
	assert.NotNil(u.t, put.GetPutDocument(), "the caller's event must stay unchanged")
}
