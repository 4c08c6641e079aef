package capture_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/predicate"
)

// comparedColumn is a column of the table offers, with literals that mean the same in SQL and in a predicate.
type comparedColumn struct {
	name, sqlType string
	// typeWord precedes a literal in a predicate.
	typeWord string
	literals []string
}

var comparedColumns = []comparedColumn{
	{"serial", "bigint", "", []string{"-3", "9", "10", "9007199254740992", "9007199254740993", "9223372036854775807"}},
	{"fee", "numeric", "", []string{"-0.5", "0", "19.90", "19.900000000000000001", "100", "1e30"}},
	{"ratio", "float8", "", []string{"-1e-7", "0.1", "0.30000000000000004", "1e21"}},
	{"status", `text COLLATE "C"`, "", []string{"''", "'Active'", "'active'", "'it''s'", "'é'"}},
	{"is_open", "boolean", "", []string{"false", "true"}},
	{"day", "date", "time ", []string{"'-infinity'", "'0044-03-15 BC'", "'2030-01-01'", "'2030-01-02'", "'10000-01-01'", "'infinity'"}},
	{"changed", "timestamptz", "time ", []string{
		"'2030-01-01 00:00:00+00'", "'2030-01-01T01:00:00+01:00'", "'2030-01-01 00:00:00.000001Z'", "'2029-12-31 20:00:00-05'", "'infinity'",
	}},
}

const offersMapping = `tables:
- {table: shops, nodes: [{type: shop, id: 'shop-{id}', properties: [opened]}]}
- table: offers
  nodes: [{type: offer, id: '{id}', properties: [serial, fee, ratio, status, is_open, day, changed]}]
  edges: [{type: lists, source: 'shop-{shop}', target: '{id}', properties: [serial, fee, ratio, status, is_open, day, changed]}]
  documents: [{id: '{id}', vector: embedding, labels: [shop], properties: all}]
`

// drawCondition returns one condition as a predicate and in SQL. IS TRUE gives SQL two-valued logic.
func drawCondition(random *rand.Rand, maxHeight int) (text, sql string) {
	if maxHeight > 0 {
		leftText, leftSQL := drawCondition(random, random.IntN(maxHeight))
		rightText, rightSQL := drawCondition(random, random.IntN(maxHeight))
		format := []string{"(%s and %s)", "(%s or %s)", "not (%s or %s)"}[random.IntN(3)]
		return fmt.Sprintf(format, leftText, rightText), fmt.Sprintf(format, leftSQL, rightSQL)
	}
	column := comparedColumns[random.IntN(len(comparedColumns))]
	first := column.literals[random.IntN(len(column.literals))]
	second := column.literals[random.IntN(len(column.literals))]
	switch operator := []string{"exists", "in", "=", "<", "<=", ">", ">="}[random.IntN(7)]; operator {
	case "exists":
		return column.name + " exists", column.name + " IS NOT NULL"
	case "in":
		return fmt.Sprintf("%s in (%s%s, %[2]s%[4]s)", column.name, column.typeWord, first, second),
			fmt.Sprintf("(%s IN (%s, %s)) IS TRUE", column.name, first, second)
	default:
		return fmt.Sprint(column.name, operator, column.typeWord, first), fmt.Sprintf("(%s %s %s) IS TRUE", column.name, operator, first)
	}
}

func formatOffersSQL(random *rand.Rand) string {
	var definitions, rows []string
	for _, column := range comparedColumns {
		definitions = append(definitions, column.name+" "+column.sqlType)
	}
	for id := 10; id < 70; id++ {
		row := fmt.Sprint("(", id, ", 1, '[1]'")
		for _, column := range comparedColumns {
			row += ", " + slices.Concat(column.literals, []string{"NULL"})[random.IntN(len(column.literals)+1)]
		}
		rows = append(rows, row+")")
	}
	return `CREATE TABLE shops (id int PRIMARY KEY, opened date); INSERT INTO shops VALUES (1, '2030-01-01');
		CREATE TABLE offers (id int PRIMARY KEY, shop int, embedding vector(1), ` + strings.Join(definitions, ", ") + `);
		ALTER TABLE offers REPLICA IDENTITY FULL; INSERT INTO offers VALUES ` + strings.Join(rows, ", ")
}

func TestPredicatesAgreeWithSQL(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seedFlag, 5))
	f := newFixture(t, fixtureOptions{settings: []string{"timezone=UTC"}}, formatOffersSQL(random))
	c := f.startCapture(offersMapping)
	c.waitForSource()
	connection := f.connect()
	selectIDs := func(condition string) (ids string) {
		query := "SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM offers WHERE " + condition
		require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&ids), query)
		return ids
	}
	readIDs := func(filter *genpinv1.HopFilter, documents *genpinv1.Predicate) (targets, hits string, err error) {
		response, err := f.client.GetContext(t.Context(), &genpinv1.GetContextRequest{
			Walk:      &genpinv1.WalkQuery{StartNodeId: "shop-1", EdgeTypes: []string{"lists"}, Filters: []*genpinv1.HopFilter{filter}},
			Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, K: 100, Predicate: documents},
		})
		var ids []string
		for _, document := range response.GetDocuments() {
			ids = append(ids, document.Id)
		}
		return strings.Join(listTargets(response.GetWalk()), " "), strings.Join(ids, " "), err
	}
	parseText := func(text string) *genpinv1.Predicate {
		parsed, err := predicate.Parse(text)
		require.NoError(t, err, text)
		return parsed
	}
	for round := range 200 {
		text, sql := drawCondition(random, random.IntN(4))
		filter := &genpinv1.HopFilter{Hop: 1, Edge: parseText(text)}
		if round%2 == 0 {
			filter = &genpinv1.HopFilter{Hop: 1, Node: parseText(text)}
		}
		targets, hits, err := readIDs(filter, parseText(text))
		require.NoError(t, err, text)
		require.Equal(t, slices.Repeat([]string{selectIDs(sql)}, 2), []string{targets, hits}, text)
	}

	// A date and a timestamptz have different texts, so they can be compared only as times.
	anyNode := &genpinv1.HopFilter{Hop: 1, Node: parseText("not absent exists")}
	_, hits, err := readIDs(anyNode, parseText("changed in time walk(0, opened)"))
	require.NoError(t, err)
	assert.Equal(t, selectIDs("changed IN (SELECT opened FROM shops)"), hits)
	assert.NotEmpty(t, hits)
	_, _, err = readIDs(anyNode, parseText("changed in walk(0, opened)"))
	assert.Equal(t, apierror.InvalidArgument, apierror.GetReason(err))

	f.executeSQL("UPDATE offers SET status = repeat('x', 2000) WHERE id = 10")
	c.waitForSource()
	assert.Equal(t, []string{"document status"}, f.listMarks())
}
