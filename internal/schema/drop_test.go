package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/row"
)

// newSchemaWithDrops has the dropped group "usage", and the group "account" whose second of three columns is dropped.
func newSchemaWithDrops(t *testing.T) *genpinv1.Schema {
	extended, err := Extend(nil, parseJSON(t, &genpinv1.Schema{}, `{"feature_groups": [{"name": "usage"}, {"name": "account", "columns": [
		{"name": "a", "type": "COLUMN_TYPE_BOOL"}, {"name": "b", "type": "COLUMN_TYPE_BOOL"}, {"name": "c", "type": "COLUMN_TYPE_BOOL"}]}]}`))
	require.NoError(t, err)
	request := parseJSON(t, &genpinv1.DropFromSchemaRequest{}, `{"feature_groups": ["usage"], "columns": [{"group": "account", "name": "b"}]}`)
	reduced, err := Drop(extended, request, 7)
	require.NoError(t, err)
	require.Equal(t, extended.Version+1, reduced.Version)
	require.False(t, NewIndex(extended).HasHiddenValues, "Drop must not modify its argument")
	repeated, err := Drop(reduced, request, 8)
	require.NoError(t, err)
	require.Equal(t, reduced.String(), repeated.String())
	return reduced
}

func TestDroppedNamesCannotBeWritten(t *testing.T) {
	index := NewIndex(newSchemaWithDrops(t))
	var converter Converter
	convertEvent := func(event *genpinv1.Event) *apierror.Error {
		_, _, err := converter.Convert(index, event)
		return err
	}
	convertText := func(text string) *apierror.Error { return convertEvent(parseJSON(t, &genpinv1.Event{}, text)) }
	convertPacked := func(secondState row.State) *apierror.Error {
		cells := []row.Cell{{State: row.Present}, {State: secondState}, {State: row.Present}}
		packedRow := row.Append(nil, index.GetGroup("account").Columns, cells)
		put := &genpinv1.PutFeatures{EntityId: "ann", Group: "account", PackedRow: packedRow}
		return convertEvent(&genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}})
	}
	for _, err := range []*apierror.Error{
		convertText(`{"put_features": {"entity_id": "ann", "group": "usage"}}`),
		convertText(`{"put_features": {"entity_id": "ann", "group": "account", "values": {"b": null}}}`),
		convertPacked(row.Present),
		convertPacked(row.Null),
	} {
		require.NotNil(t, err)
		require.ErrorContains(t, err, "was dropped at generation 7")
	}
	require.Nil(t, convertPacked(row.Missing))
	require.Nil(t, convertText(`{"put_features": {"entity_id": "ann", "group": "account", "values": {"a": true, "c": true}}}`))
	require.Nil(t, convertText(`{"delete_features": {"entity_id": "ann", "group": "usage"}}`))
}

func TestDroppedNamesCannotBeAddedAgain(t *testing.T) {
	for _, addition := range []string{
		`{"feature_groups": [{"name": "usage"}]}`,
		`{"feature_groups": [{"name": "account", "columns": [{"name": "b", "type": "COLUMN_TYPE_INT64"}]}]}`,
	} {
		_, err := Extend(newSchemaWithDrops(t), parseJSON(t, &genpinv1.Schema{}, addition))
		require.ErrorContains(t, err, "was dropped at generation 7")
	}
}

func TestDropRefusesUnknownNames(t *testing.T) {
	for field, request := range map[string]string{
		"feature_groups[1]": `{"feature_groups": ["account", "acount"]}`,
		"columns[0].group":  `{"columns": [{"name": "a"}]}`,
		"columns[0].name":   `{"columns": [{"group": "account", "name": "d"}]}`,
	} {
		_, err := Drop(newSchemaWithDrops(t), parseJSON(t, &genpinv1.DropFromSchemaRequest{}, request), 9)
		require.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField])
	}
}
