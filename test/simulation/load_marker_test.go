package simulation_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/wait"
)

// observedConnection calls observe before each write.
type observedConnection struct {
	net.Conn
	observe func(data []byte)
}

func (c observedConnection) Write(data []byte) (int, error) {
	c.observe(data)
	return c.Conn.Write(data)
}

// observeWrites returns a copy of e whose client calls observe with the bytes that it sends.
func (e entityTest) observeWrites(observe func(data []byte)) entityTest {
	options := e.ClientOptions
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := e.ClientOptions.Dial(ctx, address)
		return observedConnection{connection, observe}, err
	}
	observed := *e.Cluster
	var err error
	observed.Client, err = client.New(options)
	require.NoError(e.T, err)
	return entityTest{&observed}
}

// K1802. The check lasts longer than the log is otherwise retained.
func TestLoadKeepsWhatIsWrittenDuringItsBeginCall(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.runLoad(e.writeFile("first.csv", formatDocuments(1, "first")), "--group churn --id {id}")
		var hasWritten atomic.Bool
		observed := e.observeWrites(func(data []byte) {
			if bytes.Contains(data, []byte("load-")) && !hasWritten.Swap(true) {
				e.appendEvents(liveFeatures, liveNode)
			}
		})
		defer observed.Client.Close()
		_, err := observed.runObservedLoad(e.T.Context(), e.writeFile("rows.csv", formatDocuments(2, "file")), twoStoreMapping, false, func(activity string) {
			for index := 0; activity == "checking" && index < 30; index++ {
				e.appendEvents(strings.Replace(liveFeatures, `"0"`, `"9"`, 1), strings.Replace(liveNode, `"0"`, `"9"`, 1))
				time.Sleep(time.Second)
			}
		})
		require.NoError(e.T, err)
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		e.requireTexts("0", "live")
		e.requireTexts("1", "file")
	})
}

// K1771.
func TestLoadRenewsItsFirstBackfillWhileItWaitsForTheSecond(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		var renewalRequest atomic.Pointer[[]byte]
		var isRenewed atomic.Bool
		observed := e.observeWrites(func(data []byte) {
			if request := renewalRequest.Load(); request != nil && bytes.Contains(data, *request) {
				isRenewed.Store(true)
			}
		})
		defer observed.Client.Close()
		other := e.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: featureStore, Name: "other"})
		require.NoError(e.T, observed.runWaitingLoad(other, twoStoreMapping, func() {
			request, err := (&genpinv1.BeginBackfillRequest{Store: graphStore, Name: e.findOpenBackfill(graphStore).Name}).MarshalVT()
			require.NoError(e.T, err)
			renewalRequest.Store(&request)
			time.Sleep(time.Minute + time.Second)
			require.True(e.T, isRenewed.Load())
		}, func(string) {}))
	})
}

// K1813.
func TestLoadDoesNotUseTheBackfillOfALaterOneWithTheSameNameAndSize(t *testing.T) {
	runRetainedLogTest(t, func(e entityTest) {
		laterPath := filepath.Join(e.T.TempDir(), "rows.csv")
		require.NoError(e.T, os.WriteFile(laterPath, []byte(strings.Replace(formatDocuments(5, "file"), "0,", "9,", 1)), 0o600))
		other := e.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: graphStore, Name: "other"})
		var laterLoad sync.WaitGroup
		var laterErr error
		err := e.runWaitingLoad(other, twoStoreMapping, func() {
			e.appendEvents(liveFeatures, liveNode)
			_, err := e.Client.EndBackfill(e.T.Context(), &genpinv1.EndBackfillRequest{Store: graphStore, BeginGeneration: other.BeginGeneration})
			require.NoError(e.T, err)
			hasBegun := make(chan struct{})
			laterLoad.Go(func() {
				_, laterErr = e.runObservedLoad(e.T.Context(), laterPath, twoStoreMapping, false, func(activity string) {
					if activity == "checking" {
						close(hasBegun)
						time.Sleep(5 * time.Second)
					}
				})
			})
			<-hasBegun
		}, func(string) {})
		laterLoad.Wait()
		require.NoError(e.T, err)
		require.NoError(e.T, laterErr)
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		e.requireTexts("0", "live")
		e.requireTexts("1", "file")
		e.requireTexts("9", "file")
	})
}

// K1814. The valid load reaches its claim while the other's cancellation is in transit.
func TestLoadOutlastsTheDelayedCancellationOfAnotherWithTheSameName(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		const groupMapping = `tables: [{table: t, features: [{group: churn, id: "{id}", columns: [text]}]}]`
		badPath := filepath.Join(e.T.TempDir(), "rows.csv")
		require.NoError(e.T, os.WriteFile(badPath, []byte("id,text\n0;file\n"), 0o600))
		var badLoad sync.WaitGroup
		var badErr error
		_, err := e.runObservedLoad(e.T.Context(), e.writeFile("rows.csv", "id,text\n0,file\n"), groupMapping, false, func(activity string) {
			if activity == "loading" {
				badLoad.Wait()
			}
			if activity != "checking" {
				return
			}
			shared := e.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: featureStore, Name: e.findOpenBackfill(featureStore).Name})
			cancellation, err := (&genpinv1.EndBackfillRequest{
				Store: featureStore, BeginGeneration: shared.BeginGeneration, HistoryId: shared.HistoryId, Cancel: true,
			}).MarshalVT()
			require.NoError(e.T, err)
			isDelayed := make(chan struct{}, 1)
			observed := e.observeWrites(func(data []byte) {
				if bytes.Contains(data, cancellation) {
					wait.Notify(isDelayed)
					time.Sleep(time.Second)
				}
			})
			badLoad.Go(func() {
				defer observed.Client.Close()
				_, badErr = observed.runObservedLoad(e.T.Context(), badPath, groupMapping, false, func(string) {})
			})
			<-isDelayed
		})
		require.NoError(e.T, err)
		require.Error(e.T, badErr)
		e.appendEvents(`{"delete_node": {"id": "absent"}}`)
		require.Equal(e.T, "file", e.readScore("0")["text"])
	})
}
