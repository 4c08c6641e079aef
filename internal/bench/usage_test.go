package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestCPUTimeCountsOnlyTheMeasurement(t *testing.T) {
	formatPage := func(startTime, cpuSeconds int) string {
		return fmt.Sprintf("\nprocess_cpu_seconds_total %d\nprocess_start_time_seconds %d\n", cpuSeconds, startTime)
	}
	for name, pages := range map[string][]string{
		"wall clock step":        {formatPage(50, 900), formatPage(53, 904), formatPage(53, 910)},
		"page without a counter": {formatPage(50, 900), "\n", formatPage(50, 910)},
		"restart":                {formatPage(50, 900), formatPage(50, 904), formatPage(99, 6)},
	} {
		t.Run(name, func(t *testing.T) {
			remaining := make(chan string, len(pages))
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, <-remaining) }))
			defer server.Close()
			config := &cluster.Config{Gateways: []*cluster.Node{{Name: "gateway-0", HTTPAddress: server.Listener.Addr().String()}}}
			monitor := newUsageMonitor(&target{Config: config, httpClient: server.Client(), httpScheme: "http"})
			for _, page := range pages {
				remaining <- page
				monitor.sampleNodes(t.Context(), config.Gateways, 0)
			}
			require.InDelta(t, 10, monitor.getUsage().Nodes["gateway-0"].CPUSeconds, 1e-9)
		})
	}
}
