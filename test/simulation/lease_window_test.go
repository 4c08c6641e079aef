package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

const shortLeaseTTL, longLeaseTTL = 2 * time.Second, 20 * time.Second

func runLeaseWindowTest(t *testing.T, leaseTTL time.Duration, scenario func(rollbackTest)) {
	configure := func(config *cluster.Config) {
		config.LeaseTTL, config.GrantWindow, config.Margin = leaseTTL, time.Second, time.Second
	}
	runRollbackTest(t, simulation.Options{Shape: cluster.Shape{CoordinatorCount: 3}, Configure: configure}, scenario)
}

// setLeaseTTL edits the cluster file, which a node reads at its start.
func (r rollbackTest) setLeaseTTL(leaseTTL time.Duration) {
	(&lostMemberCluster{Cluster: r.Cluster}).editClusterFile("cluster", func(config *cluster.Config) { config.LeaseTTL = leaseTTL })
}

// requireLongLease takes a lease, runs meanwhile, and requires that the lease lasts. It returns the lease's token.
func (r rollbackTest) requireLongLease(meanwhile func()) string {
	r.writeValue("leased")
	time.Sleep(time.Second)
	expiry := time.Now().Add(longLeaseTTL)
	leased := r.requireValue("leased", newValueRequest("", ""))
	require.Equal(r.T, longLeaseTTL, leased.LeaseDuration.AsDuration())
	r.writeValue("later")
	meanwhile()
	require.Greater(r.T, time.Until(expiry), longLeaseTTL/2)
	time.Sleep(time.Until(expiry))
	r.requireValue("leased", newValueRequest("", leased.LeaseToken))
	return leased.LeaseToken
}

func TestCoordinatorsRetainForTheGatewaysLongerLeases(t *testing.T) {
	runLeaseWindowTest(t, shortLeaseTTL, func(r rollbackTest) {
		r.setLeaseTTL(longLeaseTTL)
		r.restartGateways()
		r.requireLongLease(func() {})
	})
}

func TestEmptyCoordinatorsKeepTheLeasesOfALongerWindow(t *testing.T) {
	runLeaseWindowTest(t, longLeaseTTL, func(r rollbackTest) {
		leaseToken := r.requireLongLease(func() {
			r.setLeaseTTL(shortLeaseTTL)
			r.restartGateways()
			for _, name := range r.ListNodes("coordinator") {
				r.Kill(name)
				r.EraseDisks(name)
				r.Start(name)
				r.WaitUntilServing(name)
			}
		})

		// The shorter window then takes effect.
		time.Sleep(longLeaseTTL)
		require.ErrorContains(r.T, r.requireRefusedRead(newValueRequest("", leaseToken)), "LEASE_EXPIRED")
		leased := r.requireValue("later", newValueRequest("", ""))
		r.writeValue("last")
		time.Sleep(3 * shortLeaseTTL)
		require.ErrorContains(r.T, r.requireRefusedRead(newValueRequest("", leased.LeaseToken)), "LEASE_EXPIRED")
	})
}

// K1702: the declaration must wait for as long as the gateway that is cut off trusts its last confirmation.
func TestDeclarationWaitsForTheGatewaysLongerGrantWindow(t *testing.T) {
	configure := func(config *cluster.Config) { config.GrantWindow = 20 * time.Second }
	runRollbackTest(t, simulation.Options{Shape: cluster.Shape{CoordinatorCount: 1}, Configure: configure}, func(r rollbackTest) {
		r.writeValue("old")
		(&lostMemberCluster{Cluster: r.Cluster}).editClusterFile("cluster", func(config *cluster.Config) { config.GrantWindow = time.Second })
		r.Kill("coordinator")
		r.Start("coordinator")
		r.writeValue("new")
		time.Sleep(time.Second)
		r.Cut([]string{"gateway"}, []string{"coordinator"})
		r.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
			producer, err := r.Client.OpenProducer(r.T.Context(), "source", client.FollowSource())
			if err == nil {
				producer.Close()
			}
			return err
		})
		request := newValueRequest("", "")
		request.MaxStaleness = durationpb.New(time.Minute)
		require.Error(r.T, r.requireRefusedRead(request))
	})
}
