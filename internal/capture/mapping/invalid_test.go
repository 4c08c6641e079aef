package mapping_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

func newTextRow(text string) []mapping.Value {
	return newRow(mapping.Value{State: mapping.Present, Text: []byte(text)})
}

func ignoreInvalidValue(string, error) {}

// requireMarkedItem checks the events of a row whose value is invalidText, under the default policy.
func requireMarkedItem(t *testing.T, mappings string, kind mapping.Kind, invalidText, expectedCause string) {
	var outcomes []string
	binding := newBinding(t, mappings, mapping.Type{Kind: kind}, func(outcome string, _ error) { outcomes = append(outcomes, outcome) })
	events, insertedDigest, err := binding.AppendEvents(nil, nil, newTextRow(invalidText))
	require.NoError(t, err)
	require.Len(t, events, 1)
	if kind == mapping.Vector {
		assert.Equal(t, []string{mapping.OutcomeOmitted}, outcomes)
		assert.Equal(t, "1", events[0].GetPutDocument().GetId())
		assert.Empty(t, events[0].GetPutDocument().Vector)
	} else {
		assert.Equal(t, []string{mapping.OutcomeMarked}, outcomes)
		mark := events[0].GetMarkInvalid()
		assert.Equal(t, "value", mark.GetColumn())
		assert.Regexp(t, `^public\.t \(.*id="1"`, mark.Row)
		assert.Contains(t, mark.Cause, expectedCause)
		assert.NotContains(t, mark.Cause, "secret")
	}
	// HashValue panics for an event that the outbox would refuse.
	binding.HashValue(events[0])

	keys, err := binding.AppendKeys(nil, newTextRow(invalidText))
	require.NoError(t, err)
	require.Len(t, keys, 1)
	assert.Equal(t, keys[0].GetStoredKey(), mapping.GetPutKey(events[0]))
	assert.Equal(t, keys[0].GetDigest(), insertedDigest)
	matcher, err := mapping.NewKeyMatcher(binding.ListKeySpaces())
	require.NoError(t, err)
	assert.True(t, matcher.Contains(keys[0]))

	events, deletedDigest, err := binding.AppendEvents(nil, newTextRow(invalidText), nil)
	require.NoError(t, err)
	require.Len(t, events, 1)
	assert.Equal(t, keys[0].NewDelete().String(), events[0].String())
	assert.Zero(t, insertedDigest+deletedDigest)
}

func TestEdgeToUnusableIDIsMarkedAtItsSource(t *testing.T) {
	const edge = `edges: [{type: e, source: "s-{id}", target: "t-{value}"}]`
	binding := newBinding(t, edge, mapping.Type{}, ignoreInvalidValue)
	var marks []*genpinv1.MarkInvalid
	for _, suffix := range []string{"a", "b"} {
		events, _, err := binding.AppendEvents(nil, nil, newTextRow(strings.Repeat("x", 2000)+suffix))
		require.NoError(t, err)
		marks = append(marks, events[0].GetMarkInvalid())
	}
	assert.Equal(t, "s-1", marks[0].Item.Id)
	assert.Equal(t, "e", marks[0].Item.EdgeType)
	assert.NotEqual(t, marks[0].Item.TargetId, marks[1].Item.TargetId)

	// A copy of another mapping must not take the mark for its own, although its patterns match any id.
	other := newBinding(t, `edges: [{type: e, source: "{id}", target: "{value}"}]`, mapping.Type{}, nil)
	matcher, err := mapping.NewKeyMatcher(other.ListKeySpaces())
	require.NoError(t, err)
	assert.False(t, matcher.Contains(mapping.GetItemKey(marks[0].Store, marks[0].Item)))

	// on_invalid: stop shares its saved items with the default, so it removes the mark too.
	stopping := newBinding(t, edge+", on_invalid: stop", mapping.Type{}, nil)
	assert.Equal(t, binding.Table.FormatDefinition(), stopping.Table.FormatDefinition())
	events, _, err := stopping.AppendEvents(nil, newTextRow(strings.Repeat("x", 2000)+"a"), newTextRow("corrected"))
	require.NoError(t, err)
	require.Len(t, events, 2)
	assert.Equal(t, marks[0].Item.TargetId, events[0].GetDeleteEdge().GetTargetId())
	assert.Equal(t, "t-corrected", events[1].GetPutEdge().GetTargetId())
}

func TestDocumentWithUnusableVectorAndLabelIsMarked(t *testing.T) {
	binding := newBinding(t, `documents: [{id: "{id}", vector: value, labels: [value]}]`, mapping.Type{Kind: mapping.Vector}, ignoreInvalidValue)
	events, _, err := binding.AppendEvents(nil, nil, newTextRow("["+strings.Repeat("0,", 2000)+"0]"))
	require.NoError(t, err)
	assert.Contains(t, events[0].GetMarkInvalid().GetCause(), "2001 labels")
}
