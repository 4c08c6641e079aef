package capture_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const (
	createAndDropChild = "CREATE TABLE child () INHERITS (scores); DROP TABLE child;"
	getInheritanceFlag = "SELECT relhassubclass FROM pg_class WHERE oid = 'scores'::regclass"
)

// No probe can see these children. Each must still end the attempt, whose successor skips the states in between.
func TestEveryShortLivedInheritanceChildIsNoticed(t *testing.T) {
	c := startScores(t, scoresMapping)
	countAttempts := func() int { return strings.Count(c.log.String(), "following the source") }
	for range 3 {
		attemptCount := countAttempts()
		c.executeSQL(createAndDropChild + "UPDATE scores SET score = score + 1")
		c.waitForSource()
		assert.Greater(t, countAttempts(), attemptCount)
		assert.Equal(t, "false", c.queryText(getInheritanceFlag))
	}
	assert.Equal(t, newScore(4.0), c.readFeatures("c-1"))
	assert.Equal(t, 1, c.countCopies())
}

func TestStaleInheritanceFlagIsRefusedIfTheUserCannotClearIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+createAndDropChild+`
		CREATE USER follower REPLICATION PASSWORD 'p@ss/word'; GRANT SELECT ON scores TO follower; CREATE PUBLICATION genpin FOR TABLE scores`)
	sourceURL := f.parseSourceURL()
	sourceURL.User = url.UserPassword("follower", "p@ss/word")
	f.options.SourceURL = sourceURL.String()
	f.startCapture(scoresMapping).requireFailure(`run ANALYZE "public"."scores"`)
	assert.Equal(t, "0", f.queryText(countSlots))
	f.executeSQL("ANALYZE scores")
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

func TestChangesThatWerePublishedUnderATemporaryParentAreCopied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+`CREATE TABLE parent (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE PUBLICATION genpin FOR ALL TABLES WITH (publish_via_partition_root = true)`)
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("ALTER TABLE parent ATTACH PARTITION scores DEFAULT", "UPDATE scores SET score = 2", "ALTER TABLE parent DETACH PARTITION scores")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

func TestStaleInheritanceFlagIsRefusedIfAnalyzeNeedsASearchPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{settings: []string{"autovacuum=off"}}, scoresSQL+createAndDropChild+`
		CREATE FUNCTION format_id(int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text';
		CREATE FUNCTION normalize_id(int) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT format_id($1)';
		CREATE STATISTICS ids ON (normalize_id(id)) FROM scores`)
	f.startCapture(scoresMapping).requireFailure("must be analyzed", "ALTER FUNCTION with SET search_path", "format_id")
	assert.Equal(t, "0", f.queryText("SELECT count(*) FROM pg_publication"))
	f.executeSQL("ALTER FUNCTION normalize_id SET search_path = public")
	f.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}
