package mapping_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// bindTables binds tables that have the text columns a and b, and a vector v. typeNames has the type of a in each.
func bindTables(t *testing.T, tables string, typeNames ...string) (bindings []*mapping.Binding) {
	file, err := mapping.Parse("m.yaml", []byte("tables: "+tables))
	require.NoError(t, err)
	for index, table := range file.Tables {
		columns := []mapping.Column{{Name: "a"}, {Name: "b"}, {Name: "v", Type: mapping.Type{Kind: mapping.Vector}, TypeModifier: 1}}
		if typeNames != nil {
			columns[0].TypeName = typeNames[index]
		}
		binding, err := mapping.Bind(table, columns, ignoreInvalidValue)
		require.NoError(t, err)
		extended, err := binding.ExtendSchema(nil)
		require.NoError(t, err)
		binding.SetSchema(extended)
		bindings = append(bindings, binding)
	}
	return bindings
}

func listEvents(t *testing.T, binding *mapping.Binding, a, b string) []*genpinv1.Event {
	var row []mapping.Value
	for _, text := range []string{a, b, "[1]"} {
		row = append(row, mapping.Value{State: mapping.Present, Text: []byte(text)})
	}
	events, _, err := binding.AppendEvents(nil, nil, row)
	require.NoError(t, err)
	return events
}

func TestEveryReferenceToAReservedIDIsInvalid(t *testing.T) {
	const others = `{table: users, nodes: [{type: user, id: "u-{a}"}], documents: [{id: "u-{a}"}]},
		{table: admins, nodes: [{type: admin, id: "u-admin-{a}"}], documents: [{id: "u-admin-{a}"}]}`
	for _, reference := range []string{
		`features: [{group: g, id: "u-{a}", columns: [b]}]`,
		`keys: [{name: k, value: "{b}", entity: "u-{a}"}]`,
		`documents: [{id: "{b}", owner: "u-{a}"}]`,
		`vectors: [{name: n, id: "{b}", owner: "u-{a}", vector: v, text: b}]`,
		`vectors: [{name: n, id: "u-{a}", vector: v, text: b}]`,
	} {
		tables := "[{table: t, " + reference + "}, " + others + "]"
		captured, loaded := bindTables(t, tables), bindTables(t, tables)[0]
		require.NoError(t, mapping.ReserveKeys(captured))
		require.NoError(t, loaded.ReserveFileKeys())
		for _, binding := range []*mapping.Binding{captured[0], loaded} {
			assert.Nil(t, listEvents(t, binding, "ann", "x")[0].GetMarkInvalid(), reference)
			mark := listEvents(t, binding, "admin-7", "x")[0].GetMarkInvalid()
			require.Contains(t, mark.GetCause(), "also fits the template", reference)
			assert.NotContains(t, mark.Item.String(), "u-admin-7", reference)
		}
		assert.NotEmpty(t, loaded.Table.FormatReservations(), "capture must copy what an earlier release has saved")
		assert.True(t, slices.ContainsFunc(captured[2].ListKeySpaces(), loaded.Table.DependsOnKeySpace), reference)
		assert.Empty(t, captured[2].Table.FormatReservations())
	}
}

func TestKeyWithAnInvalidEntityLeavesAReservedValueAlone(t *testing.T) {
	bindings := bindTables(t, `[{table: aliases, keys: [{name: k, value: "{a}", entity: "{b}"}]},
		{table: partners, keys: [{name: k, value: "partner-{a}", entity: "{b}"}]}]`)
	require.NoError(t, mapping.ReserveKeys(bindings))
	assert.Equal(t, "ann", listEvents(t, bindings[0], "ann", "")[0].GetMarkInvalid().GetItem().GetId())
	assert.Contains(t, listEvents(t, bindings[0], "partner-7", "")[0].GetMarkInvalid().GetItem().GetId(), "\x00invalid-")
}

func TestReferencesOfDocumentsNeedComparableTypes(t *testing.T) {
	const node, document = `nodes: [{type: n, id: "{a}"}]`, `documents: [{id: "{a}"}]`
	const ownDocument = `documents: [{id: "{b}", owner: "{a}"}]`
	check := func(first, second string) error {
		return mapping.CheckComparedTypes(bindTables(t, "[{table: x, "+first+"}, {table: y, "+second+"}]", "citext", "text"))
	}
	assert.ErrorContains(t, check(node, ownDocument), "different texts")
	assert.ErrorContains(t, check(document, `vectors: [{name: n, id: "{a}", vector: v, text: b}]`), "different texts")
	assert.ErrorContains(t, check(ownDocument, `vectors: [{name: n, id: "{b}", owner: "{a}", vector: v, text: b}]`), "different texts")
	assert.NoError(t, check(node, document), "a document's id is no entity")
}
