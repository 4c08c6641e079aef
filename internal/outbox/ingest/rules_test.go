package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/schema"
)

func TestNewEventsNeedTheFormatVersionAndTheCapability(t *testing.T) {
	index := schema.NewIndex(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: 1}})
	store := cluster.Store{ShardCount: 1}
	encoder := AcquireEncoder(entry.NewLayout(&cluster.Config{Stores: cluster.Stores{Feature: store, Graph: store, Document: store}}), NewBudget())
	defer encoder.Release()
	for _, test := range []struct {
		event       string
		isNew       bool
		requirement cluster.Capability
	}{
		{`"put_document": {"id": "a", "vector": [1]}`, false, ""},
		{`"put_document": {"id": "a", "vector": [1], "properties": {"p": 1}}`, true, cluster.CapabilityDocumentProperties},
		{`"put_document": {"id": "a"}`, true, cluster.CapabilityDocumentsWithoutVector},
		{`"mark_invalid": {"store": "STORE_DOCUMENT", "item": {"id": "a"}, "cause": "x"}`, true, cluster.CapabilityInvalidItems},
		{`"mark_invalid": {"store": "STORE_GRAPH", "item": {"id": "a", "node_type": "n"}, "cause": "x"}`, true, ""},
	} {
		transaction := &genpinv1.Transaction{}
		require.NoError(t, protojson.Unmarshal([]byte(`{"events": [{`+test.event+`}]}`), transaction))
		requireOutcome := func(rules Rules, isRefused bool, reason apierror.Reason) {
			for _, err := range []*apierror.Error{
				encoder.EncodeAppend(rules, &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{transaction}}, 0),
				encoder.EncodeAppend(rules, &genpinv1.AppendRequest{Part: &genpinv1.TransactionPart{Events: transaction.Events}}, 0),
				encoder.EncodeChunk(rules, &genpinv1.BackfillChunk{Events: transaction.Events}, nil),
			} {
				require.Equal(t, isRefused, err != nil, "%s under %+v: %v", test.event, rules, err)
				if isRefused {
					assert.Equal(t, reason, err.Reason)
					assert.Contains(t, err.Metadata[apierror.KeyField], "events[0].")
				}
			}
		}
		requireOutcome(Rules{Schema: index}, test.isNew, apierror.UpgradeIncomplete)
		for _, missing := range cluster.Capabilities {
			rules := Rules{Schema: index, FormatVersion: format.V4, MissingCapabilities: []cluster.Capability{missing}}
			requireOutcome(rules, missing == test.requirement, apierror.CapabilityMissing)
		}
	}
}
