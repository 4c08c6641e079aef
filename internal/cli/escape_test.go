package cli

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// printSamples prints every kind of output, with text in each string that a user or source can set.
func printSamples(t *testing.T, text string, isJSON bool) string {
	var output strings.Builder
	command := &cobra.Command{}
	command.PersistentFlags().Bool(jsonFlag, isJSON, "")
	command.SetOut(&output)
	command.SetErr(&output)
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{text: structpb.NewStringValue(text)}}
	node := &genpinv1.Node{Id: text, Type: text, Properties: properties}
	request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: text}, Walk: &genpinv1.WalkQuery{EdgeTypes: []string{text}}}
	response := &genpinv1.GetContextResponse{
		PublicationBlocker: &genpinv1.PublicationBlocker{Cause: text},
		Features:           []*genpinv1.FeatureGroup{{Name: text, Values: properties}},
		Walk:               &genpinv1.Walk{Start: node, Steps: []*genpinv1.WalkStep{{Hop: 1, EdgeProperties: properties, Target: node}}},
		Documents:          []*genpinv1.Document{{Id: text, Labels: []string{text}, Text: text}},
	}
	require.NoError(t, printResult(command, response, func(writer io.Writer, response *genpinv1.GetContextResponse) {
		writeContext(writer, request, response, terminalStyle)
	}))
	status := &genpinv1.ClusterStatus{
		UnreachableNodes: map[string]string{"a": text},
		OutboxNodes:      []*genpinv1.OutboxStatus{{Streams: []*genpinv1.StreamState{{Stream: text}}, Backfills: []*genpinv1.BackfillState{{Name: text}}}},
	}
	require.NoError(t, printResult(command, status, writeStatus))
	schema := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: text, Columns: []*genpinv1.Column{{Name: text}}}}}
	require.NoError(t, printResult(command, schema, writeSchema))
	slog.New(newLogHandler(command, slog.LevelInfo)).Info(text, "stream", text)
	printError(command, errors.New(text))
	return output.String()
}

func TestStoredTextCannotForgeOutput(t *testing.T) {
	const forgery = "a\x1b[2J\r\u009b\u202e\u2028\x7f\v\nheld back\tby nothing"
	for _, isJSON := range []bool{false, true} {
		output := printSamples(t, forgery, isJSON)
		assert.NotContains(t, output, "\nheld back  by")
		assert.NotContains(t, output, "\nheld back\t")
		assert.False(t, strings.ContainsFunc(strings.NewReplacer("\n", "", "\t", "").Replace(output), isControl), "%q", output)
		for line := range strings.Lines(output) {
			assert.True(t, !isJSON || json.Valid([]byte(line)), line)
		}
	}
	var response struct{ Documents []struct{ ID string } }
	require.NoError(t, json.NewDecoder(strings.NewReader(printSamples(t, forgery, true))).Decode(&response))
	assert.Equal(t, forgery, response.Documents[0].ID)
	assert.Contains(t, printSamples(t, "Kraków", false), "features of Kraków\n")
}

func TestStatusQuotesASourceOnce(t *testing.T) {
	const text = "first\nsecond"
	source := &genpinv1.SourceState{Status: text, WriteSet: &genpinv1.WriteSet{EdgeTypes: []string{text}}}
	status := &genpinv1.ClusterStatus{
		Coordinators: []*genpinv1.CoordinatorStatus{
			{Publication: &genpinv1.Publication{}, Sources: []*genpinv1.SourceState{source}},
		},
		OutboxNodes: []*genpinv1.OutboxStatus{{Streams: []*genpinv1.StreamState{{SourceStatus: text}}}},
	}
	var output strings.Builder
	require.NoError(t, writeAlignedText(&output, status, writeStatus))
	assert.Equal(t, 3, strings.Count(output.String(), ` "first\nsecond"`), output.String())
}

func TestErrorOfTheClientHasOnePrefix(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.SetErr(&output)
	printError(command, errors.New("genpin: closed"))
	require.Equal(t, "genpin: closed\n", output.String())
}
