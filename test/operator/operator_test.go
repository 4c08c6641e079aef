// Package operator_test checks what operators see of a cluster with TLS: the status page in a real
// browser, and the metrics that the alert rules use.
package operator_test

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/demo"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/security"
)

var screenshotPath = flag.String("screenshot", "", "write a picture of the status page to this file")

const testTimeout = 3 * time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	client     *client.Client
	tlsConfig  *tls.Config
	adminToken string
}

// startCluster runs a cluster with TLS and the demo's changing data.
func startCluster(ctx context.Context, t *testing.T) *testCluster {
	shape := cluster.Shape{GraphShardCount: 2, SiteCount: 1}
	if *screenshotPath != "" {
		shape = cluster.DefaultShape
	}
	return startClusterOfShape(ctx, t, shape)
}

func startClusterOfShape(ctx context.Context, t *testing.T, shape cluster.Shape) *testCluster {
	config := nodetest.NewConfig(t, shape)
	config.Security = cluster.Security{TLSDirectory: filepath.Join(config.DataDirectory, "tls"), TokenFile: filepath.Join(config.DataDirectory, "tokens.yaml")}
	config.Checkpoint.Interval = time.Second // so that backups appear in the metrics
	require.NoError(t, security.Generate(config, nil))
	tokens, err := security.LoadTokens(config.Security.TokenFile)
	require.NoError(t, err)
	authorities, err := security.LoadAuthorities(security.GetAuthorityPath(config.Security.TLSDirectory))
	require.NoError(t, err)
	c := &testCluster{tlsConfig: &tls.Config{RootCAs: authorities}}
	c.adminToken = tokens[slices.IndexFunc(tokens, func(token security.Token) bool { return slices.Contains(token.Scopes, security.ScopeAdmin) })].Secret

	c.Supervisor = clustertest.Start(t, config, supervisor.Options{})
	c.client, err = client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways), TLS: c.tlsConfig, Token: c.adminToken})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.client.Close()) })
	writer, _, err := demo.Load(ctx, c.client)
	require.NoError(t, err)
	go func() { _ = writer.KeepChanging(ctx) }()
	return c
}

func (c *testCluster) killGraphShard(t *testing.T, shard int) {
	for _, replica := range c.Config.ListReplicas(cluster.StoreGraph, shard) {
		require.NoError(t, c.Kill(replica.Name))
	}
}

func startBrowser(ctx context.Context, t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	clustertest.RequireDependency(t, err, "chromium on PATH")
	// The default options turn background networking off, and the sandbox only for root.
	ctx, cancel := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.IgnoreCertErrors, chromedp.WindowSize(1280, 900), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true), chromedp.WSURLReadTimeout(testTimeout))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

func waitForText(browser context.Context, t *testing.T, selector, expected string) {
	t.Helper()
	for text := ""; !strings.Contains(text, expected); time.Sleep(50 * time.Millisecond) {
		current, err := chromedp.Run(browser, chromedp.TextContent(chromedp.CSS(selector)))
		require.NoError(t, err, "expected %q in %s, got %q", expected, selector, text)
		text = current
	}
}

func TestStatusPage(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	browser := startBrowser(ctx, t)
	c := startCluster(ctx, t)
	require.NoError(t, chromedp.Do(browser, chromedp.Navigate("https://"+c.Config.Gateways[0].HTTPAddress)))
	waitForText(browser, t, "#summary", "Cannot get the status")
	require.NoError(t, chromedp.Do(browser, chromedp.SendKeys(chromedp.CSS("#token"), c.adminToken+"\n")))
	waitForText(browser, t, "#summary", "Publishing normally")
	waitForText(browser, t, "#shards", "graph 1")
	waitForText(browser, t, "#streams", "demo")

	if *screenshotPath != "" {
		time.Sleep(30 * time.Second) // the charts fill
		picture, err := chromedp.Run(browser, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*screenshotPath, picture, 0o644))
	}

	waitForText(browser, t, "#sites", "msawaitedno: coordinators would have 0 of 1 members")

	const markup = "<img src=x>"
	_, err := c.client.BeginBackfill(ctx, genpinv1.Store_STORE_GRAPH, markup)
	require.NoError(t, err)
	waitForText(browser, t, "#backfills", markup+" (graph)open")

	require.NoError(t, chromedp.Do(browser,
		chromedp.SendKeys(chromedp.CSS("[name=entity]"), "customer-0"),
		chromedp.SendKeys(chromedp.CSS("[name=edgeTypes]"), "has_contract, has_device"),
		chromedp.SendKeys(chromedp.CSS("[name=vector]"), "1, 0, 0\n")))
	waitForText(browser, t, "#read-result", "expected dimension 6")
	require.NoError(t, chromedp.Do(browser, chromedp.SendKeys(chromedp.CSS("[name=vector]"), ", 0, 0, 0\n")))
	for _, expected := range []string{"churn_risk", "device-0-0", "topic=signal"} {
		waitForText(browser, t, "#read-result", expected)
	}

	producer, err := c.client.OpenProducer(ctx, markup, client.FollowSource(), client.DeclareWriteSet(&genpinv1.WriteSet{Documents: true}))
	require.NoError(t, err)
	producer.Close()
	waitForText(browser, t, "#sources", markup+"unknown5.0 sdocuments")
	waitForText(browser, t, "#summary", "Reads of the data of stream "+markup+" fail")

	c.killGraphShard(t, 1)
	waitForText(browser, t, "#summary", "held back by graph shard 1: no replica is reporting")
}

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yaml")
	require.NoError(t, err)
	names := regexp.MustCompile(`genpin_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	c := startCluster(ctx, t)
	producer, err := c.client.OpenProducer(ctx, "source", client.FollowSource())
	require.NoError(t, err)
	producer.Close()
	c.killGraphShard(t, 1)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig}}
	defer httpClient.CloseIdleConnections()
	for len(names) > 0 {
		require.NoError(t, ctx.Err(), "no node exports %v", names)
		_, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{})
		require.Error(t, err)
		for _, node := range c.Config.ListNodes() {
			if c.GetPID(node.Name) == 0 {
				continue
			}
			response, err := httpClient.Get("https://" + node.HTTPAddress + "/metrics")
			require.NoError(t, err)
			metrics, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			names = slices.DeleteFunc(names, func(name string) bool { return regexp.MustCompile(`(?m)^` + name + `\b`).Match(metrics) })
		}
		time.Sleep(100 * time.Millisecond)
	}
}
