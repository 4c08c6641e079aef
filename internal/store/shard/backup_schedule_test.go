package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestBackupWithinTheInitialLoadDoesNotPostponeTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := &genpinv1.ShardIdentity{Shard: 1, ShardCount: 12}
		schedule := backupSchedule{attemptedAt: time.Now(), jitter: 1}
		schedule.observeLoad(identity, true)
		time.Sleep(15 * time.Minute)
		schedule.observeLoad(identity, false)
		time.Sleep(9 * time.Minute)
		require.False(t, schedule.isDue(time.Hour), "the shards' backups are not spread")
		time.Sleep(2 * time.Minute)
		schedule.observeLoad(identity, false)
		require.True(t, schedule.isDue(time.Hour))
	})
}
