package capture_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const rentalsMapping = `tables:
  - {table: parties, nodes: [{type: party, id: "p-{id}"}]}
  - {table: rentals, edges: [{type: rents, source: "p-{tenant}", target: "p-{asset}", reversible: false}]}`

func TestReverseEdgesFollowTheirRowsThroughTheSlotAndThroughCopies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE parties (id int PRIMARY KEY);
		CREATE TABLE rentals (tenant int, asset int, PRIMARY KEY (tenant, asset));
		INSERT INTO parties SELECT generate_series(1, 9); INSERT INTO rentals VALUES (1, 9), (2, 9), (3, 8)`)
	request := &genpinv1.GetContextRequest{
		Walk: &genpinv1.WalkQuery{StartNodeId: "p-9", EdgeTypes: []string{"rents"}, ReverseHops: []uint32{1}},
	}
	c := f.startCapture(rentalsMapping)
	c.waitForSource()
	c.stop()
	c = f.startCapture(strings.Replace(rentalsMapping, "false", "true", 1))
	requireTenants := func(expectedIDs ...string) {
		t.Helper()
		c.waitForSource()
		var ids []string
		for _, step := range f.read(request).Walk.Steps {
			ids = append(ids, step.Target.Id)
		}
		require.Equal(t, expectedIDs, ids)
	}
	require.Eventually(t, func() bool {
		_, err := f.client.GetContext(t.Context(), request)
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	requireTenants("p-1", "p-2")

	f.executeSQL(`UPDATE rentals SET asset = 17 - asset WHERE tenant IN (1, 3)`)
	requireTenants("p-2", "p-3")
	f.executeSQL(`TRUNCATE rentals; INSERT INTO rentals VALUES (3, 9), (4, 9)`)
	requireTenants("p-3", "p-4")
}
