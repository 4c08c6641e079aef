package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestDisconnectedReplicaIsShownAsNotInSync(t *testing.T) {
	rows := formatReplicas([]*genpinv1.ReplicaStatus{{ReportAge: durationpb.New(3 * time.Second)}}, 0)
	require.Regexp(t, "\tsilent for 3.*s, not in sync\t", rows[0])
}
