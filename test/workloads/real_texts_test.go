package workloads

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// realTexts are texts with their embeddings.
type realTexts struct {
	texts   []string
	vectors [][]float32
}

func readRealTexts(b *testing.B, prefix string) realTexts {
	b.Helper()
	content, err := os.ReadFile(prefix + ".txt")
	require.NoError(b, err)
	vectors, err := vectortest.ReadVectors(prefix + ".fvecs")
	require.NoError(b, err)
	return realTexts{strings.Split(string(content), "\n"), vectors}
}

// BenchmarkRealTexts times the usual read with each kind of search, at a recall of 0.95. GENPIN_TEXT_SET is the prefix of a
// set that scripts/vectors has built.
func BenchmarkRealTexts(b *testing.B) {
	prefix := os.Getenv("GENPIN_TEXT_SET")
	if prefix == "" {
		b.Skip("GENPIN_TEXT_SET names no set")
	}
	documents := readRealTexts(b, prefix+"-base")
	queries := readRealTexts(b, prefix+"-query")
	c := startCluster(b, fmt.Sprint("dimension=", len(documents.vectors[0])))
	c.loadEvents(b, c.dataset.Profile.CustomerCount, c.buildCustomer)
	c.loadEvents(b, len(documents.vectors), func(index int) []*genpinv1.Event {
		put := &genpinv1.PutDocument{Id: strconv.Itoa(index), Text: documents.texts[index], Vector: documents.vectors[index]}
		return []*genpinv1.Event{{Change: &genpinv1.Event_PutDocument{PutDocument: put}}}
	})
	_, err := c.client.ExtendSchema(b.Context(), &genpinv1.Schema{Keywords: &genpinv1.KeywordSchema{}})
	require.NoError(b, err)
	_, err = c.client.SetRecall(b.Context(), "", 0.95)
	require.NoError(b, err)
	require.Eventually(b, func() bool {
		status, _ := c.client.GetStatus(b.Context())
		isPending := func(index *genpinv1.IndexStatus) bool { return index.Entry.Active == nil }
		return len(status.GetIndexes()) == 2 && !slices.ContainsFunc(status.Indexes, isPending)
	}, time.Hour, time.Second)

	newSearch := func(reader *client.Client, build func(text string, vector []float32) *genpinv1.DocumentQuery) operation {
		return func(ctx context.Context, random *source.Random) error {
			request := c.buildUsualRequest(random)
			index := int(random.Float64() * float64(len(queries.vectors)))
			request.Documents = build(queries.texts[index], queries.vectors[index])
			_, err := reader.GetContext(ctx, request)
			return err
		}
	}
	uncached, err := client.New(client.Options{
		Gateways: cluster.ListAddresses(c.Config.Gateways), DocumentCache: client.NewDocumentCache(0),
	})
	require.NoError(b, err)
	defer uncached.Close()
	buildPlain := func(_ string, vector []float32) *genpinv1.DocumentQuery {
		return &genpinv1.DocumentQuery{Vector: vector}
	}
	c.runClosedLoops(b, "vector", newSearch(c.client, buildPlain))
	c.runClosedLoops(b, "vector-without-cache", newSearch(uncached, buildPlain))
	c.runClosedLoops(b, "text", newSearch(c.client, func(text string, _ []float32) *genpinv1.DocumentQuery {
		return &genpinv1.DocumentQuery{Text: text}
	}))
	c.runClosedLoops(b, "hybrid", newSearch(c.client, func(text string, vector []float32) *genpinv1.DocumentQuery {
		return &genpinv1.DocumentQuery{Text: text, Vector: vector}
	}))
	c.runClosedLoops(b, "hybrid-of-3-words", newSearch(c.client, func(text string, vector []float32) *genpinv1.DocumentQuery {
		words := strings.Fields(text)
		return &genpinv1.DocumentQuery{Text: strings.Join(words[:min(len(words), 3)], " "), Vector: vector}
	}))
}
