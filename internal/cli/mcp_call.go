package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/embedding"
)

const contextToolName = "get_context"

// contextTool answers the calls of the MCP tool, which may run concurrently.
type contextTool struct {
	invocation *invocation
	options    mcpFlags
	turns      *turnTable
	// embedder is nil if no endpoint is configured.
	embedder *embedding.Client
}

// handleCall returns the whole result as text, or an error, which the SDK gives to the model as a tool error.
func (t *contextTool) handleCall(
	ctx context.Context, _ *mcp.CallToolRequest, input toolInput,
) (*mcp.CallToolResult, any, error) {
	request, err := t.buildRequest(ctx, input)
	if err != nil {
		return nil, nil, err
	}
	snapshot, err := t.turns.getSnapshot(input.Turn)
	if err != nil {
		return nil, nil, addAdvice(err)
	}
	// The token would pin this turn to the generation of another.
	if input.PageToken != "" && snapshot.GetExpiry().IsZero() {
		return nil, nil, fmt.Errorf("page_token is not of turn %q: repeat the call without it", input.Turn)
	}
	ctx, cancel := context.WithTimeout(ctx, t.invocation.timeout)
	defer cancel()
	for {
		text, stepCount, err := readAsText(ctx, snapshot, request)
		switch {
		case err != nil:
			return nil, nil, err
		case uint(len(text)) <= t.options.maxResultBytes:
			return &mcp.CallToolResult{Content: []mcp.Content{&mcp.TextContent{Text: text}}}, nil, nil
		case stepCount <= 1:
			// A model would take a truncated result for the whole.
			return nil, nil, fmt.Errorf("the result has %d bytes, and the limit is %d: "+
				"ask for fewer groups, features of hops or documents", len(text), t.options.maxResultBytes)
		}
		request.Walk.PageSize = uint32(stepCount / 2)
	}
}

func addAdvice(err error) error { return fmt.Errorf("%w\n%s", err, getAdvice(apierror.FromError(err))) }

// readAsText returns the text form of the response and the number of its walk's steps, or an error with advice.
func readAsText(
	ctx context.Context, snapshot *client.Snapshot, request *genpinv1.GetContextRequest,
) (text string, stepCount int, err error) {
	response, err := snapshot.GetContext(ctx, request)
	if err != nil {
		return "", 0, addAdvice(err)
	}
	var output strings.Builder
	err = writeAlignedText(&output, response, func(writer io.Writer, response *genpinv1.GetContextResponse) {
		writeContext(writer, request, response, toolStyle)
	})
	return output.String(), len(response.Walk.GetSteps()), err
}

// buildRequest calls the embedding endpoint last, so that a malformed call costs nothing.
func (t *contextTool) buildRequest(ctx context.Context, input toolInput) (*genpinv1.GetContextRequest, error) {
	flags, err := input.convertToFlags()
	if err != nil {
		return nil, err
	}
	request, err := flags.buildRequest(t.invocation.command, input.ID)
	if err != nil {
		return nil, err
	}
	if input.OwnDocuments {
		request.Documents.Owner = &genpinv1.EntityReference{Id: input.ID, Key: flags.entities.key}
	}
	if !input.isSearch() {
		return request, nil
	}
	if request.Documents.Predicate, err = parseOptionalPredicate("where", input.Where); err != nil {
		return nil, err
	}
	if input.Search == "" {
		return request, nil
	}
	if t.embedder == nil {
		return nil, errors.New("search is unavailable, because the server has no --embedding-url")
	}
	ctx, cancel := context.WithTimeout(ctx, t.invocation.timeout)
	defer cancel()
	request.Documents.VectorName = t.options.vectorName
	request.Documents.Vector, err = t.embedder.EmbedText(ctx, t.options.embeddingPrefix+input.Search)
	return request, err
}

// getAdvice tells the model what to do after a read has failed.
func getAdvice(failure *apierror.Error) string {
	if strings.HasPrefix(failure.Metadata[apierror.KeyField], "documents.vector") {
		return "The server's embedding model does not fit the documents. Searches fail until an operator acts."
	}
	if failure.Metadata[apierror.KeyField] == "documents.text" && failure.Reason == apierror.InvalidArgument {
		return "This cluster has no keyword index. Call again without keywords."
	}
	switch failure.Reason {
	case apierror.LeaseExpired, apierror.HistoryMismatch:
		return "The data of this turn can no longer be read. Use a new name for turn, and read again all that " +
			"your answer needs: earlier results may be outdated."
	case apierror.InvalidArgument, apierror.LimitExceeded:
		return "Correct the arguments, and call again."
	case apierror.InvalidItem, apierror.CapabilityMissing, apierror.Unauthenticated, apierror.PermissionDenied:
		return "The same call will fail until an operator acts. This does not mean that the data does not exist."
	case apierror.SourceLagging:
		return "This data may be outdated, so it is withheld. Call again later with a new name for turn."
	}
	return "The data is unavailable at the moment, which does not mean that it does not exist. You may call again."
}
