package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestValuesOfHopZeroNeedNoWalkFlag(t *testing.T) {
	for name, flags := range map[string]*readFlags{
		"--where":            {vector: "1,0", predicates: predicateFlags{documents: []string{"a < number walk(0, b)"}}},
		"--filter-from-walk": {vector: "1,0", walkFilters: []string{"a=0:b"}},
	} {
		request, err := flags.buildRequest(&cobra.Command{}, "ann")
		require.NoError(t, err, name)
		assert.Equal(t, "ann", request.Walk.GetStartNodeId(), name)
	}
}

// An entity can have own documents without having a node.
func TestOwnerAtHopZeroIsTheEntityItself(t *testing.T) {
	command := newReadCommand()
	require.NoError(t, command.Flags().Set("owner-hop", "0"))

	request, err := (&readFlags{vector: "1,0"}).buildRequest(command, "ann")
	require.NoError(t, err)
	assert.Equal(t, "ann", request.Documents.Owner.GetId())

	request, err = (&readFlags{vector: "1,0", entities: entityFlags{keyText: "phone=1"}}).buildRequest(command, "")
	require.NoError(t, err)
	assert.Equal(t, "1", request.Documents.Owner.GetKey().GetValue())

	flags := &readFlags{vector: "1,0"}
	flags.walk.StartNodeId = "bob"
	request, err = flags.buildRequest(command, "ann")
	require.NoError(t, err)
	assert.NotNil(t, request.Documents.Owner.WalkHop)
}
