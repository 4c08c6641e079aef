package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
)

// K1981: the rollback keeps the load's backfill, and loses acknowledged chunks.
func TestReplacementAcrossARollbackFailsAndCanBeRepeated(t *testing.T) {
	const (
		rowCount    = 6000
		mappingText = `tables: [{table: t, features: [{group: churn, id: "{id}", columns: [text]}]}]`
	)
	t.Parallel()
	for _, admittedCount := range []uint64{rowCount / 2, rowCount} {
		t.Run(fmt.Sprint(admittedCount), func(t *testing.T) {
			runSlowLoadTest(t, func(e entityTest) {
				r := rollbackTest{Cluster: e.Cluster}
				e.runLoad(e.writeFile("first.csv", formatDocuments(1, "first")), "--group churn --id {id}")
				path := e.writeFile("rows.csv", formatDocuments(rowCount, "file"))
				// The rollback precedes the load's first write after admittedCount rows. It takes the only permit.
				permit := make(chan machineImages, 1)
				observed := e.observeWrites(func([]byte) {
					select {
					case images := <-permit:
						if e.findOpenBackfill(featureStore).GetAdmittedEventCount() < admittedCount {
							permit <- images
							return
						}
						r.rollBackEverything(images)
						r.Start("all")
					default:
					}
				})
				defer observed.Client.Close()
				ctx, cancel := context.WithTimeout(e.T.Context(), time.Minute)
				defer cancel()
				copyImages := sync.OnceFunc(func() { permit <- r.copyImages() })
				_, err := observed.runObservedLoad(ctx, path, mappingText, true, func(activity string) {
					if activity == "loading" {
						copyImages()
					}
				})
				require.Equal(e.T, apierror.SequenceGap, apierror.GetReason(err), err)
				require.NoError(e.T, ctx.Err())
				e.WaitUntilServing("all")
				require.Equal(e.T, "first", e.readScore("0")["text"])

				_, err = e.runObservedLoad(ctx, path, mappingText, true, func(string) {})
				require.NoError(e.T, err)
				require.Len(e.T, e.listItemIDs(featureStore), rowCount)
			})
		})
	}
}
