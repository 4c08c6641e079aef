package simulation_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	path := filepath.Join(r.Platform.Directory, "cluster.yaml")
	config, err := cluster.Load(path)
	require.NoError(r.T, err)
	config.LeaseTTL = leaseTTL
	require.NoError(r.T, config.Save(path))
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
