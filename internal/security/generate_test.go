package security

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestRenewalKeepsExtraHostsUnlessOthersAreGiven(t *testing.T) {
	directory := t.TempDir()
	config := &cluster.Config{
		Security: cluster.Security{TLSDirectory: directory, TokenFile: filepath.Join(directory, "tokens.yaml")},
		Gateways: []*cluster.Node{{Name: "first", Address: "first.example:1", HTTPAddress: "first.example:2"}},
	}
	isValidFor := func(name, host string) bool {
		certificate, err := loadKeyPair(directory, getNodeFileName(name))
		require.NoError(t, err)
		return certificate.Leaf.VerifyHostname(host) == nil
	}
	require.NoError(t, Generate(config, []string{"balancer.example", "192.0.2.1"}))
	config.Gateways = append(config.Gateways, &cluster.Node{Name: "added", Address: "added.example:1", HTTPAddress: "added.example:2"})
	require.NoError(t, Generate(config, nil))
	for _, name := range []string{"first", "added"} {
		require.True(t, isValidFor(name, "balancer.example"))
		require.True(t, isValidFor(name, "192.0.2.1"))
	}
	require.False(t, isValidFor("added", "first.example"))

	require.NoError(t, Generate(config, []string{}))
	require.False(t, isValidFor("first", "balancer.example"))
}

// K1406
func TestRenewalCoversJoinedNodes(t *testing.T) {
	directory := t.TempDir()
	config := &cluster.Config{Security: cluster.Security{TLSDirectory: directory, TokenFile: filepath.Join(directory, "tokens.yaml")}}
	require.NoError(t, Generate(config, nil))
	require.NoError(t, IssueNodeCertificate(config, &cluster.Node{Name: "joined", Address: "joined.example:1", HTTPAddress: "192.0.2.1:2"}))
	previous, err := loadKeyPair(directory, getNodeFileName("joined"))
	require.NoError(t, err)
	require.NoError(t, Generate(config, nil))
	renewed, err := loadKeyPair(directory, getNodeFileName("joined"))
	require.NoError(t, err)
	require.NotEqual(t, previous.Leaf.SerialNumber, renewed.Leaf.SerialNumber)
	require.Equal(t, previous.Leaf.Subject, renewed.Leaf.Subject)
	require.Equal(t, previous.Leaf.PublicKey, renewed.Leaf.PublicKey)
	require.NoError(t, renewed.Leaf.VerifyHostname("joined.example"))
	require.NoError(t, renewed.Leaf.VerifyHostname("192.0.2.1"))
}
