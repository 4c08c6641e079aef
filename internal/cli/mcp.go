package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/embedding"
)

const embeddingKeyVariable = "GENPIN_EMBEDDING_API_KEY"

// mcpFlags holds what the operator decides, and the model cannot change.
type mcpFlags struct {
	embeddingURL    string
	embeddingModel  string
	embeddingPrefix string
	vectorName      string
	description     string
	maxResultBytes  uint
}

func newMCPCommand() *cobra.Command {
	var options mcpFlags
	command := newClientCommand(&cobra.Command{
		Use:   "mcp",
		Short: "Serve the read as a tool for an agent",
		Long: "Serve the tool " + contextToolName + " by the Model Context Protocol, on standard input and output.\n" +
			`The calls of one turn read one generation, also parallel ones. The model names each turn, unless the host that runs
the agent sets it. After lease_ttl a turn may fail with LEASE_EXPIRED, but it never moves to another generation.
The server keeps about 20 bytes for each ended turn.

A result has up to 100 steps, with a page_token for the rest, and 50 documents, with the first 4,000 characters of each.
The embedding API gets the text of each search. Its key is sent only over https or to loopback.`,
		Example: "  genpin mcp --embedding-url http://127.0.0.1:11434/v1 --embedding-model all-minilm",
		Args:    cobra.NoArgs,
	}, func(invocation *invocation) error { return serveMCP(invocation, options) })
	flags := command.Flags()
	flags.StringVar(&options.embeddingURL, "embedding-url", "",
		"base URL of an OpenAI-compatible API, which enables searches; its key is $"+embeddingKeyVariable)
	flags.StringVar(&options.embeddingModel, "embedding-model", "", "the model that computed the documents' vectors")
	flags.StringVar(&options.embeddingPrefix, "embedding-prefix", "",
		`text that the model expects before a query, such as "query: "`)
	flags.StringVar(&options.vectorName, "vector-name", "",
		"the named vector that the model computed (default: the vector that has no name)")
	flags.StringVar(&options.description, "description", "",
		"tells the agent what the schema does not, such as the properties of nodes and documents")
	flags.UintVar(&options.maxResultBytes, "max-result-bytes", 50_000, "refuse a call whose result is larger")
	command.MarkFlagsRequiredTogether("embedding-url", "embedding-model")
	return command
}

// serveMCP returns when standard input ends or the command is interrupted. It needs no running cluster to start.
func serveMCP(invocation *invocation, options mcpFlags) (err error) {
	tool := &contextTool{invocation: invocation, options: options, turns: newTurnTable(invocation.client)}
	if options.embeddingURL != "" {
		apiKey := strings.TrimSpace(os.Getenv(embeddingKeyVariable))
		if tool.embedder, err = embedding.NewClient(options.embeddingURL, options.embeddingModel, apiKey); err != nil {
			return err
		}
	}
	server := mcp.NewServer(&mcp.Implementation{Name: "genpin", Version: getVersion()}, nil)
	definition, err := tool.buildDefinition()
	if err != nil {
		return err
	}
	mcp.AddTool(server, definition, tool.handleCall)
	server.AddReceivingMiddleware(tool.addSchemaToListings, omitNullArguments)

	command := invocation.command
	transport := &mcp.IOTransport{
		Reader: io.NopCloser(command.InOrStdin()),
		Writer: nopWriteCloser{command.OutOrStdout()},
	}
	if err := server.Run(command.Context(), transport); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

type nopWriteCloser struct{ io.Writer }

func (nopWriteCloser) Close() error { return nil }
