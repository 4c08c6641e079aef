package capture_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var partitionLivesFlag = flag.Int("partition-lives", 8, "the number of random partitions to create and drop")

// listPartitionSteps returns the transactions of one random life of a partition for the ids 10 to 19.
func listPartitionSteps(random *rand.Rand) []string {
	const (
		bounds = " FOR VALUES FROM (10) TO (20)"
		attach = "ALTER TABLE scores ATTACH PARTITION new_scores" + bounds
		detach = "ALTER TABLE scores DETACH PARTITION new_scores"
	)
	formatInsert := func() string {
		return fmt.Sprintf("INSERT INTO new_scores (id, score) VALUES (%d, 1) ON CONFLICT DO NOTHING", 10+random.IntN(10))
	}
	steps := [][]string{
		{"CREATE TABLE new_scores PARTITION OF scores" + bounds},
		{"CREATE TABLE new_scores (LIKE scores INCLUDING ALL)", attach},
		{"CREATE TABLE new_scores (LIKE scores INCLUDING ALL)", formatInsert(), attach},
	}[random.IntN(3)]
	for range random.IntN(5) {
		steps = append(steps, [][]string{
			{formatInsert()}, {formatInsert()}, {formatInsert()},
			{"TRUNCATE new_scores"},
			{detach, "DELETE FROM new_scores", attach},
			{"GRANT SELECT ON scores TO PUBLIC", "REVOKE SELECT ON scores FROM PUBLIC"},
		}[random.IntN(6)]...)
	}
	return steps
}

// The steps follow each other so closely that capture sees some of the catalogs between them, and not others.
func TestRandomLivesOfAPartitionLeaveTheTablesRows(t *testing.T) {
	c := startPartitionedScores(t, "")
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	connection := c.connect()
	for range *partitionLivesFlag {
		steps := listPartitionSteps(random)
		if random.IntN(3) == 0 {
			steps = append(steps, "DROP TABLE new_scores")
		}
		for _, statement := range steps {
			_, err := connection.Exec(t.Context(), statement)
			require.NoError(t, err, statement)
			time.Sleep(time.Duration(random.IntN(4)*random.IntN(15)) * time.Millisecond)
		}
		t.Log(steps)
		c.waitUntilFresh()
		c.requireSameIDs()
		c.executeSQL("DROP TABLE IF EXISTS new_scores")
		c.waitUntilFresh()
	}
}
