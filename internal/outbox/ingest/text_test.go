package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// K1386
func TestTextCountsAtItsNormalizedSizeIfTheSchemaHasKeywords(t *testing.T) {
	encoder := AcquireEncoder(newSingleShardLayout(), NewBudget())
	defer encoder.Release()
	encodeDocuments := func(keywords *genpinv1.KeywordSchema, count int) *apierror.Error {
		put := &genpinv1.PutDocument{Id: "a", Text: strings.Repeat("\ufdfa", 1<<20/33)}
		events := slices.Repeat([]*genpinv1.Event{{Change: &genpinv1.Event_PutDocument{PutDocument: put}}}, count)
		rules := Rules{Schema: schema.NewIndex(&genpinv1.Schema{Keywords: keywords}), FormatVersion: format.Current}
		return encoder.EncodeAppend(rules, &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}, 0)
	}
	const maxCount = limits.MaxNormalizedTextBytes >> 20
	refusal := encodeDocuments(&genpinv1.KeywordSchema{}, maxCount+1)
	require.NotNil(t, refusal)
	require.Equal(t, apierror.LimitExceeded, refusal.Reason)
	require.Equal(t, "transactions[0].events[48].put_document.text", refusal.Metadata[apierror.KeyField])
	require.Nil(t, encodeDocuments(&genpinv1.KeywordSchema{}, maxCount))
	require.Nil(t, encodeDocuments(nil, maxCount+1))
}

func TestLargestRequestOfOrdinaryTextIsBelowTheLimit(t *testing.T) {
	for _, text := range []string{"Đặt lại bộ định tuyến", "ガイドブックでございます", "공유기를 재설정", "ทำซ้ำ", "Перезагрузите", "ἐξ ἀρχῆς ᾠδῇ", "½ m² ™ ﬁ"} {
		require.LessOrEqual(t, estimateNormalizedBytes(text)*limits.MaxAppendRequestBytes, len(text)*limits.MaxNormalizedTextBytes, text)
	}
}
