package client

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

func TestOperandsKeepTheirValueAndType(t *testing.T) {
	for expected, comparison := range map[string]*genpinv1.Predicate{
		"VALUE_TYPE_NUMBER 9007199254740993":     LessThan("p", int64(1<<53+1)),
		"VALUE_TYPE_NUMBER 0.1":                  AtMost("p", float32(0.1)),
		"VALUE_TYPE_NUMBER 1000000000":           GreaterThan("p", time.Second),
		"VALUE_TYPE_NUMBER 19.90":                LessThan("p", json.Number("19.90")),
		"VALUE_TYPE_TEXT true":                   Equal("p", true),
		"VALUE_TYPE_TIME 2029-12-31T23:00:00.5Z": AtLeast("p", time.Date(2030, 1, 1, 0, 0, 0, 5e8, time.FixedZone("", 3600))),
	} {
		assert.Equal(t, expected, comparison.Type.String()+" "+comparison.Values[0])
	}
}

func TestAnswerThatIgnoresPredicatesIsRefused(t *testing.T) {
	for _, request := range []*genpinv1.GetContextRequest{
		{Walk: &genpinv1.WalkQuery{Filters: []*genpinv1.HopFilter{{Hop: 1, Node: Exists("p")}}}},
		{Documents: &genpinv1.DocumentQuery{Predicate: Exists("p")}},
		{Documents: &genpinv1.DocumentQuery{VectorName: "large"}},
	} {
		var reasons []apierror.Reason
		read, err := newPendingRead(request, time.Second, func(_ []byte, err error) { reasons = append(reasons, apierror.GetReason(err)) })
		require.NoError(t, err)
		for _, isApplied := range []bool{false, true} {
			encoded, err := (&genpinv1.GetContextResponse{Generation: 1, HasAppliedPredicates: isApplied}).MarshalVT()
			require.NoError(t, err)
			read.callback(encoded, nil)
		}
		assert.Equal(t, []apierror.Reason{apierror.UpgradeIncomplete, ""}, reasons)
	}
}
