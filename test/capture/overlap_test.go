package capture_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The id "c-xa" belongs to partners only while their id is text. "c-x1" always does.
const (
	overlappingNodesSQL = `CREATE TABLE customers (id varchar(9) PRIMARY KEY); CREATE TABLE partners (id int PRIMARY KEY);
		CREATE TABLE orders (id int PRIMARY KEY, customer varchar(9) UNIQUE); ALTER TABLE orders REPLICA IDENTITY FULL;
		INSERT INTO orders VALUES (1, 'xa'), (2, 'x1')`
	partnersMapping = `tables:
- {table: partners, nodes: [{type: partner, id: 'c-x{id}'}]}
- {table: orders, on_invalid: omit, nodes: [{type: order, id: 'o-{id}'}], edges: [{type: buyer, source: 'o-{id}', target: 'c-{customer}'}]}
`
	customersMapping = "- {table: customers, nodes: [{type: customer, id: 'c-{id}'}]}\n"
)

func TestEdgesAreCopiedIfAnOverlappingNodeIDIsRetyped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, overlappingNodesSQL)
	c := f.startCapture(partnersMapping + customersMapping)
	c.waitForSource()
	f.executeSQL("ALTER TABLE partners ALTER id TYPE varchar(9); INSERT INTO partners VALUES ('a')")
	c.waitForSource()
	assert.Empty(t, listTargets(f.readWalk("o-1", "buyer")))

	f.executeSQL("INSERT INTO orders VALUES (3, 'xb')")
	c.waitForSource()
	f.executeSQL("ALTER TABLE partners ALTER id TYPE int USING 7; INSERT INTO customers VALUES ('xb')")
	c.waitForSource()
	assert.Equal(t, []string{"c-xb"}, listTargets(f.readWalk("o-3", "buyer")))

	logOffset := len(f.log.String())
	f.executeSQL("TRUNCATE partners")
	c.waitForSource()
	assert.NotContains(t, f.log.String()[logOffset:], "table=public.orders")
}

func TestEdgesAreCopiedIfTheNodeMappingOfTheirEndIsAddedOrRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, overlappingNodesSQL+"; INSERT INTO partners VALUES (1)")
	captureTargets := func(mappingText string) []string {
		c := f.startCapture(mappingText)
		c.waitForSource()
		c.stop()
		return listTargets(f.readWalk("o-2", "buyer"))
	}
	assert.Equal(t, []string{"c-x1"}, captureTargets(partnersMapping))
	assert.Empty(t, captureTargets(partnersMapping+customersMapping))
	assert.Equal(t, []string{"c-x1"}, captureTargets(partnersMapping))
}
