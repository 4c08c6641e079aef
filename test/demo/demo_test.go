package demo_test

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

var curlPattern = regexp.MustCompile(`curl -s (\S+) -d '(.+)'`)

// checkDemoAnswer checks that the three stores agree, and returns the model of the customer's first device.
func checkDemoAnswer(t *testing.T, text string) (*genpinv1.GetContextResponse, string) {
	t.Helper()
	response := decodeMessage(t, text, &genpinv1.GetContextResponse{})
	require.Len(t, response.Features, 2)
	require.Len(t, response.Walk.Steps, 4)
	require.NotEmpty(t, response.Documents)
	model := response.Features[0].Values.Fields["device_model"].GetStringValue()
	require.Equal(t, model, response.Walk.Steps[1].Target.Properties.Fields["model"].GetStringValue())
	labels := []string{"model=" + model, "model=" + response.Walk.Steps[3].Target.Properties.Fields["model"].GetStringValue()}
	for _, document := range response.Documents {
		require.Contains(t, labels, document.Labels[0])
		if document.Id == "delivery-customer-0" {
			require.Equal(t, response.Features[0].WrittenGeneration, document.WrittenGeneration)
		}
	}
	return response, model
}

func TestDemoAnswersChangesAndKeepsItsData(t *testing.T) {
	directory := t.TempDir()
	up, output := startUp(t, directory, "Ctrl-C", "--demo")
	require.Contains(t, output, "has_device -> device-0-0")
	require.Contains(t, output, "14 nodes are running")
	curl := curlPattern.FindStringSubmatch(output)
	require.NotNil(t, curl, output)

	models := map[string]bool{}
	for start := time.Now(); len(models) < 2; time.Sleep(pollInterval) {
		require.Less(t, time.Since(start), testTimeout, "the data does not change")
		response, err := http.Post(curl[1], "application/x-www-form-urlencoded", strings.NewReader(curl[2]))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, string(body))
		_, model := checkDemoAnswer(t, string(body))
		models[model] = true
	}
	_, err := runBinary(t, "", "up", "--directory", directory)
	require.ErrorContains(t, err, "already running")
	up.runCommand(`{"put_node": {"id": "mine", "type": "note"}}`, "append")
	before, _ := checkDemoAnswer(t, up.runCommand(curl[2], "read", "--request", "-", "--json"))
	up.interrupt()

	up = startUpWithJSON(t, directory, "--demo")
	require.Len(t, up.ProcessIDs, 14)
	after, _ := checkDemoAnswer(t, string(up.DemoResponse))
	require.Greater(t, after.Generation, before.Generation)
	require.Equal(t, before.Walk.Start.WrittenGeneration, after.Walk.Start.WrittenGeneration, "the data was loaded again")
	require.Regexp(t, `mine +note`, up.runCommand("", "read", "mine", "--omit-features"))

	// Reads of documents need this shard, so they succeed again only if a replica of it is restarted.
	for _, name := range []string{"document-0-0", "document-0-1"} {
		require.NoError(t, syscall.Kill(up.ProcessIDs[name], syscall.SIGKILL))
	}
	require.Eventually(t, func() bool {
		output, err = up.tryCommand(string(up.DemoRequest), "read", "--request", "-", "--json")
		return err == nil
	}, testTimeout, pollInterval)
	checkDemoAnswer(t, output)
	up.interrupt()
}
