package simulation_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/test/simulation"
)

// K1394
func TestBoundedReadOfACollectedGenerationCanFailOver(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		gateway := c.Config.Gateways[0]
		options := c.ClientOptions
		options.Gateways = []string{gateway.Address}
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address != gateway.Address {
				return nil, net.ErrClosed
			}
			return c.ClientOptions.Dial(ctx, address)
		}
		reader, err := client.New(options)
		require.NoError(c.T, err)
		defer reader.Close()
		readBounded := func() error {
			ctx, cancel := context.WithTimeout(c.T.Context(), 2*time.Second)
			defer cancel()
			_, err := reader.GetContext(ctx, &genpinv1.GetContextRequest{
				Walk: &genpinv1.WalkQuery{StartNodeId: "ann"}, MaxStaleness: durationpb.New(10 * time.Minute),
			})
			return err
		}
		require.NoError(c.T, readBounded())
		c.Cut([]string{gateway.Name}, []string{"coordinator"})
		for index := range int(2 * c.Config.GetRetentionWindow().Seconds()) {
			entityTest{c}.appendEvents(fmt.Sprintf(`{"put_node": {"id": "ann", "type": "version-%d"}}`, index))
			time.Sleep(time.Second)
		}
		err = readBounded()
		require.Equal(c.T, apierror.CoordinatorUnavailable, apierror.GetReason(err), err)
		require.ErrorContains(c.T, err, "no longer retain")
	})
}
