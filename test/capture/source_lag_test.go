package capture_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

func TestStoppedCaptureFailsTheReadsOfItsTables(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL)
	f.enforcesSourceLag = true
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	c.stop()
	f.executeSQL("UPDATE scores SET score = 2")
	request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "c-1"}}
	f.waitUntil("a read of the captured group fails", func() bool {
		_, err := f.client.GetContext(t.Context(), request)
		return apierror.GetReason(err) == apierror.SourceLagging
	})
	require.Nil(t, f.readWalk("c-1").GetStart())

	f.startCapture(scoresMapping).waitForSource()
	require.Equal(t, map[string]any{"score": 2.0}, f.readFeatures("c-1"))
}
